//! Unlogged relations across a clean stop.
//!
//! Their files are uploaded to `unlogged/` under the branch's prefix, and a JSON [`Snapshot`] that lists them becomes
//! the log's last record. It applies only to a start of the same branch right after that record. Every other start
//! corresponds to a crash or a point-in-time recovery, after which stock PostgreSQL also empties unlogged relations.

use std::collections::HashSet;

use branchline_node::NodeContext;
use branchline_page_protocol::StartState;
use branchline_postgres_format::RelationPath;
use branchline_types::{BranchId, Error, Fork, LogPosition, Lsn, Result};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::buffered::BufWriter;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use crate::directory::ServerDirectory;

/// The versioned small file that holds the snapshot. It is never written to a data directory.
pub const SNAPSHOT_PATH: &str = "branchline/unlogged-v1.json";
const TRANSFER_CONCURRENCY: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    branch: BranchId,
    /// The end of the shutdown checkpoint. It makes the objects' names unique.
    shutdown_lsn: Lsn,
    /// The end of the record before the one that holds this snapshot.
    preceding_lsn: Lsn,
    files: Vec<String>,
}

/// Returns every segment of the unlogged relations, apart from their init forks, which are in storage.
pub fn list_unlogged_files(directory: &ServerDirectory) -> Result<Vec<RelationPath>> {
    let paths = directory.list_relation_files()?;
    let is_init_fork = |path: &&RelationPath| path.file.fork == Fork::Init;
    let relations: HashSet<_> = paths.iter().filter(is_init_fork).map(|path| path.file.relation).collect();
    Ok(paths.into_iter().filter(|path| !is_init_fork(&path) && relations.contains(&path.file.relation)).collect())
}

fn get_prefix(branch: BranchId) -> String {
    format!("{}/unlogged", branch.get_object_prefix())
}

impl Snapshot {
    fn get_object_path(&self, file: &str) -> Path {
        Path::from(format!("{}/{:016x}/{file}", get_prefix(self.branch), self.shutdown_lsn.0))
    }

    /// Uploads the unlogged relations of a cleanly stopped server. Returns `None` if it has none.
    pub async fn upload_files(
        context: &NodeContext,
        branch: BranchId,
        shutdown_lsn: Lsn,
        directory: &ServerDirectory,
    ) -> Result<Option<Self>> {
        let files: Vec<_> = list_unlogged_files(directory)?.iter().map(ToString::to_string).collect();
        let snapshot = Self { branch, shutdown_lsn, preceding_lsn: shutdown_lsn, files };
        let upload_file = |file: String| {
            let mut object = BufWriter::new(context.objects.clone(), snapshot.get_object_path(&file));
            async move {
                tokio::io::copy(&mut tokio::fs::File::from_std(directory.open_file(&file)?), &mut object).await?;
                Ok::<_, Error>(object.shutdown().await?)
            }
        };
        let files = futures::stream::iter(snapshot.files.clone()).map(Ok);
        files.try_for_each_concurrent(TRANSFER_CONCURRENCY, upload_file).await?;
        Ok(Some(snapshot).filter(|snapshot| !snapshot.files.is_empty()))
    }

    /// Encodes the snapshot for a record that directly follows `preceding_lsn`.
    pub fn encode_after(&self, preceding_lsn: Lsn) -> Vec<u8> {
        serde_json::to_vec(&Self { preceding_lsn, ..self.clone() }).expect("a snapshot serializes as JSON")
    }

    /// Removes the snapshot from `state`, and returns it if it applies to a start of `branch` at `position`.
    pub fn take_from(state: &mut StartState, branch: BranchId, position: LogPosition) -> Result<Option<Self>> {
        let files = &mut state.cluster.files;
        let Some(index) = files.iter().position(|file| file.path == SNAPSHOT_PATH) else { return Ok(None) };
        let snapshot: Self = serde_json::from_slice(&files.remove(index).contents).map_err(Error::corruption)?;
        let record_lsn = state.cluster.control.segment_size.skip_page_header(snapshot.preceding_lsn);
        Ok(Some(snapshot).filter(|snapshot| snapshot.branch == branch && record_lsn == position.last_record_lsn))
    }

    pub async fn download_files(&self, context: &NodeContext, directory: &ServerDirectory) -> Result<()> {
        let download_file = |file: String| async move {
            let object = context.objects.get(&self.get_object_path(&file)).await.map_err(Error::unavailable)?;
            let (mut chunks, mut output) =
                (object.into_stream(), tokio::fs::File::from_std(directory.create_file(&file)?));
            while let Some(chunk) = chunks.try_next().await.map_err(Error::unavailable)? {
                output.write_all(&chunk).await?;
            }
            Ok::<_, Error>(output.flush().await?)
        };
        let files = futures::stream::iter(self.files.clone()).map(Ok);
        files.try_for_each_concurrent(TRANSFER_CONCURRENCY, download_file).await
    }

    /// Deletes this snapshot's objects, and those of any earlier one that a crash left behind.
    pub async fn delete_objects(self, context: NodeContext) -> Result<()> {
        let prefix = get_prefix(self.branch);
        let limit = Path::from(format!("{prefix}/{:016x}", self.shutdown_lsn.0 + 1));
        let paths = context.objects.list(Some(&Path::from(prefix))).map_ok(|object| object.location);
        let paths = paths.try_filter(move |path| std::future::ready(*path < limit)).boxed();
        context.objects.delete_stream(paths).try_collect::<Vec<_>>().await.map(drop).map_err(Error::unavailable)
    }
}
