//! Deletes the files of local versions at a bounded rate.
//!
//! They become useless just when their host starts to run the primary. Deleting gigabytes at once then stops its commits:
//! a virtual machine pauses while it returns the freed memory to its hypervisor (journal/first-touch.md).

use std::path::{Path, PathBuf};
use std::time::Duration;

use branchline_cluster_client::blocking::run_blocking;
use branchline_types::Result;
use tokio::fs::File;
use tokio::time::sleep;
use walkdir::WalkDir;

const MIN_BYTES_PER_SECOND: u64 = 8 << 20;
const MAX_STEP_BYTES: u64 = 4 << 20;
/// The host may need the space for its next standby.
const MAX_DELETION_SECONDS: u64 = 300;

/// Deleted gradually on drop.
pub struct VersionDirectory {
    pub path: PathBuf,
}

impl VersionDirectory {
    pub fn create(parent: &Path) -> Result<Self> {
        Ok(Self { path: tempfile::Builder::new().prefix("versions-").tempdir_in(parent)?.keep() })
    }
}

fn list_file_sizes(path: &Path) -> Vec<(PathBuf, u64)> {
    let files = WalkDir::new(path).into_iter().flatten().filter(|entry| entry.file_type().is_file());
    files.filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len()))).collect()
}

async fn delete_files(directory: PathBuf) {
    let path = directory.clone();
    let files = run_blocking(move || Ok(list_file_sizes(&path))).await.unwrap_or_default();
    let total_bytes: u64 = files.iter().map(|(_, byte_count)| byte_count).sum();
    let bytes_per_second = MIN_BYTES_PER_SECOND.max(total_bytes / MAX_DELETION_SECONDS);
    for (path, mut byte_count) in files {
        let Ok(file) = File::options().write(true).open(path).await else { continue };
        while byte_count > 0 {
            let step_bytes = byte_count.min(MAX_STEP_BYTES);
            sleep(Duration::from_secs_f64(step_bytes as f64 / bytes_per_second as f64)).await;
            byte_count -= step_bytes;
            file.set_len(byte_count).await.ok();
        }
    }
    if let Err(error) = tokio::fs::remove_dir_all(&directory).await {
        tracing::warn!(path = %directory.display(), %error, "a directory of local versions was not deleted");
    }
}

impl Drop for VersionDirectory {
    fn drop(&mut self) {
        tokio::spawn(delete_files(std::mem::take(&mut self.path)));
    }
}
