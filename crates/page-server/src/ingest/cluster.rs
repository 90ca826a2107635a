//! The first shard's part of ingest: transaction status, multixacts, counters and small files.

use branchline_page_protocol::{SLOT_LOG_PREFIX, TIMELINE_HISTORY_PATH, decode_file_change};
use branchline_page_store::{Branch, WriteBatch};
use branchline_postgres_format::{
    CONTROL_FILE_PATH, CheckPoint, Completion, DatabaseDirectory, Event, FIRST_NORMAL_XID, MultixactMember,
    PackedArray, Prepare, Record, ResourceManager, ServerParameters, Slru, TimelineHistory, Xid, encode_two_phase_file,
    format_two_phase_path, is_before_wrapping,
};
use branchline_types::{BranchId, Error, Lsn, Result};

use super::slru::SlruWriter;
use crate::history::HistoryRecorder;
use crate::state::document::{Snapshot, VersionedDocument};
use crate::state::files::{Files, FilesChange};
use crate::state::slru_patch::{ABORTED_STATUS, COMMITTED_STATUS, SlruEntry, get_entries_per_page};
use crate::state::subtransactions::{SubtransactionChange, Subtransactions};
use crate::state::transactions::{TransactionChange, Transactions};

const OPCODE_MASK: u8 = 0xF0;
const XLOG_NOOP_OPCODE: u8 = 0x20;
const VERSION_FILE_NAME: &str = "PG_VERSION";
const RELATION_MAP_FILE_NAME: &str = "pg_filenode.map";

pub(super) struct ClusterIngester {
    pub transactions: VersionedDocument<Transactions>,
    pub subtransactions: VersionedDocument<Subtransactions>,
    pub files: VersionedDocument<Files>,
    branch: BranchId,
    history: HistoryRecorder,
    slru_delta: Vec<u8>,
}

/// Returns the later of two values that wrap around.
fn select_later(left: u32, right: u32) -> u32 {
    if is_before_wrapping(left, right) { right } else { left }
}

fn advance_oldest_xid(counters: &mut CheckPoint, xid: Xid, database: u32) {
    if is_before_wrapping(counters.oldest_xid, xid) {
        (counters.oldest_xid, counters.oldest_xid_database) = (xid, database);
    }
}

fn advance_oldest_multixact(counters: &mut CheckPoint, multixact: u32, database: u32) {
    if is_before_wrapping(counters.oldest_multixact, multixact) {
        (counters.oldest_multixact, counters.oldest_multixact_database) = (multixact, database);
    }
}

impl ClusterIngester {
    pub async fn load_state(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let (transactions, subtransactions, files, history) = tokio::try_join!(
            VersionedDocument::load_document(branch, lsn),
            VersionedDocument::load_document(branch, lsn),
            VersionedDocument::load_document(branch, lsn),
            HistoryRecorder::load(branch, lsn)
        )?;
        Ok(Self { transactions, subtransactions, files, branch: branch.get_id(), history, slru_delta: Vec::new() })
    }

    pub fn get_document_bytes(&self) -> usize {
        self.transactions.get_stored_bytes() + self.subtransactions.get_stored_bytes() + self.files.get_stored_bytes()
    }

    pub fn write_changes(&mut self, batch: &mut WriteBatch, lsn: Lsn) {
        self.transactions.write_changes(batch, lsn);
        self.subtransactions.write_changes(batch, lsn);
        self.files.write_changes(batch, lsn);
    }

    pub fn observe_xid(&mut self, xid: Xid) {
        if xid >= FIRST_NORMAL_XID {
            self.advance_next_xid(self.transactions.widen_xid(xid) + 1);
        }
    }

    fn advance_next_xid(&mut self, next_xid: u64) {
        if next_xid > self.transactions.counters.next_xid {
            let count = next_xid - self.transactions.counters.next_xid;
            self.transactions.record_change(TransactionChange::AdvanceNextXid(count));
        }
    }

