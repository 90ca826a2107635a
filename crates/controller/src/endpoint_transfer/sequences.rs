//! Finds each sequence's high-water mark on the branches that `writes` has pointed to since the target forked.
//!
//! A branch's mark is the furthest of its head's position and of the positions that the sequence has lost, which the shim
//! logs. A step that fails leaves an error, and the other steps still run, so that a forced move carries over all it can.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use branchline_log::MAX_CLOCK_SKEW;
use branchline_metadata::records::{
    BranchRecord, DatabaseRecord, EndpointRecord, HorizonRecord, LogRecord, UnmatchedSequence,
};
use branchline_rpc::calls::endpoint_state::{
    AdvanceSequences, DatabaseSequences, ReadSequences, ReadWriteState, Sequence, SequenceReadMode, WriteState,
};
use branchline_rpc::calls::history::{HasUnfinishedPrepared, ListSequenceRewinds};
use branchline_types::{BranchId, Error, ErrorKind, Lsn, Result, ResultExt};

use super::dropped_databases::{add_dropped_databases, list_commits};
use super::reader::{BranchReader, call_server};
use super::sequence_positions::{SequenceKey, SourcePositions, TargetSequences};
use crate::api::Target;
use crate::controller::Controller;
use crate::preconditions::Preconditions;
use crate::{computes, first_shard, history, names, targets};

/// The source reads a page for each sequence, and opens a session in each database.
const HEDGE_DELAY: Duration = Duration::from_secs(2);
const UNLOGGED_TIMEOUT: Duration = Duration::from_secs(10);
/// In a forced move, a step that hangs must leave time for the others.
const FORCED_STEP_TIMEOUT: Duration = Duration::from_secs(4);

pub async fn read_write_state(source: &BranchReader<'_>) -> Result<WriteState> {
    source.read_head(HEDGE_DELAY, |branch| ReadWriteState { branch, is_temporary: branch != source.branch }).await
}

pub async fn read_target_sequences(controller: &Controller, branch: BranchId) -> Result<TargetSequences> {
    let databases =
        call_server(controller, branch, &ReadSequences { branch, mode: SequenceReadMode::SkipLocked }).await;
    databases.map(TargetSequences::new).add_context(|| "reading the new branch's sequences")
}

/// Returns the end of the history of `source` that an earlier release wrote, if that state is retained.
async fn find_upgrade_point(controller: &Controller, source: &BranchRecord) -> Result<Option<(BranchId, Lsn)>> {
    let ancestors = source.ancestry.iter().map(|fork| (fork.branch, fork.position.lsn));
    for (branch, end_lsn) in [(source.id, Lsn::MAX)].into_iter().chain(ancestors) {
        let log = controller.metadata.get_required::<LogRecord>(&branch).await?;
        let Some(lsn) = log.get_upgrade_lsn().map(|lsn| lsn.min(end_lsn)) else { continue };
        let horizon = controller.metadata.get_record::<HorizonRecord>(&branch).await?;
        let is_retained = lsn == end_lsn || horizon.is_none_or(|horizon| horizon.lsn <= lsn);
        return Ok(is_retained.then_some((branch, lsn)));
    }
    Ok(None)
}

/// Fails if a server of an earlier release has run a transaction of `source` that ends after `shared_end`. Such a server
/// could lose a position without any record, so no search of its history proves that a mark is complete.
async fn check_history_is_complete(
    controller: &Controller,
    source: &BranchRecord,
    (shared_log, shared_lsn): (BranchId, Lsn),
) -> Result<()> {
    let build_error = || {
        Err(Error::internal(format!(
            "the new branch lacks transactions that {} ran before the upgrade, and the earlier release did not log \
                every restart, drop and setval of a sequence; check the sequences that had one",
            source.name
        )))
    };
    let ancestors = source.ancestry.iter().map(|fork| (fork.branch, fork.position.lsn));
    for (branch, end_lsn) in [(source.id, Lsn::MAX)].into_iter().chain(ancestors) {
        let log = controller.metadata.get_required::<LogRecord>(&branch).await?;
        let start_lsn = if branch == shared_log { shared_lsn } else { log.start.lsn };
        if start_lsn < end_lsn.min(log.get_sequence_history_start()) {
            return build_error();
        }
        if branch == shared_log {
            break;
        }
    }
    let Some(prepared_at) = find_upgrade_point(controller, source).await? else { return Ok(()) };
    let request = HasUnfinishedPrepared { prepared_at, shared_end: (shared_log, shared_lsn) };
    if first_shard::call_first_shard(controller, source.id.get_database(), &request).await? {
        return build_error();
    }
    Ok(())
}

