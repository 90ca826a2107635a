//! The positions that sequences have lost. With a branch's head, they give each sequence's high-water mark since any fork.

use std::collections::BTreeMap;
use std::sync::Arc;

use branchline_page_protocol::decode_sequence_rewind;
use branchline_postgres_format::{Event, Record, ResourceManager, Xid};
use branchline_rpc::calls::history::{FormerNames, HasUnfinishedPrepared, ListSequenceRewinds, SequenceRewinds};
use branchline_types::{RewindCause, SequenceRewind};

use super::*;
use crate::state::document::VersionedDocument;
use crate::state::transactions::Transactions;

const REWIND_CAPACITY: u64 = 1 << 24;
const REWINDS_PER_ROUND: usize = 1024;
const REWIND_COUNT_KEY: Key = build_key(6, 0);
const OPEN_TRANSACTIONS_KEY: Key = build_key(6, 1);

fn get_rewind_key(number: u64) -> Key {
    build_key(7, (number % REWIND_CAPACITY) as u32)
}

fn get_cause_key(number: u64) -> Key {
    build_key(8, (number % REWIND_CAPACITY) as u32)
}

#[derive(Default)]
pub struct RewindRecorder {
    rewind_count: u64,
    /// The number of the first rewind of each transaction that has not ended.
    open_transactions: BTreeMap<Xid, u64>,
}

impl RewindRecorder {
    /// Returns the keys that `load` reads.
    pub fn iterate_state_keys() -> impl Iterator<Item = Key> {
        [REWIND_COUNT_KEY, OPEN_TRANSACTIONS_KEY].into_iter()
    }

    pub async fn load(branch: &Branch, lsn: Lsn) -> Result<Self> {
        let (rewind_count, open_transactions) = tokio::try_join!(
            read_or_default(branch, REWIND_COUNT_KEY, lsn),
            read_or_default(branch, OPEN_TRANSACTIONS_KEY, lsn)
        )?;
        Ok(Self { rewind_count, open_transactions })
    }

    pub fn apply_event(
        &mut self,
        record: &Record,
        event: &Event,
        is_running: impl Fn(Xid) -> bool,
        batch: &mut WriteBatch,
    ) {
        let lsn = record.end_lsn;
        let previous_count = self.open_transactions.len();
        match event {
            Event::None if record.header.resource_manager == ResourceManager::XLOG => {
                let Some((rewind, cause)) = decode_sequence_rewind(record.main_data) else { return };
                if let Some(cause) = cause.filter(|cause| cause.xid != 0) {
                    self.open_transactions.entry(cause.xid).or_insert(self.rewind_count);
                }
                put_value(batch, get_rewind_key(self.rewind_count), lsn, &(lsn, rewind));
                put_value(batch, get_cause_key(self.rewind_count), lsn, &cause);
                self.rewind_count += 1;
                put_value(batch, REWIND_COUNT_KEY, lsn, &self.rewind_count);
            }
            Event::Completion(completion) => _ = self.open_transactions.remove(&completion.xid),
            // A crash aborts transactions without a record. The checkpoint after it shows them as ended.
            Event::Checkpoint { .. } => self.open_transactions.retain(|xid, _| is_running(*xid)),
            _ => {}
        }
        if self.open_transactions.len() != previous_count {
            put_value(batch, OPEN_TRANSACTIONS_KEY, lsn, &self.open_transactions);
        }
    }
}

/// Collects the rewinds that a fork lacks or only partly has, newest first.
#[derive(Default)]
struct RewindCollector {
    fork: RewindRecorder,
    /// By database, sequence, name, direction and `is_position_kept`.
    furthest_positions: BTreeMap<(u32, u32, i64, bool, bool), SequenceRewind>,
    former_names: FormerNames,
    dropped_databases: Vec<(u32, u32, String)>,
}

impl RewindCollector {
    /// Returns the number of the oldest rewind that can still matter.
    fn get_min_number(&self) -> u64 {
        self.fork.open_transactions.values().copied().fold(self.fork.rewind_count, u64::min)
    }

    fn add_rewind(&mut self, number: u64, rewind: SequenceRewind, cause: Option<RewindCause>) {
        let first_number = cause.and_then(|cause| self.fork.open_transactions.get(&cause.xid));
        let is_from_open_transaction = first_number.is_some_and(|first| number >= *first);
        if number < self.fork.rewind_count && !is_from_open_transaction {
            return;
        }
        self.former_names.databases.insert((rewind.database_oid, rewind.database_name.clone()));
        if rewind.sequence_oid != 0 {
            self.former_names.sequences.insert((rewind.database_oid, rewind.sequence_oid, rewind.name_hash));
        }
        if cause.is_some_and(RewindCause::is_rename) {
            return;
        }
        if rewind.sequence_oid == 0 {
            return self
                .dropped_databases
                .extend(cause.map(|cause| (cause.xid, rewind.database_oid, rewind.database_name)));
        }
        let is_position_kept = cause.is_some_and(|cause| cause.is_position_kept);
        // The other branch's definition of the sequence decides which direction counts.
        for is_ascending in [false, true] {
            let rewind = SequenceRewind { is_ascending, ..rewind.clone() };
            let key = (rewind.database_oid, rewind.sequence_oid, rewind.name_hash, is_ascending, is_position_kept);
            if self.furthest_positions.get(&key).is_none_or(|other| rewind.is_past(other.last_value, other.is_called)) {
                self.furthest_positions.insert(key, rewind);
            }
        }
    }
}