    fn update_counters(&mut self, modify: impl FnOnce(&mut CheckPoint)) {
        let mut counters = self.transactions.counters;
        modify(&mut counters);
        self.transactions.record_change(TransactionChange::SetCounters(counters));
    }

    fn create_slru_writer<'a>(&'a mut self, batch: &'a mut WriteBatch, lsn: Lsn) -> SlruWriter<'a> {
        SlruWriter { files: &mut self.files, batch, delta: &mut self.slru_delta, lsn }
    }

    pub fn apply_event(&mut self, record: &Record, event: Event, batch: &mut WriteBatch) -> Result<()> {
        let lsn = record.end_lsn;
        self.observe_xid(record.header.xid);
        self.history.apply_event(record, &event, |xid| self.transactions.is_running(xid), batch);
        match event {
            Event::None if record.header.resource_manager == ResourceManager::XLOG => self.apply_file_change(record)?,
            Event::Completion(completion) => self.complete_transaction(record, &completion, batch),
            Event::Prepare(prepare) => self.prepare_transaction(record, &prepare),
            Event::Assignment { top_level_xid, subtransactions } => {
                subtransactions.iter().for_each(|xid| self.observe_xid(xid));
                let xids = subtransactions.iter().map(|xid| self.transactions.widen_xid(xid));
                let change = SubtransactionChange::build_assignment(self.transactions.widen_xid(top_level_xid), xids);
                self.subtransactions.record_change(change);
            }
            Event::AcquireLocks(locks) => {
                for lock in locks {
                    self.observe_xid(lock.xid);
                    // A periodic snapshot of the locks can follow the holder's commit record.
                    if self.transactions.is_running(lock.xid) {
                        self.transactions.record_change(TransactionChange::AcquireLock(lock));
                    }
                }
            }
            Event::RunningTransactions { next_xid, oldest_running_xid, .. } => {
                self.advance_next_xid(self.transactions.widen_xid(next_xid));
                let oldest_xid = self.transactions.widen_xid(oldest_running_xid);
                if self.transactions.running.get_oldest().is_some_and(|xid| xid < oldest_xid) {
                    self.transactions.record_change(TransactionChange::AbortOlder(oldest_xid));
                }
            }
            Event::Checkpoint { checkpoint, is_shutdown } => {
                self.apply_checkpoint(checkpoint, is_shutdown)?;
                // A crash ends transactions without a record.
                Vec::from_iter(self.subtransactions.0.keys().copied())
                    .into_iter()
                    .for_each(|xid| self.release_assignments(xid));
            }
            Event::EndOfRecovery { timeline, previous_timeline } => {
                self.end_timeline(previous_timeline, record)?;
                self.update_counters(|counters| (counters.timeline, counters.previous_timeline) = (timeline, timeline));
                self.transactions.record_change(TransactionChange::AbortUnprepared);
            }
            Event::NextOid(oid) => self.update_counters(|counters| counters.next_oid = oid),
            Event::ParameterChange(parameters) => self.change_parameters(parameters, batch, lsn)?,
            Event::ZeroSlruPage { slru, page } => self.create_slru_writer(batch, lsn).zero_page(slru, page),
            Event::TruncateXact { cutoff_page, oldest_xid, oldest_xid_database } => {
                self.update_counters(|counters| advance_oldest_xid(counters, oldest_xid, oldest_xid_database));
                self.create_slru_writer(batch, lsn).truncate_before(Slru::Xact, cutoff_page);
            }
            Event::TruncateCommitTimestamps { cutoff_page, oldest_xid } => {
                self.advance_oldest_commit_timestamp(oldest_xid);
                self.create_slru_writer(batch, lsn).truncate_before(Slru::CommitTimestamps, cutoff_page);
            }
            Event::CreateMultixact { multixact, offset, members } => {
                self.create_multixact(multixact, offset, members, batch, lsn)
            }
            Event::TruncateMultixacts { oldest_database, multixacts, members } => {
                self.update_counters(|counters| advance_oldest_multixact(counters, multixacts.end, oldest_database));
                // PostgreSQL keeps the page of the multixact before the oldest one. ID 0 is reserved.
                let previous_multixact = if multixacts.end <= 1 { u32::MAX } else { multixacts.end - 1 };
                let mut writer = self.create_slru_writer(batch, lsn);
                writer.truncate_before(
                    Slru::MultixactOffsets,
                    previous_multixact / get_entries_per_page(Slru::MultixactOffsets),
                );
                writer.truncate_members(members.start, members.end);
            }
            Event::CreateDatabase { directory, .. } => {
                let version = self.files.get_required_file(VERSION_FILE_NAME)?.to_vec();
                self.write_file(format!("{directory}/{VERSION_FILE_NAME}"), version);
            }
            Event::UpdateRelationMap { directory, contents } => {
                self.write_file(format!("{directory}/{RELATION_MAP_FILE_NAME}"), contents.to_vec());
            }
            // The directory outlives `DROP TABLESPACE`, which is logged before its transaction commits.
            Event::CreateTablespace { tablespace, .. } => {
                self.files.record_change(FilesChange::AddTablespace(tablespace))
            }
            Event::SetReplicationOrigin { origin, remote_lsn, is_forced } => {
                self.advance_origin(origin, remote_lsn, is_forced)
            }
            Event::DropReplicationOrigin(origin) => {
                self.transactions.record_change(TransactionChange::DropOrigin(origin))
            }
            // Only logical decoding reads messages and rewrite mappings. Every shard applies the other events.
            Event::None
            | Event::LogicalMessage { .. }
            | Event::RewriteMapping { .. }
            | Event::CreateFork(_)
            | Event::TruncateRelation(_)
            | Event::DropDatabase { .. }
            | Event::DropTablespace(_) => {}
        }
        Ok(())
    }