pub struct SequenceTransfer<'a> {
    controller: &'a Controller,
    database: &'a DatabaseRecord,
    target: BranchId,
    is_forced: bool,
    marks: SourcePositions<'a>,
    /// The target has a sequence that one of the sources so far has not had ever since their fork.
    has_unshared_sequence: bool,
    /// Whether the latest source that has a sequence has that very one, logged. Only then is a lower position a new cycle.
    is_identical: HashMap<SequenceKey, bool>,
    /// Why some sequence may issue a value again.
    pub first_error: Option<Error>,
}

impl<'a> SequenceTransfer<'a> {
    pub fn new(source: &BranchReader<'a>, target: BranchId, sequences: &'a TargetSequences, is_forced: bool) -> Self {
        let BranchReader { controller, database, .. } = *source;
        let marks = SourcePositions::new(sequences);
        Self {
            controller,
            database,
            target,
            is_forced,
            marks,
            has_unshared_sequence: false,
            is_identical: HashMap::new(),
            first_error: sequences.lock_error.clone(),
        }
    }

    fn record_error(&mut self, result: Result<()>) {
        if let Err(error) = result {
            tracing::warn!(%error, target = %self.target, "a sequence's position is unknown");
            self.first_error.get_or_insert(error);
        }
    }

    /// Adds a branch whose `head` was read before this call, newest branch first. An earlier pass has searched its commits
    /// up to `searched_lsn`. Returns its used sequences that have no counterpart.
    pub async fn add_source(
        &mut self,
        branch: BranchId,
        head: Vec<DatabaseSequences>,
        is_temporary: bool,
        searched_lsn: Option<Lsn>,
    ) -> Vec<UnmatchedSequence> {
        let mut positions = SourcePositions::new(self.marks.target);
        if self.marks.target.iterate_sequences().next().is_none() {
            return positions.list_unmatched_sequences(&head);
        }
        let source = BranchReader { controller: self.controller, database: self.database, branch };
        let history = self.add_history(&source, &head, searched_lsn, &mut positions);
        let history_result = match searched_lsn.filter(|_| self.is_forced) {
            Some(_) => tokio::time::timeout(FORCED_STEP_TIMEOUT, history).await.map_err(Error::unavailable).flatten(),
            None => history.await,
        };
        let head_result = self.add_head(branch, &head, is_temporary, &mut positions).await;
        self.record_error(history_result.add_context(|| "reading the history of the sequences"));
        self.record_error(head_result);
        self.record_error(positions.check_replacements(&head));
        let target = positions.target;
        if let Some(&key) = positions.positions.keys().find(|key| target.get_sequence(**key).is_locked) {
            let sequence = target.describe_sequence(key);
            self.record_error(Err(Error::internal(format!(
                "an open or prepared transaction on the new branch has locked {sequence}"
            ))));
        }
        let unmatched_sequences = positions.list_unmatched_sequences(&head);
        self.marks.add_earlier_source(positions);
        unmatched_sequences
    }

