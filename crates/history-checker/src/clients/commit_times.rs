//! A client that branches at the time and LSN of a commit as `history --xid` reports them, and just before both.

use std::collections::VecDeque;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::Clients;
use super::branches::BranchCommand;
use super::command_line::get_text;
use crate::history::{ClientError, Commit, Event, MAIN_BRANCH, Micros, Target, parse_lsn};

/// The number of consecutive commits whose times are fetched. They include those in flight at the chosen one.
const SAMPLE_COMMIT_COUNT: usize = 16;

/// The last acknowledged commits, oldest first.
#[derive(Clone, Default)]
pub(crate) struct RecentCommits(VecDeque<Commit>);

impl RecentCommits {
    pub fn add_commit(&mut self, commit: Commit) {
        if self.0.len() == SAMPLE_COMMIT_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(commit);
    }

    pub fn get_last(&self) -> Option<&Commit> {
        self.0.back()
    }
}

impl Clients {
    pub async fn run_commit_time_client(&self, mut random: StdRng) {
        while self.sleep_randomly(&mut random, 0..2000).await {
            let commits = self.recent_commits.borrow().clone();
            let samples = join_all(commits.0.into_iter().map(|commit| self.record_commit_time(commit))).await;
            let samples: Vec<(Commit, Micros, u64)> = samples.into_iter().flatten().collect();
            let Some((commit, time, lsn)) = samples.choose(&mut random).cloned() else { continue };
            let build_lsn_target = |lsn, is_included| Target::LsnOfCommit { commit: commit.clone(), lsn, is_included };
            let lsn_targets = [build_lsn_target(lsn, true), build_lsn_target(lsn - 1, false)];
            let other_targets = [Target::Time(time), Target::Time(time - 1), Target::BeforeCommit(commit)];
            for target in other_targets.into_iter().chain(lsn_targets) {
                let Some(name) = self.create_branch(BranchCommand::Create, MAIN_BRANCH, &target).await else { break };
                self.record_snapshot(&name).await;
                self.delete_branch(&name).await;
            }
        }
    }

    async fn record_commit_time(&self, commit: Commit) -> Option<(Commit, Micros, u64)> {
        let result = self.fetch_commit_position(commit.xid).await;
        let (time, lsn) = result.map_err(|error| self.recorder.record_failure("history", error)).ok()?;
        self.recorder.record_event(Event::CommitTime { commit: commit.clone(), time });
        Some((commit, time, lsn))
    }

    async fn fetch_commit_position(&self, xid: i64) -> Result<(Micros, u64), ClientError> {
        let history = self.command_line.run_json(&["history", &self.database, &format!("--xid={xid}")]).await?;
        let entry = &history["transactions"][0];
        let time = get_text(&entry["commit_time"]).parse().ok().map(jiff::Timestamp::as_microsecond);
        time.zip(parse_lsn(get_text(&entry["lsn"])))
            .ok_or(ClientError::new("output", format!("XID {xid} is not listed")))
    }
}