    fn release_assignments(&mut self, top_level_xid: u64) {
        if self.subtransactions.0.contains_key(&top_level_xid) && !self.transactions.running.contains_xid(top_level_xid)
        {
            self.subtransactions.record_change(SubtransactionChange::EndTransaction(top_level_xid));
        }
    }

    fn complete_transaction(&mut self, record: &Record, completion: &Completion, batch: &mut WriteBatch) {
        // A time barrier is an abort record without an XID.
        if completion.xid < FIRST_NORMAL_XID {
            return;
        }
        let iterate_xids = || std::iter::once(completion.xid).chain(completion.subtransactions);
        for xid in iterate_xids() {
            self.observe_xid(xid);
            let change =
                if completion.is_commit { TransactionChange::Commit(xid) } else { TransactionChange::Abort(xid) };
            self.transactions.record_change(change);
        }
        self.release_assignments(self.transactions.widen_xid(completion.xid));
        let has_timestamp = completion.is_commit && self.transactions.has_commit_timestamps;
        let mut writer = self.create_slru_writer(batch, record.end_lsn);
        let status = SlruEntry::Status(if completion.is_commit { COMMITTED_STATUS } else { ABORTED_STATUS });
        writer.write_entries(iterate_xids().map(|xid| (xid, status)));
        if has_timestamp {
            // The primary replaces an origin's missing time only after it has logged the record.
            let origin_time = completion.origin_progress.as_ref().map(|progress| progress.time);
            let time = origin_time.filter(|time| time.0 != 0 && record.origin != u16::MAX).unwrap_or(completion.time);
            writer.write_entries(
                iterate_xids().map(|xid| (xid, SlruEntry::CommitTimestamp { time: time.0, origin: record.origin })),
            );
        }
        if completion.is_prepared {
            let path = format_two_phase_path(self.transactions.widen_xid(completion.xid));
            self.files.record_change(FilesChange::DeletePath(path));
        }
        if let Some(progress) = &completion.origin_progress {
            self.advance_origin(record.origin, progress.lsn, false);
        }
    }