async fn load_transactions(
    attachments: &Attachments,
    (log, lsn): (BranchId, Lsn),
) -> Result<VersionedDocument<Transactions>> {
    VersionedDocument::load_document(&open_branch_at(attachments, log, lsn).await?, lsn).await
}

pub async fn has_unfinished_prepared(attachments: Arc<Attachments>, call: HasUnfinishedPrepared) -> Result<bool> {
    let (transactions, fork) = tokio::try_join!(
        load_transactions(&attachments, call.prepared_at),
        load_transactions(&attachments, call.shared_end)
    )?;
    let mut xids = transactions.prepared.keys().map(|xid| transactions.widen_xid(*xid));
    Ok(xids.any(|xid| xid >= fork.counters.next_xid || fork.running.contains_xid(xid)))
}

pub async fn list_sequence_rewinds(
    attachments: Arc<Attachments>,
    ListSequenceRewinds { branch, shared_end: (shared_log, shared_lsn) }: ListSequenceRewinds,
) -> Result<SequenceRewinds> {
    let head_lsn = attachments.node.log.get_head(branch).await?.lsn;
    let (branch, shared_branch) = tokio::try_join!(
        open_branch_at(&attachments, branch, head_lsn),
        open_branch_at(&attachments, shared_log, shared_lsn)
    )?;
    let (rewind_count, fork, transactions) = tokio::try_join!(
        read_or_default::<u64>(&branch, REWIND_COUNT_KEY, head_lsn),
        RewindRecorder::load(&shared_branch, shared_lsn),
        VersionedDocument::<Transactions>::load_document(&shared_branch, shared_lsn)
    )?;
    let oldest_number = rewind_count.saturating_sub(REWIND_CAPACITY);
    let mut collector = RewindCollector { fork, ..Default::default() };
    if collector.get_min_number() < oldest_number {
        return Err(Error::refused(format!("sequences have lost over {REWIND_CAPACITY} positions since {shared_lsn}")));
    }
    let mut end_number = rewind_count;
    loop {
        let unread_numbers = collector.get_min_number().max(oldest_number)..end_number;
        let numbers: Vec<_> = unread_numbers.rev().take(REWINDS_PER_ROUND).collect();
        let Some(&last_number) = numbers.last() else { break };
        end_number = last_number;
        let (rewind_keys, cause_keys): (Vec<_>, Vec<_>) =
            numbers.iter().map(|&number| (get_rewind_key(number), get_cause_key(number))).unzip();
        let (rewinds, causes) = tokio::try_join!(
            read_values::<(Lsn, SequenceRewind)>(&branch, &rewind_keys, head_lsn),
            read_values::<Option<RewindCause>>(&branch, &cause_keys, head_lsn)
        )?;
        for (number, (rewind, cause)) in numbers.into_iter().zip(rewinds.into_iter().zip(causes)) {
            let (_, rewind) = rewind.ok_or_else(|| Error::corruption(format!("the history lacks rewind {number}")))?;
            collector.add_rewind(number, rewind, cause.flatten());
        }
    }
    Ok(SequenceRewinds {
        positions: collector.furthest_positions.into_iter().map(|(key, rewind)| (rewind, key.4)).collect(),
        former_names: collector.former_names,
        dropped_databases: collector.dropped_databases,
        first_unshared_oid: transactions.counters.next_oid,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rewind_before_the_fork_counts_only_if_its_transaction_ends_after_the_fork() {
        let fork = RewindRecorder { rewind_count: 4, open_transactions: [(800, 2)].into() };
        let mut collector = RewindCollector { fork, ..Default::default() };
        // An earlier release logged the first two, without XIDs.
        for (number, xid) in [(4, Some(802)), (3, Some(801)), (2, Some(800)), (1, None), (0, None)] {
            assert_eq!(collector.get_min_number(), 2);
            let rewind = SequenceRewind {
                database_oid: 5,
                database_name: "sales".into(),
                sequence_oid: number + 10,
                name_hash: 0,
                last_value: 100 + i64::from(number),
                is_called: true,
                is_ascending: true,
            };
            collector.add_rewind(
                number.into(),
                rewind,
                xid.map(|xid| RewindCause { xid, removed_file: None, is_position_kept: false }),
            );
        }
        let ascending_positions = collector.furthest_positions.values().filter(|rewind| rewind.is_ascending);
        assert_eq!(ascending_positions.map(|rewind| rewind.sequence_oid).collect::<Vec<_>>(), [12, 14]);
    }
}
