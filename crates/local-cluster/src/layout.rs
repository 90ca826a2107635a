//! The files of a cluster directory.
//!
//! |Path|Content|
//! |---|---|
//! |`cluster.json`|Nodes, ports and credentials|
//! |`branchline.toml`|The configuration file of `serve`, generated from `cluster.json`|
//! |`api-token`|The administrator's API token|
//! |`tls/`|With `--tls`, the authority and the certificate that all nodes share|
//! |`nodes/NAME/`|A node's data directory|
//! |`logs/NAME.log`|A node's output|
//! |`run/NAME.json`|A node's process|

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};

use branchline_certificates::{get_host_directory, locate_files};
use branchline_runtime::{generate_secret, get_postgres_user, is_reachable_by_postgres_user};
use branchline_types::{Error, Result, ResultExt};
use branchline_wire::TlsFiles;

const SUBDIRECTORIES: [&str; 4] = ["nodes", "logs", "run", "tls"];
/// `cluster.json` is last, so that an interrupted removal can be repeated.
const FILES: [&str; 3] = ["branchline.toml", "api-token", "cluster.json"];
/// Others may search such a directory but not list it.
pub(crate) const SEARCHABLE_MODE: u32 = 0o711;
pub(crate) const PRIVATE_MODE: u32 = 0o700;
pub(crate) const LOOPBACK_HOST: &str = "127.0.0.1";
const ROOT_STATE_DIRECTORY: &str = "/var/lib/branchline";

/// Returns the cluster directory of a user who names none.
pub fn get_default_directory() -> Result<PathBuf> {
    let parent = match get_postgres_user() {
        Some(_) => Some(PathBuf::from(ROOT_STATE_DIRECTORY)),
        None => dirs::data_dir().map(|directory| directory.join("branchline")),
    };
    parent
        .map(|parent| parent.join("cluster"))
        .ok_or_else(|| Error::invalid_input("no home directory: pass --cluster-dir"))
}

#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub root: PathBuf,
}

impl Layout {
    pub fn get_spec_path(&self) -> PathBuf {
        self.root.join("cluster.json")
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.root.join("branchline.toml")
    }

    pub fn get_token_path(&self) -> PathBuf {
        self.root.join("api-token")
    }

    pub fn get_authority_directory(&self) -> PathBuf {
        self.root.join("tls")
    }

    pub fn get_tls_files(&self) -> TlsFiles {
        locate_files(&get_host_directory(&self.get_authority_directory(), LOOPBACK_HOST))
    }

    pub fn get_nodes_directory(&self) -> PathBuf {
        self.root.join("nodes")
    }

    pub fn get_log_path(&self, node_name: &str) -> PathBuf {
        self.root.join(format!("logs/{node_name}.log"))
    }

    pub fn get_process_path(&self, node_name: &str) -> PathBuf {
        self.root.join(format!("run/{node_name}.json"))
    }

    /// Excludes other operations on the cluster until the result is dropped.
    pub async fn lock_directory(&self) -> Result<File> {
        let directory = File::open(&self.root).add_context(|| format!("opening {}", self.root.display()))?;
        Ok(tokio::task::spawn_blocking(|| directory.lock().map(|()| directory)).await.map_err(Error::internal)??)
    }

    /// Refuses a directory in which a new cluster would overwrite, and later destroy, someone else's files.
    pub fn check_names_are_free(&self) -> Result<()> {
        match SUBDIRECTORIES.iter().chain(&FILES).map(|name| self.root.join(name)).find(|path| path.exists()) {
            Some(path) => Err(Error::refused(format!(
                "{} exists but is not part of a cluster; choose another --cluster-dir",
                path.display()
            ))),
            None => Ok(()),
        }
    }

    /// Returns a directory outside the cluster for the compute agents if PostgreSQL, which cannot run as root, could
    /// not reach one inside. Their data is disposable, so nothing of value leaves the cluster directory.
    pub fn choose_external_compute_directory(&self) -> Result<Option<PathBuf>> {
        if get_postgres_user().is_some() && self.root.parent().is_none_or(is_reachable_by_postgres_user) {
            let mode = self.root.metadata()?.permissions().mode();
            fs::set_permissions(&self.root, Permissions::from_mode(mode | 0o011))?;
        }
        let name = format!("computes-{}", &generate_secret().expose_value()[..12]);
        Ok((!is_reachable_by_postgres_user(&self.root)).then(|| Path::new(ROOT_STATE_DIRECTORY).join(name)))
    }

    pub fn create_subdirectories(&self) -> Result<()> {
        create_directory(&self.get_nodes_directory(), SEARCHABLE_MODE)?;
        ["logs", "run"].iter().try_for_each(|name| create_directory(&self.root.join(name), PRIVATE_MODE))
    }

    /// Removes the cluster's own files, and the directory if nothing else is in it.
    pub fn remove_files(&self) -> Result<()> {
        for name in SUBDIRECTORIES {
            remove_directory(&self.root.join(name))?;
        }
        for name in FILES {
            ignore_not_found(fs::remove_file(self.root.join(name)))?;
        }
        fs::remove_dir(&self.root).ok();
        Ok(())
    }
}

/// Creates `path` and its missing parents. Each gets exactly `mode` or, for a parent, is searchable, whatever the umask.
pub(crate) fn create_directory(path: &Path, mode: u32) -> Result<()> {
    if path.exists() {
        return Ok(());
    }
    if let Some(parent) = path.parent() {
        create_directory(parent, 0o755)?;
    }
    DirBuilder::new()
        .recursive(true)
        .mode(mode)
        .create(path)
        .and_then(|()| fs::set_permissions(path, Permissions::from_mode(mode)))
        .add_context(|| format!("creating {}", path.display()))
}

pub(crate) fn remove_directory(path: &Path) -> Result<()> {
    ignore_not_found(fs::remove_dir_all(path)).add_context(|| format!("removing {}", path.display()))
}

fn ignore_not_found(result: std::io::Result<()>) -> std::io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