    fn prepare_transaction(&mut self, record: &Record, prepare: &Prepare) {
        let xid = prepare.xid;
        let subtransactions = prepare.subtransactions.iter().collect::<Vec<_>>();
        subtransactions.iter().chain([&xid]).for_each(|&xid| self.observe_xid(xid));
        self.transactions.record_change(TransactionChange::Prepare { xid, subtransactions });
        self.write_file(format_two_phase_path(self.transactions.widen_xid(xid)), encode_two_phase_file(prepare.state));
        if let Some(progress) = &prepare.origin_progress {
            self.advance_origin(record.origin, progress.lsn, false);
        }
    }

    fn advance_origin(&mut self, origin: u16, remote_lsn: Lsn, is_forced: bool) {
        // 0 means no origin, and the largest value marks changes that are not replicated.
        let is_tracked = origin != 0 && origin != u16::MAX;
        if is_tracked && (is_forced || self.transactions.origins.get(&origin).is_none_or(|&lsn| lsn < remote_lsn)) {
            self.transactions.record_change(TransactionChange::SetOrigin(origin, remote_lsn));
        }
    }

    fn create_multixact(
        &mut self,
        multixact: u32,
        offset: u32,
        members: PackedArray<MultixactMember>,
        batch: &mut WriteBatch,
        lsn: Lsn,
    ) {
        members.iter().for_each(|member| self.observe_xid(member.xid));
        // ID 0 and offset 0 are never assigned. The next multixact's offset gives this one's length.
        let next_multixact = multixact.wrapping_add(1).max(1);
        let end_offset = offset.wrapping_add(members.len() as u32);
        let mut writer = self.create_slru_writer(batch, lsn);
        writer.write_entries([
            (multixact, SlruEntry::MultixactOffset(offset)),
            (next_multixact, SlruEntry::MultixactOffset(end_offset.max(1))),
        ]);
        writer.write_entries(members.iter().zip(0..).map(|(member, index)| {
            (offset.wrapping_add(index), SlruEntry::MultixactMember { xid: member.xid, status: member.status as u8 })
        }));
        self.advance_next_multixact(next_multixact, end_offset);
    }

    /// Concurrent backends log their multixacts out of order.
    fn advance_next_multixact(&mut self, multixact: u32, offset: u32) {
        let counters = &self.transactions.counters;
        let multixact = select_later(counters.next_multixact, multixact);
        let offset = select_later(counters.next_multixact_offset, offset);
        self.transactions.record_change(TransactionChange::SetNextMultixact { multixact, offset });
    }

    fn advance_oldest_commit_timestamp(&mut self, xid: Xid) {
        if self.transactions.has_commit_timestamps && xid >= FIRST_NORMAL_XID {
            self.update_counters(|counters| {
                counters.oldest_commit_timestamp_xid = select_later(counters.oldest_commit_timestamp_xid, xid);
            });
        }
    }

    fn apply_checkpoint(&mut self, checkpoint: CheckPoint, is_shutdown: bool) -> Result<()> {
        // This bound also keeps the 64-bit counter from overflowing.
        let known_xid = self.transactions.counters.next_xid;
        if checkpoint.next_xid.saturating_sub(known_xid) > Xid::MAX.into() {
            let next_xid = checkpoint.next_xid;
            return Err(Error::corruption(format!(
                "checkpoint next_xid={next_xid} is over an epoch after {known_xid}"
            )));
        }
        self.advance_next_xid(checkpoint.next_xid);
        if is_shutdown {
            self.update_counters(|counters| {
                *counters = CheckPoint { previous_timeline: checkpoint.timeline, ..checkpoint }
            });
            self.transactions.record_change(TransactionChange::AbortUnprepared);
            self.delete_inherited_slots();
            return Ok(());
        }
        // An online checkpoint sampled its counters earlier, so they are lower bounds, and its next OID is obsolete.
        self.advance_next_multixact(checkpoint.next_multixact, checkpoint.next_multixact_offset);
        self.advance_oldest_commit_timestamp(checkpoint.oldest_commit_timestamp_xid);
        self.update_counters(|counters| {
            advance_oldest_xid(counters, checkpoint.oldest_xid, checkpoint.oldest_xid_database);
            advance_oldest_multixact(counters, checkpoint.oldest_multixact, checkpoint.oldest_multixact_database);
            (counters.time, counters.full_page_writes) = (checkpoint.time, checkpoint.full_page_writes);
        });
        Ok(())
    }

