//! What every branch must contain, from the writers' own records and the epochs in etcd. It forgets nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use branchline_log::MAX_CLOCK_SKEW;
use branchline_metadata::records::{BranchRecord, DatabaseRecord, Epoch, LogRecord, WriterTag};
use branchline_metadata::{Change, Metadata, Record};
use branchline_postgres_format::Page;
use branchline_types::{BranchId, ComputeId, EpochNumber, LogPosition, Lsn, PAGE_SIZE, Result, Timestamp};
use parking_lot::Mutex;

use crate::trace::require;
use crate::wal::{self, PageChange};

pub const RETENTION_SECONDS: std::ops::RangeInclusive<u64> = 4..=10;
const MIN_RETENTION: Duration = Duration::from_secs(*RETENTION_SECONDS.start());

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WalRecord {
    /// With the record's end.
    Change(Lsn, PageChange),
    Completion(LogPosition),
}

impl WalRecord {
    pub fn get_end_lsn(&self) -> Lsn {
        match self {
            Self::Change(lsn, _) => *lsn,
            Self::Completion(end) => end.lsn,
        }
    }
}

/// All times are true times, which are those of process 0.
#[derive(Default)]
pub struct Oracle {
    database: Option<DatabaseRecord>,
    /// Includes purged branches.
    branches: BTreeMap<BranchId, BranchRecord>,
    live_branches: BTreeMap<BranchId, BranchRecord>,
    epochs: BTreeMap<BranchId, BTreeMap<EpochNumber, Epoch>>,
    /// By `WriterTag`. An epoch that is rebuilt after a restore has only the tag.
    writers: BTreeMap<u32, ComputeId>,
    appends: BTreeMap<ComputeId, Vec<WalRecord>>,
    acknowledgements: BTreeMap<BranchId, Vec<LogPosition>>,
    /// By branch name: before this time, neither a request nor a TTL permits the branch's deletion.
    earliest_deletions: BTreeMap<String, Timestamp>,
    pub purged_branches: Vec<BranchId>,
}

/// Applies each change of a table, in the same virtual instant. Requests take longer to reach their senders.
async fn follow_table<R: Record>(
    oracle: &Arc<Mutex<Oracle>>,
    metadata: &Metadata,
    apply_change: fn(&mut Oracle, Change<R>),
) -> Result<()> {
    let oracle = oracle.clone();
    let table = metadata.watch_table::<R>().await?;
    tokio::spawn(async move {
        let mut changes = table.subscribe_changes();
        while let Some(change) = changes.recv().await {
            apply_change(&mut oracle.lock(), change);
        }
    });
    Ok(())
}

impl Oracle {
    pub async fn start(metadata: &Metadata) -> Result<Arc<Mutex<Self>>> {
        let oracle = Arc::default();
        follow_table(&oracle, metadata, Self::apply_database).await?;
        follow_table(&oracle, metadata, Self::apply_branch).await?;
        follow_table(&oracle, metadata, Self::apply_log).await?;
        Ok(oracle)
    }

    fn apply_database(&mut self, change: Change<DatabaseRecord>) {
        let Change::Put(database) = change else { return };
        if let Some(previous) = self.database.as_ref().filter(|previous| previous.is_ready) {
            let limit = previous.history_start.max(Timestamp::now() - MIN_RETENTION + MAX_CLOCK_SKEW);
            require!(database.history_start <= limit, "history_start={} is within retention", database.history_start);
        }
        self.database = Some(database.value.clone());
    }

    fn apply_branch(&mut self, change: Change<BranchRecord>) {
        let (Change::Put(branch) | Change::Delete(branch)) = &change;
        let id = branch.id;
        let name = &branch.name;
        let latest_time = Timestamp::now() + MAX_CLOCK_SKEW;
        let may_be_deleted_at = |time| self.earliest_deletions.get(name).is_some_and(|earliest| *earliest <= time);
        if matches!(change, Change::Delete(_)) {
            require!(may_be_deleted_at(latest_time - MIN_RETENTION), "branch {name} was purged in its undelete window");
            let is_descendant = |other: &&BranchRecord| other.ancestry.iter().any(|fork| fork.branch == id);
            let descendant = self.live_branches.values().find(is_descendant).map(|other| &other.name);
            require!(descendant.is_none(), "branch {name} was purged before its descendant {descendant:?}");
            self.purged_branches.push(id);
        } else if branch.deleted_at.is_some() {
            require!(may_be_deleted_at(latest_time), "branch {name} was deleted without a request or an expired TTL");
            self.live_branches.remove(&id);
        } else {
            require!(!self.purged_branches.contains(&id), "branch {name} returned after its purge");
            self.live_branches.insert(id, branch.value.clone());
        }
        let previous = self.branches.insert(id, branch.value.clone());
        require!(
            previous.is_none_or(|previous| previous.ancestry == branch.ancestry),
            "the ancestry of {name} changed"
        );
    }

