//! Tells cleanup which WAL a primary's replication slots retain, and a move of `writes` their names.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use branchline_compute_shared::{DROPPED_SLOT_PREFIX, SHARED_DIRECTORY_NAME, SharedServer};
use branchline_metadata::records::{BranchRecord, SlotPinRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_postgres_format::SlotState;
use branchline_types::{BranchId, Error, Lsn, Result};

use super::read_state_files;
use crate::directory::ServerDirectory;
use crate::poll_timer::wait_for_next_poll;

/// Cleanup trails the log by at least this bound and the retention, so a new slot's pin precedes it.
const POLL_INTERVAL: Duration = branchline_log::MAX_CLOCK_SKEW.checked_div(2).expect("the divisor is not zero");
const MAX_RECORDED_NAME_COUNT: usize = 256;

#[derive(Clone, Default, PartialEq)]
struct ObservedSlots {
    /// The first LSN that a current slot needs.
    lsn: Option<Lsn>,
    /// The logical slots that this server has had.
    names: BTreeSet<String>,
}

pub async fn publish_pins(
    metadata: &Metadata,
    branch: BranchId,
    server: &SharedServer,
    directory: &ServerDirectory,
) -> Infallible {
    let (mut slots, mut published_slots) = (ObservedSlots::default(), None);
    loop {
        wait_for_next_poll(POLL_INTERVAL, branch.get_number() as u32).await;
        let update_pin = async {
            slots.read_slots(server, directory)?;
            if published_slots.as_ref() != Some(&slots) {
                published_slots = None;
                write_pin(metadata, branch, server, &slots).await?;
                published_slots = Some(slots.clone());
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

/// A subscription has such a slot for each table that it copies, with a position of its own.
fn is_table_copy_slot(name: &str) -> bool {
    name.starts_with("pg_") && name.contains("_sync_")
}

impl ObservedSlots {
    fn add_name(&mut self, name: &str) {
        if self.names.len() <= MAX_RECORDED_NAME_COUNT && !is_table_copy_slot(name) {
            self.names.insert(name.to_owned());
        }
    }

    fn read_slots(&mut self, server: &SharedServer, directory: &ServerDirectory) -> Result<()> {
        let mut restart_lsns = Vec::new();
        for (name, contents) in read_state_files(directory)? {
            // Any slot can become persistent at its position: by a copy, or at the end of its creation.
            let slot = SlotState::parse_any_file(&contents)?;
            restart_lsns.extend(slot.get_restart_lsn());
            if slot.is_logical() && slot.is_persistent() {
                self.add_name(&name);
            }
        }
        for file_name in directory.list_file_names(&format!("../{SHARED_DIRECTORY_NAME}"))? {
            if let Some(name) = file_name.strip_prefix(DROPPED_SLOT_PREFIX) {
                self.add_name(name);
                directory.remove_file_if_present(&format!("../{SHARED_DIRECTORY_NAME}/{file_name}")).ok();
            }
        }
        // A physical consumer resumes at the start of a segment.
        self.lsn = restart_lsns.into_iter().min().map(|lsn| server.get_segment_size().get_segment_start(lsn));
        Ok(())
    }

    fn build_pin(&self, branch: BranchId, current: Option<&SlotPinRecord>) -> Option<SlotPinRecord> {
        let recorded_names = current.map_or(Some(Vec::new()), |pin| pin.logical_slots.clone());
        let names = recorded_names.map(|names| Vec::from_iter(&BTreeSet::from_iter(names) | &self.names));
        let logical_slots = names.filter(|names| names.len() <= MAX_RECORDED_NAME_COUNT);
        let is_needed = self.lsn.is_some() || logical_slots.as_ref().is_none_or(|names| !names.is_empty());
        is_needed.then(|| SlotPinRecord { branch, lsn: self.lsn.unwrap_or(Lsn::MAX), logical_slots })
    }
}

async fn write_pin(metadata: &Metadata, branch: BranchId, server: &SharedServer, slots: &ObservedSlots) -> Result<()> {
    let current = metadata.get_record::<SlotPinRecord>(&branch).await?;
    let transaction =
        Transaction::new().require_current(&branch, current.as_ref()).require_present::<BranchRecord>(&branch);
    let transaction = match slots.build_pin(branch, current.as_deref()) {
        Some(pin) => transaction.put_record(&pin),
        None if current.is_some() => transaction.delete_record::<SlotPinRecord>(&branch),
        None => return Ok(()),
    };
    // A lease after the read proves that `current` is not a successor's record.
    if server.has_lease() && metadata.commit_transaction(transaction).await?.is_some() {
        return Ok(());
    }
    Err(Error::fenced(format!("the lease of branch {branch} has lapsed, or another server has changed its pin")))
}
