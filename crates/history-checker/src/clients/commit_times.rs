//! A client that branches at the commit times which `history --xid` reports, and one microsecond before them.

use std::collections::VecDeque;

use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::Clients;
use super::branches::BranchCommand;
use super::command_line::get_text;
use crate::history::{ClientError, Commit, Event, MAIN_BRANCH, Micros, Target};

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
            let samples: Vec<(Commit, Micros)> = samples.into_iter().flatten().collect();
            let Some((commit, time)) = samples.choose(&mut random).cloned() else { continue };
            for target in [Target::Time(time), Target::Time(time - 1), Target::BeforeCommit(commit)] {
                let Some(name) = self.create_branch(BranchCommand::Create, MAIN_BRANCH, &target).await else { break };
                self.record_snapshot(&name).await;
                self.delete_branch(&name).await;
            }
        }
    }

    async fn record_commit_time(&self, commit: Commit) -> Option<(Commit, Micros)> {
        let result = self.fetch_commit_time(commit.xid).await;
        let time = result.map_err(|error| self.recorder.record_failure("history", error)).ok()?;
        self.recorder.record_event(Event::CommitTime { commit: commit.clone(), time });
        Some((commit, time))
    }

    async fn fetch_commit_time(&self, xid: i64) -> Result<Micros, ClientError> {
        let history = self.command_line.run_json(&["history", &self.database, &format!("--xid={xid}")]).await?;
        let time: Result<jiff::Timestamp, _> = get_text(&history["transactions"][0]["commit_time"]).parse();
        time.map(|time| time.as_microsecond())
            .map_err(|_| ClientError::new("output", format!("XID {xid} is not listed")))
    }
}
