//! Lists the transactions of a run, from what ingest has stored about each batch.

use std::collections::HashMap;

use branchline_rpc::calls::history::{BatchRun, NotableCommit};

use super::runs::{MAX_BATCH_INTERVAL, build_run, extend_run, is_continuation};
use super::*;

/// A run is identified by the LSN of its first commit. A transaction with DDL is alone in its run.
#[derive(Serialize, Deserialize)]
pub struct RunMembership {
    pub run: Lsn,
    /// The later runs that this batch has made part of `run`.
    pub joined_runs: Vec<Lsn>,
    pub is_notable_alone: bool,
}

/// Collects the rest of one batch's run from the later batches, which it must receive in log order.
pub struct MemberCollector {
    run: Lsn,
    /// The sum of the members that no other run had first.
    total: BatchRun,
    /// The first batch is not the start of a run's entry. Its client's next notable transactions then count too, in any run.
    includes_notable_commits: bool,
    /// The batches' sequence numbers, by run.
    batch_numbers: HashMap<Lsn, Vec<u64>>,
}

impl MemberCollector {
    pub fn new(number: u64, commit: NotableCommit, membership: Option<RunMembership>, has_run_entry: bool) -> Self {
        let run = membership.map_or(commit.lsn, |membership| membership.run);
        let batch_numbers = [(run, vec![number])].into();
        Self { run, total: build_run(commit, false), includes_notable_commits: !has_run_entry, batch_numbers }
    }

    /// Returns the time after which no commit continues the run.
    pub fn get_end_time(&self) -> Timestamp {
        self.total.last_commit_time + MAX_BATCH_INTERVAL
    }

    pub fn add_batch(&mut self, number: u64, commit: NotableCommit, membership: Option<RunMembership>) {
        let may_continue =
            membership.as_ref().is_none_or(|membership| membership.is_notable_alone && self.includes_notable_commits);
        let mut run = commit.lsn;
        if let Some(membership) = membership {
            run = membership.run;
            for joined_run in membership.joined_runs {
                let numbers = self.batch_numbers.remove(&joined_run).unwrap_or_default();
                self.batch_numbers.entry(run).or_default().extend(numbers);
                if joined_run == self.run {
                    self.run = run;
                }
            }
        }
        if run == self.run || (may_continue && is_continuation(&self.total, &commit)) {
            run = self.run;
            extend_run(&mut self.total, build_run(commit, false));
        }
        self.batch_numbers.entry(run).or_default().push(number);
    }

    /// Returns the members' sequence numbers in no order.
    pub fn get_members(&self) -> &[u64] {
        &self.batch_numbers[&self.run]
    }
}
