//! Installs the packages of a lock file from conda-forge.
//!
//! A lock file lists every package with its hash, so no dependency solver runs and no channel index is downloaded.
//! Packages are linked into a staging directory, with the final path embedded, and one rename publishes them.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use branchline_types::{Error, Result, ResultExt};
use futures::{StreamExt, TryStreamExt};
use rattler::install::{InstallDriver, InstallOptions, link_package};
use rattler_conda_types::prefix::Prefix;
use rattler_conda_types::{Channel, ChannelConfig};
use sha2::{Digest, Sha256};
use walkdir::WalkDir;

use crate::cache::{lock_file, open_cache_directory};
use crate::{PostgresInstallation, RUNTIME_DIRECTORY_VARIABLE};

const CHANNEL_NAME: &str = "conda-forge";
const MAX_CONCURRENT_DOWNLOADS: usize = 8;
const MAX_DOWNLOAD_ATTEMPTS: u32 = 4;
const DOWNLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Paths of the programs that a local cluster runs beside Branchline's own nodes.
#[derive(Clone, Debug)]
pub struct ServicePrograms {
    pub etcd: PathBuf,
    pub minio: PathBuf,
}

/// Installs PostgreSQL 18.6 with its headers, contrib and pgvector, unless it is cached.
pub fn install_postgres() -> Result<PostgresInstallation> {
    install_postgres_release("postgresql-18.6", include_str!("../locks/postgresql-18.6.lock"))
}

/// Installs PostgreSQL 18.4, for tests of a change of minor release.
pub fn install_previous_postgres() -> Result<PostgresInstallation> {
    install_postgres_release("postgresql-18.4", include_str!("../locks/postgresql-18.4.lock"))
}

/// Installs etcd and MinIO, unless they are cached.
pub fn install_services() -> Result<ServicePrograms> {
    let prefix = install_packages(&open_cache_directory()?, "services", include_str!("../locks/services.lock"))?;
    Ok(ServicePrograms { etcd: prefix.join("bin/etcd"), minio: prefix.join("bin/minio") })
}

fn install_postgres_release(name: &str, lock_text: &str) -> Result<PostgresInstallation> {
    PostgresInstallation::open_directory(&install_packages(&open_cache_directory()?, name, lock_text)?)
        .add_context(|| format!("unusable runtime directory (choose another with {RUNTIME_DIRECTORY_VARIABLE})"))
}

/// Returns the installation's prefix. Its name includes a hash of `lock_text`, so a changed lock gets a new one.
fn install_packages(cache_directory: &Path, name: &str, lock_text: &str) -> Result<PathBuf> {
    let prefix = cache_directory.join(format!("{name}-{}", &hex::encode(Sha256::digest(lock_text))[..12]));
    if prefix.exists() {
        return Ok(prefix);
    }
    let _lock = lock_file(&cache_directory.join(format!("{name}.lock")))?;
    if prefix.exists() {
        return Ok(prefix);
    }
    let staging_directory = cache_directory.join(format!("{name}.partial"));
    if staging_directory.exists() {
        fs::remove_dir_all(&staging_directory)?;
    }
    fs::create_dir(&staging_directory)?;
    // The caller may be inside a Tokio runtime, which cannot nest.
    let build_on_own_runtime = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(build_prefix(&staging_directory, &prefix, lock_text))
    };
    let result = std::thread::scope(|scope| scope.spawn(build_on_own_runtime).join().expect("the installer panicked"));
    fs::remove_dir_all(&staging_directory)?;
    result.add_context(|| format!("installing {name} from {CHANNEL_NAME} into {}", cache_directory.display()))?;
    Ok(prefix)
}

async fn build_prefix(staging_directory: &Path, prefix: &Path, lock_text: &str) -> Result<()> {
    let client = reqwest::Client::builder()
        .connect_timeout(DOWNLOAD_IDLE_TIMEOUT)
        .read_timeout(DOWNLOAD_IDLE_TIMEOUT)
        .build()
        .map_err(describe_http_error)?;
    let package_directories: Vec<PathBuf> = futures::stream::iter(parse_lock_file(lock_text))
        .map(|package| fetch_package(&client, package, staging_directory))
        .buffered(MAX_CONCURRENT_DOWNLOADS)
        .try_collect()
        .await?;
    let staged_prefix = Prefix::create(staging_directory.join("prefix"))?;
    let driver = InstallDriver::default();
    for package_directory in &package_directories {
        let options = InstallOptions { target_prefix: Some(prefix.to_owned()), ..InstallOptions::default() };
        link_package(package_directory, &staged_prefix, &driver, options).await.map_err(Error::unavailable)?;
    }
    grant_read_access(&staged_prefix)?;
    rustix::fs::syncfs(File::open(staging_directory)?).map_err(std::io::Error::from)?;
    Ok(fs::rename(&staged_prefix, prefix)?)
}

