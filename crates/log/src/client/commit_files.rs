//! Saves each writer's committed position on its own host, as evidence that outlives the process.
//!
//! No commit waits for such a file, so it is a lower bound. A file that is absent or damaged proves nothing.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use branchline_metadata::records::WriterTag;
use branchline_postgres_format::compute_crc32c;
use branchline_types::{BranchId, Lsn, Result};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::run_blocking;

/// Bounds the commits that a file lacks after the process was killed.
const WRITE_INTERVAL: Duration = Duration::from_millis(10);
/// Bounds those that it lacks after a power loss.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedCommit {
    pub tag: WriterTag,
    pub lsn: Lsn,
    /// A later incarnation of the log can have discarded the commit.
    pub incarnation_number: u32,
}

/// The tag (`u32`), the LSN (`u64`), the incarnation (`u32`) and their CRC-32C, little-endian.
fn encode_commit(SavedCommit { tag, lsn, incarnation_number }: SavedCommit) -> Vec<u8> {
    let payload = [&tag.0.to_le_bytes()[..], &lsn.0.to_le_bytes(), &incarnation_number.to_le_bytes()].concat();
    [&payload[..], &compute_crc32c(&payload).to_le_bytes()].concat()
}

/// Release 0.2.0 omitted the incarnation, so its commits count only in the first.
fn decode_commit(bytes: &[u8]) -> Option<SavedCommit> {
    let (payload, checksum) = bytes.split_last_chunk()?;
    let (tag, rest) = payload.split_first_chunk()?;
    let (lsn, rest) = rest.split_first_chunk()?;
    let incarnation_number = if rest.is_empty() { 0 } else { u32::from_le_bytes(rest.try_into().ok()?) };
    let (tag, lsn) = (WriterTag(u32::from_le_bytes(*tag)), Lsn(u64::from_le_bytes(*lsn)));
    (compute_crc32c(payload).to_le_bytes() == *checksum).then_some(SavedCommit { tag, lsn, incarnation_number })
}

/// One file for each branch, named by its identifier.
#[derive(Clone)]
pub struct CommitFiles {
    directory: PathBuf,
}

impl CommitFiles {
    pub fn new(data_directory: &Path) -> Self {
        Self { directory: data_directory.join("commits") }
    }

    fn get_path(&self, branch: BranchId) -> PathBuf {
        self.directory.join(branch.to_string())
    }

    /// It blocks.
    pub fn load_commit(&self, branch: BranchId) -> Option<SavedCommit> {
        decode_commit(&std::fs::read(self.get_path(branch)).ok()?)
    }

    /// It blocks.
    pub fn load_commits(&self) -> Vec<(BranchId, WriterTag, Lsn)> {
        let load_commit = |entry: std::fs::DirEntry| {
            let branch = entry.file_name().to_str()?.parse().ok()?;
            self.load_commit(branch).map(|commit| (branch, commit.tag, commit.lsn))
        };
        std::fs::read_dir(&self.directory).into_iter().flatten().flatten().filter_map(load_commit).collect()
    }

    pub fn start_removal(&self, branch: BranchId) {
        let path = self.get_path(branch);
        tokio::task::spawn_blocking(move || std::fs::remove_file(path).ok());
    }

    fn write_commit(&self, branch: BranchId, commit: SavedCommit) -> Result<()> {
        let open_file = || File::options().write(true).create(true).truncate(false).open(self.get_path(branch));
        let file = open_file().or_else(|_| std::fs::create_dir(&self.directory).and_then(|()| open_file()))?;
        Ok(file.write_all_at(&encode_commit(commit), 0)?)
    }

    fn sync_commit(&self, branch: BranchId) -> Result<()> {
        File::open(self.get_path(branch))?.sync_data()?;
        Ok(File::open(&self.directory)?.sync_all()?)
    }

    /// Returns once the sender of `commits` is dropped and its last value is saved. A slow sync delays no write.
    pub async fn save_commits(
        self,
        branch: BranchId,
        tag: WriterTag,
        incarnation_number: u32,
        mut commits: watch::Receiver<Lsn>,
    ) {
        let (write_sender, mut writes) = watch::channel(());
        let files = &self;
        let write_commits = async move {
            let mut has_failed = false;
            while commits.changed().await.is_ok() {
                let (files, lsn) = (files.clone(), *commits.borrow_and_update());
                match run_blocking(move || files.write_commit(branch, SavedCommit { tag, lsn, incarnation_number }))
                    .await
                {
                    Ok(()) => write_sender.send_replace(()),
                    Err(_) if std::mem::replace(&mut has_failed, true) => {}
                    Err(error) => tracing::warn!(%branch, %error, "cannot save the committed position"),
                }
                sleep(WRITE_INTERVAL).await;
            }
        };
        let sync_commits = async {
            while writes.changed().await.is_ok() {
                let files = files.clone();
                if let Err(error) = run_blocking(move || files.sync_commit(branch)).await {
                    tracing::debug!(%branch, %error, "cannot sync the committed position");
                }
                sleep(SYNC_INTERVAL).await;
            }
        };
        tokio::join!(write_commits, sync_commits);
    }
}

#[test]
fn damaged_file_is_no_evidence() {
    let commit = SavedCommit { tag: WriterTag(7), lsn: Lsn(1 << 40), incarnation_number: 2 };
    let bytes = encode_commit(commit);
    assert_eq!(decode_commit(&bytes), Some(commit));
    let earlier_format = [&bytes[..12], &compute_crc32c(&bytes[..12]).to_le_bytes()].concat();
    assert_eq!(decode_commit(&earlier_format), Some(SavedCommit { incarnation_number: 0, ..commit }));
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        assert_eq!((decode_commit(&damaged), decode_commit(&bytes[..index])), (None, None));
    }
}