    async fn add_head(
        &mut self,
        branch: BranchId,
        head: &[DatabaseSequences],
        is_temporary: bool,
        positions: &mut SourcePositions<'_>,
    ) -> Result<()> {
        let target = positions.target;
        let matches: Vec<_> = positions.iterate_matches(head).collect();
        let source_keys = matches.iter().map(|(_, database, sequence)| (*database, sequence.oid));
        let shared_keys: HashSet<_> = source_keys.filter(|key| positions.is_shared_sequence(*key)).collect();
        self.has_unshared_sequence |= target.iterate_sequences().any(|(key, _)| !shared_keys.contains(&key));
        for (key, database, sequence) in &matches {
            let get_definition =
                |sequence: &Sequence| (sequence.min_value, sequence.max_value, sequence.increment, sequence.is_cyclic);
            let is_identical = *key == (*database, sequence.oid)
                && positions.is_shared_oid(sequence.oid)
                && !sequence.is_unlogged
                && get_definition(sequence) == get_definition(target.get_sequence(*key));
            self.is_identical.entry(*key).or_insert(is_identical);
            positions.add_position(*key, (sequence.last_value, sequence.is_called));
        }
        // A temporary branch starts with empty unlogged relations.
        if let Some((key, ..)) = matches.iter().find(|(_, _, sequence)| sequence.is_unlogged && is_temporary) {
            let timeout = if self.is_forced { FORCED_STEP_TIMEOUT } else { UNLOGGED_TIMEOUT };
            let request = ReadSequences { branch, mode: SequenceReadMode::UnloggedOnly };
            let state = computes::call_started_server(self.controller, branch, &request, timeout).await;
            let state =
                state.add_context(|| format!("reading {}, which is unlogged", target.describe_sequence(*key)))?;
            for (key, _, sequence) in positions.iterate_matches(&state).collect::<Vec<_>>() {
                positions.add_position(key, (sequence.last_value, sequence.is_called));
            }
        }
        let is_needed = |database: &&DatabaseSequences| {
            database.is_invalid && !positions.list_database_counterparts(database.oid, Some(&database.name)).is_empty()
        };
        match head.iter().find(is_needed) {
            Some(database) => {
                Err(Error::internal(format!("database {} has an unfinished DROP DATABASE", database.name)))
            }
            None => Ok(()),
        }
    }

    async fn add_history(
        &self,
        source: &BranchReader<'_>,
        head: &[DatabaseSequences],
        searched_lsn: Option<Lsn>,
        positions: &mut SourcePositions<'_>,
    ) -> Result<()> {
        let controller = self.controller;
        let (source_record, target_record) =
            tokio::try_join!(source.load_record(), names::get_live_branch(controller, self.target))?;
        let shared_end = history::find_shared_end(&source_record, Lsn::MAX, &target_record)?;
        let request = ListSequenceRewinds { branch: source.branch, shared_end };
        let rewinds = first_shard::call_first_shard(controller, self.database.id, &request).await?;
        positions.first_unshared_oid = Some(rewinds.first_unshared_oid);
        positions.former_names = rewinds.former_names;
        positions.add_rewinds(head, rewinds.positions);

        let mut drops = rewinds.dropped_databases;
        drops.retain(|(_, oid, _)| {
            !positions.list_database_counterparts(*oid, None).is_empty()
                && !head.iter().any(|database| database.oid == *oid)
        });
        if !drops.is_empty() {
            let mut forks = source_record.ancestry.iter().chain(&target_record.ancestry);
            let fork = forks.find(|fork| (fork.branch, fork.position.lsn) == shared_end);
            let fork_time = fork.map(|fork| fork.position.commit_time);
            let after_lsn = searched_lsn.unwrap_or(shared_end.1).max(shared_end.1);
            let commits =
                list_commits(source, &source_record, after_lsn, fork_time.map(|time| time - MAX_CLOCK_SKEW)).await?;
            let oldest_time = targets::get_oldest_restorable_time(self.database, controller.clock.get_time());
            let has_all_commits = searched_lsn.is_some() || fork_time.is_some_and(|time| time >= oldest_time);
            add_dropped_databases(source, &drops, &commits, has_all_commits, positions).await?;
        }
        match searched_lsn {
            Some(_) => Ok(()),
            None => check_history_is_complete(controller, &source_record, shared_end).await,
        }
    }