    fn apply_log(&mut self, change: Change<LogRecord>) {
        if let Change::Put(log) = change {
            let epochs = self.epochs.entry(log.branch).or_default();
            if log.may_lack_epochs {
                epochs.retain(|&number, _| number < log.get_next_number());
            }
            for epoch in &log.epochs {
                // The transaction that closes an archived epoch also removes it.
                if let Some((_, previous)) = epochs.range_mut(..epoch.number).next_back() {
                    previous.end.get_or_insert(epoch.start);
                }
                let writer = *self.writers.entry(WriterTag::from_nonce(epoch.nonce).0).or_insert(epoch.writer);
                epochs.insert(epoch.number, Epoch { writer, ..epoch.clone() });
            }
        }
    }

    pub fn record_appends(&mut self, writer: ComputeId, records: impl Iterator<Item = WalRecord>) {
        self.appends.entry(writer).or_default().extend(records);
    }

    pub fn record_acknowledgement(&mut self, branch: BranchId, end: LogPosition) {
        self.acknowledgements.entry(branch).or_default().push(end);
    }

    pub fn permit_deletion(&mut self, name: &str, time: Timestamp) {
        let earliest = self.earliest_deletions.entry(name.to_owned()).or_insert(time);
        *earliest = time.min(*earliest);
    }

    pub fn is_root(&self, branch: BranchId) -> bool {
        self.branches[&branch].ancestry.is_empty()
    }

    pub fn is_live(&self, branch: BranchId) -> bool {
        self.live_branches.contains_key(&branch)
    }

    pub fn list_live_branches(&self) -> Vec<BranchRecord> {
        self.live_branches.values().cloned().collect()
    }

    /// Names are never reused.
    pub fn list_branches_named(&self, name: &str) -> Vec<&BranchRecord> {
        self.branches.values().filter(|branch| branch.name == name).collect()
    }

    pub fn get_oldest_restorable_time(&self) -> Timestamp {
        let database = self.database.as_ref().expect("the database exists");
        database.history_start.max(Timestamp::now() - Duration::from_secs(database.retention_seconds))
    }

    /// Returns where the branch's own log begins.
    pub fn get_start_lsn(&self, branch: BranchId) -> Lsn {
        self.branches[&branch].ancestry.first().map_or(wal::FIRST_LSN, |fork| fork.position.lsn)
    }

    /// Returns the end of the last commit that was acknowledged, or else the start of the branch's own log.
    pub fn get_acknowledged_lsn(&self, branch: BranchId) -> Lsn {
        let ends = self.acknowledgements.get(&branch).into_iter().flatten();
        ends.map(|end| end.lsn).fold(self.get_start_lsn(branch), Lsn::max)
    }

    /// Returns the records of the branch and its ancestors that end at or before `lsn`, oldest first.
    pub fn list_records(&self, branch: BranchId, lsn: Lsn) -> Vec<WalRecord> {
        let fork = self.branches[&branch].ancestry.first();
        let mut records = fork.map_or(Vec::new(), |fork| self.list_records(fork.branch, lsn.min(fork.position.lsn)));
        for epoch in self.epochs.get(&branch).into_iter().flat_map(BTreeMap::values) {
            let end_lsn = epoch.end.map_or(lsn, |end| end.get_lsn().min(lsn));
            let is_in_epoch =
                |record: &&WalRecord| epoch.start.get_lsn() < record.get_end_lsn() && record.get_end_lsn() <= end_lsn;
            records.extend(self.appends.get(&epoch.writer).into_iter().flatten().filter(is_in_epoch));
        }
        records
    }

    pub fn list_completions(&self, branch: BranchId, lsn: Lsn) -> Vec<LogPosition> {
        let get_completion = |record| if let WalRecord::Completion(end) = record { Some(end) } else { None };
        self.list_records(branch, lsn).into_iter().filter_map(get_completion).collect()
    }

    /// Returns the oldest LSN that retention promises, in the branch or an ancestor.
    pub fn find_oldest_retained_lsn(&self, branch: BranchId) -> Lsn {
        let completions = self.list_completions(branch, Lsn::MAX);
        let time = self.get_oldest_restorable_time();
        let expired_completions = completions.iter().filter(|end| end.commit_time <= time).map(|end| end.lsn);
        let expired_forks = self.branches[&branch].ancestry.iter().filter(|fork| fork.position.commit_time <= time);
        expired_completions.chain(expired_forks.map(|fork| fork.position.lsn)).fold(wal::FIRST_LSN, Lsn::max)
    }

    pub fn build_page(&self, branch: BranchId, lsn: Lsn, block: u32) -> Box<Page> {
        let mut page = Box::new([0; PAGE_SIZE]);
        for record in self.list_records(branch, lsn) {
            match record {
                WalRecord::Change(_, change) if change.block == block => change.apply_to(&mut page),
                _ => {}
            }
        }
        page
    }

    /// Checks that the logs hold every acknowledged commit, and returns their number.
    pub fn check_durability(&self) -> usize {
        for (&branch, ends) in &self.acknowledgements {
            let completions = self.list_completions(branch, Lsn::MAX);
            let lost_end = ends.iter().find(|end| !completions.contains(end));
            require!(lost_end.is_none(), "branch {branch} lost the acknowledged commit {lost_end:?}");
        }
        self.acknowledgements.values().map(Vec::len).sum()
    }
}