    /// A server ignores the slot files of other branches, so it would never delete them.
    fn delete_inherited_slots(&mut self) {
        let own_name = self.branch.to_string();
        let paths = self.files.contents.keys();
        let names = paths.filter_map(|path| Some(path.strip_prefix(SLOT_LOG_PREFIX)?.split_once('/')?.0));
        let mut names: Vec<_> = names.filter(|name| *name != own_name).map(str::to_owned).collect();
        names.dedup();
        for name in names {
            self.files.record_change(FilesChange::DeletePath(format!("{SLOT_LOG_PREFIX}{name}")));
        }
    }

    /// `record` is the first of the next timeline.
    fn end_timeline(&mut self, timeline: u32, record: &Record) -> Result<()> {
        let contents = self.files.contents.get(TIMELINE_HISTORY_PATH).map_or(&[][..], Vec::as_slice);
        let mut history = TimelineHistory::parse_file(contents)?;
        history
            .add_entry(timeline, self.files.parse_control_file()?.segment_size.get_boundary_before(record.start_lsn));
        self.write_file(TIMELINE_HISTORY_PATH.to_owned(), history.encode_file());
        Ok(())
    }

    fn change_parameters(&mut self, parameters: ServerParameters, batch: &mut WriteBatch, lsn: Lsn) -> Result<()> {
        let mut control = self.files.parse_control_file()?;
        control.parameters = parameters;
        self.write_file(CONTROL_FILE_PATH.to_owned(), control.encode());
        self.update_counters(|counters| counters.wal_level = parameters.wal_level);
        if parameters.track_commit_timestamp != self.transactions.has_commit_timestamps {
            self.transactions
                .record_change(TransactionChange::TrackCommitTimestamps(parameters.track_commit_timestamp));
            self.create_slru_writer(batch, lsn).delete_segments(Slru::CommitTimestamps, |_| true);
        }
        Ok(())
    }

    fn write_file(&mut self, path: String, contents: Vec<u8>) {
        self.files.record_change(FilesChange::WriteFile(path, contents));
    }

    fn apply_file_change(&mut self, record: &Record) -> Result<()> {
        if record.header.info & OPCODE_MASK == XLOG_NOOP_OPCODE
            && let Some(change) = decode_file_change(record.main_data)?
        {
            match change.contents {
                Some(contents) => self.write_file(change.path.to_owned(), contents.0.to_vec()),
                None => self.files.record_change(FilesChange::DeletePath(change.path.to_owned())),
            }
        }
        Ok(())
    }

    pub fn drop_directory(&mut self, directory: DatabaseDirectory) {
        self.files.record_change(FilesChange::DeletePath(directory.to_string()));
    }

    /// Returns a snapshot of the `Files` document, which the caller must store.
    pub fn copy_directory(&mut self, source: DatabaseDirectory, target: DatabaseDirectory) -> Snapshot {
        for name in [VERSION_FILE_NAME, RELATION_MAP_FILE_NAME] {
            if let Some(contents) = self.files.contents.get(&format!("{source}/{name}")) {
                self.write_file(format!("{target}/{name}"), contents.clone());
            }
        }
        self.files.take_snapshot()
    }
}