    /// Adds the branches that `endpoint` left before its current one.
    pub async fn add_earlier_sources(&mut self, endpoint: &EndpointRecord) -> Result<()> {
        let target = names::get_live_branch(self.controller, self.target).await?;
        let history = crate::writes_history::WritesHistory::load(self.controller, endpoint).await?;
        let branches = &endpoint.read_only_branches;
        let get_index = |branch| branches.iter().chain([&endpoint.branch]).position(|other| *other == branch);
        // The production branch from which the target descends, and the time of that fork.
        let ancestors = target.ancestry.iter().map(|fork| (fork.branch, Some(fork.position.commit_time)));
        let origin = [(target.id, None)]
            .into_iter()
            .chain(ancestors)
            .find_map(|(branch, time)| Some((get_index(branch)?, time)));
        for (index, &branch) in branches.iter().enumerate().rev().filter(|(_, branch)| **branch != target.id) {
            // The origin has received the positions of the branches before it, and may have corrected them since.
            let is_inherited = origin.is_some_and(|(origin_index, fork_time)| {
                let times = history.get_departure_time(branch).zip(fork_time);
                index < origin_index && times.is_none_or(|(departure_time, fork_time)| departure_time <= fork_time)
            });
            if !is_inherited && self.marks.target.iterate_sequences().next().is_some() {
                let result = self.add_earlier_source(branch).await;
                self.record_error(
                    result.add_context(|| format!("reading branch {branch}, to which the endpoint pointed earlier")),
                );
            }
        }
        Ok(())
    }

    async fn add_earlier_source(&mut self, branch: BranchId) -> Result<()> {
        match names::get_live_branch(self.controller, branch).await {
            Err(error) if error.kind != ErrorKind::NotFound => return Err(error),
            // Each later branch has received the positions of the sequences that it had when the endpoint moved to it.
            Err(_) if !self.has_unshared_sequence => return Ok(()),
            _ => {}
        }
        let head =
            read_write_state(&BranchReader { controller: self.controller, database: self.database, branch }).await?;
        self.add_source(branch, head.sequences, head.is_temporary, None).await;
        Ok(())
    }

    /// Tells whether it matters for some sequence that the target may have issued values itself.
    fn has_ambiguous_cycle(&self) -> bool {
        let target = self.marks.target;
        self.marks.positions.iter().any(|(&key, &position)| {
            target.build_advance(key, position, true).is_some() != target.build_advance(key, position, false).is_some()
        })
    }

    /// Returns the target's sequences where its history parts from that of `source`, if a `CYCLE` sequence needs them.
    pub async fn read_initial_sequences(&mut self, source: BranchId) -> Option<TargetSequences> {
        if !self.has_ambiguous_cycle() {
            return None;
        }
        let reader = BranchReader { controller: self.controller, database: self.database, branch: self.target };
        let read_state = async {
            let (_, lsn) = reader.find_shared_end(source).await?;
            reader.read_target(Target::Lsn(lsn), |branch| ReadWriteState { branch, is_temporary: true }).await
        };
        match read_state.await.add_context(|| "deciding whether a CYCLE sequence has cycled") {
            Ok(state) => Some(TargetSequences::new(state.sequences)),
            Err(error) => {
                self.record_error(Err(error));
                None
            }
        }
    }

    /// `follows_cycle` tells whether the target has issued no value of a sequence since the sources got its position.
    pub async fn advance_target(
        &self,
        follows_cycle: impl Fn(SequenceKey) -> bool,
        preconditions: &Preconditions,
    ) -> Result<()> {
        let mut databases = BTreeMap::<_, Vec<_>>::new();
        for (&key, &position) in &self.marks.positions {
            let follows_cycle = self.is_identical.get(&key) == Some(&true) && follows_cycle(key);
            if let Some(advance) = self.marks.target.build_advance(key, position, follows_cycle) {
                databases.entry(key.0).or_default().push(advance);
            }
        }
        // A sequence that is far enough can still have old values in a session's cache.
        if self.marks.positions.is_empty() {
            return Ok(());
        }
        let request = preconditions.wrap_call(AdvanceSequences { branch: self.target, databases });
        call_server(self.controller, self.target, &request).await
    }
}
