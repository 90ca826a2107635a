//! Carries replication slots over a swap (journal/swap-slots.md).
//!
//! A starting replacement copies the WAL that the slots retain, and keeps it with placeholder slots. The slots' final
//! state follows with the promotion. It is read after the old server has stopped writing, and installed before the new
//! one can remove a catalog row, so the rows that a slot needs are protected throughout.

mod files;

use std::os::unix::fs::FileExt;
use std::time::Duration;

use branchline_compute_shared::format_restore_slot_sql;
use branchline_metadata::records::ComputeRecord;
use branchline_postgres_format::ControlFile;
use branchline_rpc::calls::agent::{GetSlotFiles, GetWalSegment, SlotFiles};
use branchline_types::{BranchId, Error, Lsn, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_postgres::Client;

use self::files::{Slot, decode_contents, is_state_path};
pub use self::files::{find_oldest_lsn, list_slots, read_slot_files};
use crate::admin::convert_sql_error;
use crate::agent::Agent;
use crate::directory::{ServerDirectory, format_segment_path};
use crate::server::Server;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_SEGMENTS: usize = 4;

/// Returns the newest timeline's version of the segment, which also holds what earlier timelines wrote into it.
pub fn read_wal_segment(server: &Server, lsn: Lsn) -> Result<Option<String>> {
    // A server is promoted at most once.
    for timeline in [server.start_timeline + 1, server.start_timeline] {
        let path = format!("pg_wal/{}", server.shared.get_segment_size().format_file_name(timeline, lsn));
        if let Some(contents) = server.directory.read_file_if_present(&path)? {
            return Ok(Some(hex::encode(contents)));
        }
    }
    Ok(None)
}

async fn replace_slots(session: &Client, slots: &[Slot]) -> Result<()> {
    let restorations: String = slots.iter().map(|slot| format_restore_slot_sql(&slot.encode_state()) + ";").collect();
    let names = slots.iter().map(Slot::get_name).collect::<Vec<_>>().join(",");
    let statements = format!(
        "{restorations} SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots \
         WHERE NOT temporary AND slot_name <> ALL (string_to_array('{names}', ','))"
    );
    session.batch_execute(&statements).await.map_err(convert_sql_error)
}

/// The WAL that a standby keeps for the slots of the primary.
pub struct RetainedWal {
    pub oldest_lsn: Option<Lsn>,
    has_placeholders: bool,
}

impl RetainedWal {
    /// Call it once the standby accepts sessions, and before it gets any WAL. It overwrites the fabricated records below
    /// `start_lsn`, which PostgreSQL has read by then.
    pub async fn copy_from_primary(
        agent: &Agent,
        branch: BranchId,
        (control, start_lsn): (&ControlFile, Lsn),
        directory: &ServerDirectory,
        session: &Client,
    ) -> Result<Self> {
        let primary = agent.context.metadata.get_required::<ComputeRecord>(&branch).await?.value.primary;
        let node = agent.routes.nodes.get_record(&primary.node);
        let node = node.ok_or_else(|| Error::unavailable(format!("node {} is unknown", primary.node)))?;
        let (rpc, address, compute) = (&agent.context.rpc, &node.control_address, primary.id);
        let slots = list_slots(&rpc.send_call(address, &GetSlotFiles { compute }, CALL_TIMEOUT).await?)?;
        if !slots.is_empty() {
            replace_slots(session, &slots.iter().map(Slot::build_placeholder).collect::<Vec<_>>()).await?;
        }
        let retained = Self { oldest_lsn: find_oldest_lsn(&slots), has_placeholders: !slots.is_empty() };
        let Some(oldest_lsn) = retained.oldest_lsn else { return Ok(retained) };
        let copy_segment = |lsn| async move {
            let Some(text) = rpc.send_call(address, &GetWalSegment { compute, lsn }, CALL_TIMEOUT).await? else {
                return Ok::<_, Error>(());
            };
            let mut contents = decode_contents(&text)?;
            contents.iter_mut().skip((start_lsn - lsn) as usize).for_each(|byte| *byte = 0);
            Ok(directory.open_for_update(&format_segment_path(control, lsn))?.write_all_at(&contents, 0)?)
        };
        let first_lsn = control.segment_size.get_segment_start(oldest_lsn);
        let segments = (first_lsn.0..start_lsn.0).step_by(control.segment_size.get_byte_count() as usize).map(Lsn);
        stream::iter(segments).map(copy_segment).buffer_unordered(MAX_CONCURRENT_SEGMENTS).try_collect::<()>().await?;
        Ok(retained)
    }

    /// Call it after the end of replay, and before the promotion. After an error the server has no slots.
    pub async fn install_slots(&self, files: &SlotFiles, directory: &ServerDirectory, session: &Client) -> Result<()> {
        if files.0.is_empty() && !self.has_placeholders {
            return Ok(());
        }
        let install_files = async {
            for (path, text) in files.0.iter().filter(|(path, _)| !is_state_path(path)) {
                directory.open_for_update(path)?.write_all_at(&decode_contents(text)?, 0)?;
            }
            replace_slots(session, &list_slots(files)?).await
        };
        let result = install_files.await;
        if result.is_err() {
            // Nothing would ever advance a placeholder.
            replace_slots(session, &[]).await?;
        }
        result
    }
}
