//! Copies a Branchline server, whose relation files SQL cannot read, as one base backup. It cannot be resumed.

use std::io::Read;
use std::time::Instant;

use branchline_cluster_client::blocking::run_blocking;
use branchline_metadata::records::{FollowState, ImportState};
use branchline_page_protocol::{ImportId, Importer, TIMELINE_HISTORY_PATH};
use branchline_postgres_format::{CONTROL_FILE_PATH, RelationPath, SegmentSize};
use branchline_types::{Error, Fork, LogPosition, Lsn, Result};
use bytes::{Buf, Bytes};
use tokio::sync::mpsc;

use crate::connection::{SourceConnection, build_protocol_error, parse_column};
use crate::first_state::{build_follow_state, disable_checksums, find_start_position, read_timeline_history};
use crate::record::{Import, PROGRESS_INTERVAL};
use crate::source;

/// The source sends chunks of 32 kB, so at most 8 MB wait for the page servers.
const MAX_QUEUED_CHUNKS: usize = 256;
/// The source verifies its data checksums, if it has them, and fails the backup if one is wrong.
const BACKUP_COMMAND: &str = "BASE_BACKUP (LABEL 'branchline import', CHECKPOINT 'fast', PROGRESS, WAIT false)";
/// Paths, archiving and replication in this file describe the source's machine.
const SOURCE_SETTINGS_PATH: &str = "postgresql.auto.conf";

pub struct BaseBackup {
    /// The redo position, at which the copied pages are stored and the log starts.
    pub start: LogPosition,
    pub state: FollowState,
    pub unlogged_relation_count: u64,
}

/// Returns once every shard has published its layers.
pub async fn copy_base_backup(
    import: &Import,
    connection: &mut SourceConnection,
    segment_size: SegmentSize,
) -> Result<BaseBackup> {
    let (system_identifier, timeline) = source::identify_system(connection).await?;
    // One row has the start position, and one row for each tablespace has its size in kB.
    let rows = connection.run_command(BACKUP_COMMAND).await?;
    if rows.len() > 2 {
        return Err(Error::refused("the source has a tablespace, which cannot be imported"));
    }
    let redo_lsn = parse_column::<Lsn>(rows.first(), 0)?;
    let total_bytes = parse_column::<u64>(rows.get(1), 2)? << 10;
    let start_lsn = segment_size.get_boundary_before(redo_lsn);
    let credential = import.cluster.context.issue_node_credential();
    let branch = import.branch;
    let begin_import =
        move |routes: &_| Importer::begin_import(routes, &credential, branch, start_lsn, ImportId(rand::random()));
    let importer =
        import.cluster.routes.exclude_replicas().call_page_servers(branch.get_database(), begin_import).await?;

    let (sender, receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let extraction =
        tokio::task::spawn_blocking(move || extract_archive(importer, ChunkReader { receiver, chunk: Bytes::new() }));
    let mut copied_bytes = 0;
    let mut report_time = Instant::now();
    while let Some(mut message) = connection.receive_copy_data().await? {
        // The other messages name the archive and report progress.
        if message.try_get_u8() == Ok(b'd') {
            copied_bytes += message.len() as u64;
            if sender.send(message).await.is_err() {
                break;
            }
        }
        if report_time.elapsed() > PROGRESS_INTERVAL {
            import.report_progress(ImportState::Copying { copied_bytes, total_bytes }).await;
            report_time = Instant::now();
        }
    }
    drop(sender);
    let (mut importer, unlogged_relation_count) = extraction.await.map_err(Error::internal)??;
    // The source reports wrong checksums only now, so nothing is published earlier.
    let end_lsn = parse_column(connection.receive_rows().await?.first(), 0)?;
    let history = read_timeline_history(connection, timeline).await?;
    run_blocking(move || {
        if let Some(history) = history {
            importer.add_file(TIMELINE_HISTORY_PATH, &history[..])?;
        }
        importer.finish_import()
    })
    .await?;
    let state = FollowState {
        consistent_lsn: Some(end_lsn),
        source_lsn: end_lsn,
        ..build_follow_state(system_identifier, timeline, start_lsn)
    };
    let start = find_start_position(connection, timeline, segment_size, start_lsn).await?;
    Ok(BaseBackup { start, state, unlogged_relation_count })
}

/// Returns the importer and the number of unlogged relations. It reads all of `reader` unless it fails.
fn extract_archive(mut importer: Importer, reader: impl Read) -> Result<(Importer, u64)> {
    let mut archive = tar::Archive::new(reader);
    let mut unlogged_relation_count = 0;
    let mut has_control_file = false;
    for entry in archive.entries()? {
        let mut entry = entry?;
        let path = String::from_utf8_lossy(&entry.path_bytes()).trim_start_matches("./").to_owned();
        if path == CONTROL_FILE_PATH {
            let mut bytes = Vec::new();
            entry.read_to_end(&mut bytes)?;
            importer.add_file(&path, &disable_checksums(&bytes)?[..])?;
            has_control_file = true;
        } else if entry.header().entry_type().is_file() && path != SOURCE_SETTINGS_PATH {
            let is_init_fork = RelationPath::parse(path.as_bytes()).is_some_and(|path| path.file.fork == Fork::Init);
            unlogged_relation_count += u64::from(is_init_fork);
            importer.add_file(&path, entry)?;
        }
    }
    std::io::copy(&mut archive.into_inner(), &mut std::io::sink())?;
    if !has_control_file {
        return Err(build_protocol_error(CONTROL_FILE_PATH));
    }
    Ok((importer, unlogged_relation_count))
}

struct ChunkReader {
    receiver: mpsc::Receiver<Bytes>,
    chunk: Bytes,
}

impl Read for ChunkReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        while self.chunk.is_empty() {
            let Some(chunk) = self.receiver.blocking_recv() else { return Ok(0) };
            self.chunk = chunk;
        }
        (&mut self.chunk).reader().read(buffer)
    }
}
