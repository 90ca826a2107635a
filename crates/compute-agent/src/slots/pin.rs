//! Tells cleanup which WAL a primary's replication slots retain.

use std::convert::Infallible;
use std::time::Duration;

use branchline_compute_shared::SharedServer;
use branchline_metadata::records::{BranchRecord, SlotPinRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_postgres_format::SlotState;
use branchline_types::{BranchId, Error, Result};

use super::read_state_files;
use crate::directory::ServerDirectory;
use crate::poll_timer::wait_for_next_poll;

/// Cleanup trails the log by at least this bound and the retention, so a new slot's pin precedes it.
const POLL_INTERVAL: Duration = branchline_log::MAX_CLOCK_SKEW.checked_div(2).expect("the divisor is not zero");

pub async fn publish_pins(
    metadata: &Metadata,
    branch: BranchId,
    server: &SharedServer,
    directory: &ServerDirectory,
) -> Infallible {
    let mut published_pin = None;
    loop {
        wait_for_next_poll(POLL_INTERVAL, branch.get_number() as u32).await;
        let update_pin = async {
            let pin = build_pin(branch, server, directory)?;
            if published_pin.as_ref() != Some(&pin) {
                published_pin = None;
                write_pin(metadata, branch, server, pin.as_ref()).await?;
                published_pin = Some(pin);
            }
            Ok::<_, Error>(())
        };
        if server.has_lease()
            && let Err(error) = update_pin.await
        {
            tracing::debug!(%error, "the pin of the replication slots was not updated");
        }
    }
}

/// A physical consumer resumes at the start of a segment.
fn build_pin(branch: BranchId, server: &SharedServer, directory: &ServerDirectory) -> Result<Option<SlotPinRecord>> {
    let (mut restart_lsns, mut logical_slots) = (Vec::new(), Vec::new());
    for (name, contents) in read_state_files(directory)? {
        // Any slot can become persistent at its position: by a copy, or at the end of its creation.
        let slot = SlotState::parse_any_file(&contents)?;
        restart_lsns.extend(slot.get_restart_lsn());
        logical_slots.extend((slot.is_logical() && slot.is_persistent()).then_some(name));
    }
    logical_slots.sort_unstable();
    let lsn = restart_lsns.into_iter().min().map(|lsn| server.get_segment_size().get_segment_start(lsn));
    Ok(lsn.map(|lsn| SlotPinRecord { branch, lsn, logical_slots: Some(logical_slots) }))
}

async fn write_pin(
    metadata: &Metadata,
    branch: BranchId,
    server: &SharedServer,
    pin: Option<&SlotPinRecord>,
) -> Result<()> {
    let current = metadata.get_record::<SlotPinRecord>(&branch).await?;
    let transaction =
        Transaction::new().require_current(&branch, current.as_ref()).require_present::<BranchRecord>(&branch);
    let transaction = match pin {
        Some(pin) => transaction.put_record(pin),
        None if current.is_some() => transaction.delete_record::<SlotPinRecord>(&branch),
        None => return Ok(()),
    };
    // A lease after the read proves that `current` is not a successor's record.
    if server.has_lease() && metadata.commit_transaction(transaction).await?.is_some() {
        return Ok(());
    }
    Err(Error::fenced(format!("the lease of branch {branch} has lapsed, or another server has changed its pin")))
}