#[derive(Clone, Copy)]
struct LockedPackage<'a> {
    sha256: &'a str,
    /// `PLATFORM/FILE_NAME`, relative to the channel.
    path: &'a str,
}

fn parse_lock_file(lock_text: &str) -> impl Iterator<Item = LockedPackage<'_>> {
    lock_text.lines().filter(|line| !line.starts_with('#')).map(|line| {
        let (sha256, path) = line.split_once("  ").unwrap_or_else(|| panic!("malformed lock file line {line:?}"));
        LockedPackage { sha256, path }
    })
}

/// Downloads, verifies and extracts a package, and returns the directory of its files.
async fn fetch_package(client: &reqwest::Client, package: LockedPackage<'_>, directory: &Path) -> Result<PathBuf> {
    let archive = download_archive(client, package.path).await?;
    let sha256 = hex::encode(Sha256::digest(&archive));
    if sha256 != package.sha256 {
        return Err(Error::corruption(format!("{} has SHA-256 {sha256}, expected {}", package.path, package.sha256)));
    }
    let archive_path = directory.join(package.path.replace('/', "-"));
    let package_directory = directory.join(package.sha256);
    let extract_archive = move || {
        fs::write(&archive_path, archive)?;
        rattler_package_streaming::fs::extract(&archive_path, &package_directory).map_err(Error::unavailable)?;
        Ok(package_directory)
    };
    tokio::task::spawn_blocking(extract_archive).await.map_err(Error::internal)?
}

async fn download_archive(client: &reqwest::Client, path: &str) -> Result<Vec<u8>> {
    let channel = Channel::from_name(CHANNEL_NAME, &ChannelConfig::default_with_root_dir(PathBuf::from("/")));
    let url = channel.base_url.url().join(path).map_err(Error::internal)?;
    let mut attempt_count = 1;
    loop {
        match async { client.get(url.clone()).send().await?.error_for_status()?.bytes().await }.await {
            Ok(archive) => return Ok(archive.into()),
            Err(error) if attempt_count == MAX_DOWNLOAD_ATTEMPTS => return Err(describe_http_error(error)),
            Err(_) => tokio::time::sleep(Duration::from_secs(attempt_count.into())).await,
        }
        attempt_count += 1;
    }
}

fn describe_http_error(error: reqwest::Error) -> Error {
    Error::unavailable(format!("{:#}", anyhow::Error::from(error)))
}

/// Overrides a restrictive umask, because the PostgreSQL user may differ from the installing user.
fn grant_read_access(directory: &Path) -> std::io::Result<()> {
    for entry in WalkDir::new(directory) {
        let entry = entry?;
        if !entry.path_is_symlink() {
            let is_executable = fs::metadata(entry.path())?.permissions().mode() & 0o100 != 0;
            fs::set_permissions(entry.path(), Permissions::from_mode(if is_executable { 0o755 } else { 0o644 }))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use branchline_types::ErrorKind;

    use super::*;

    fn find_small_package() -> LockedPackage<'static> {
        parse_lock_file(include_str!("../locks/postgresql-18.6.lock"))
            .find(|package| package.path.contains("libzlib"))
            .unwrap()
    }

    #[test]
    fn concurrent_callers_complete_an_interrupted_installation() {
        let cache = tempfile::tempdir().unwrap();
        fs::create_dir_all(cache.path().join("zlib.partial/prefix/leftover")).unwrap();
        let package = find_small_package();
        let lock_text = format!("{}  {}", package.sha256, package.path);
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    let prefix = install_packages(cache.path(), "zlib", &lock_text).unwrap();
                    assert!(prefix.join("lib/libz.so.1").exists());
                    assert!(!prefix.join("leftover").exists());
                });
            }
        });
    }

    #[test]
    fn wrong_hash_installs_nothing() {
        let cache = tempfile::tempdir().unwrap();
        let lock_text = format!("{}  {}", "0".repeat(64), find_small_package().path);
        assert_eq!(install_packages(cache.path(), "zlib", &lock_text).unwrap_err().kind, ErrorKind::Corruption);
        let names: Vec<_> = fs::read_dir(cache.path()).unwrap().map(|entry| entry.unwrap().file_name()).collect();
        assert_eq!(names, ["zlib.lock"]);
    }
}
