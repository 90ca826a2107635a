//! Clients that create branches and read them.

use std::sync::atomic::Ordering;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::Clients;
use super::command_line::{classify_result, get_text};
use super::connection::Connection;
use crate::history::{
    BranchRequest, ClientError, Event, MAIN_BRANCH, Micros, Outcome, RouteChange, Target, format_lsn, format_time,
    parse_lsn,
};

/// Each has a running server.
const MAX_KEPT_BRANCH_COUNT: usize = 2;
const REPEATED_TARGET_COUNT: usize = 4;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BranchCommand {
    Create,
    RestoreWithRoute,
}

impl Clients {
    /// Returns the branches that it kept. They outlive the retention of their fork points.
    pub async fn run_branch_client(&self, mut random: StdRng) -> Vec<String> {
        let mut kept_branches: Vec<String> = Vec::new();
        while self.sleep_randomly(&mut random, 0..400).await {
            let mut target = self.choose_target(&mut random);
            let mut parent = MAIN_BRANCH;
            if let Some(branch) = kept_branches.choose(&mut random).filter(|_| random.random_ratio(1, 4)) {
                self.record_snapshot(branch).await;
                parent = branch;
                if matches!(target, Target::BeforeCommit(_) | Target::LsnOfUpdate(_)) {
                    target = Target::Head;
                }
            }
            let Some(name) = self.create_branch(BranchCommand::Create, parent, &target).await else { continue };
            self.record_snapshot(&name).await;
            if !matches!(target, Target::Time(_)) || !random.random_ratio(1, 4) {
                self.delete_branch(&name).await;
                continue;
            }
            self.record_marker(&name).await;
            kept_branches.push(name);
            // The first is kept to the end. Deleting another one often deletes the parent of a kept branch.
            if kept_branches.len() > MAX_KEPT_BRANCH_COUNT {
                self.delete_branch(&kept_branches.remove(1)).await;
            }
        }
        kept_branches
    }

    /// Requests the current time at a steady rate, so that requests meet the commits that a fault has left in flight.
    pub async fn run_recent_time_client(&self, mut random: StdRng) {
        while self.sleep_randomly(&mut random, 0..1000).await {
            self.record_target_twice(&Target::Time(self.recorder.get_time() + random.random_range(0..20_000))).await;
        }
    }

    /// A second branch, after later commits, shows whether the first answer was final.
    pub async fn record_target_twice(&self, target: &Target) {
        for _ in 0..2 {
            let Some(name) = self.create_branch(BranchCommand::Create, MAIN_BRANCH, target).await else { return };
            self.record_snapshot(&name).await;
            self.delete_branch(&name).await;
            self.receive_new_commit().await;
        }
    }

    pub fn choose_target(&self, random: &mut StdRng) -> Target {
        let now = self.recorder.get_time();
        let last_commit = self.recent_commits.borrow().get_last().cloned();
        let mut target_times = self.target_times.lock();
        let recent_times = &target_times[target_times.len().saturating_sub(REPEATED_TARGET_COUNT)..];
        let time: Micros = match (random.random_range(0..14), last_commit, recent_times.choose(random)) {
            (0, ..) => return Target::Head,
            (1, Some(commit), _) => return Target::BeforeCommit(commit),
            (2, Some(commit), _) => random.random_range(commit.interval.start..=commit.interval.end),
            (3 | 4, _, Some(&time)) => time,
            (5, _, Some(&time)) => time + random.random_range(-2_000..2_000),
            (6 | 7, ..) => now - self.retention_micros + random.random_range(-500_000..1_500_000),
            (8, ..) => now + random.random_range(0..3_000_000),
            (9, ..) => now,
            (10 | 11, Some(commit), _) => return Target::LsnOfUpdate(commit),
            _ => now - random.random_range(0..self.retention_micros),
        };
        let time = time.max(self.setup_time.load(Ordering::Relaxed));
        target_times.push(time);
        Target::Time(time)
    }

    /// Repeats the request until it succeeds or is refused, and returns the name of the new branch.
    pub async fn create_branch(&self, command: BranchCommand, parent: &str, target: &Target) -> Option<String> {
        let attempt = || self.request_branch(command, parent, target);
        self.retry_until_success("branch request", attempt).await.flatten()
    }

    async fn request_branch(
        &self,
        command: BranchCommand,
        parent: &str,
        target: &Target,
    ) -> Result<Option<String>, ClientError> {
        let name = self.generate_branch_name();
        let qualified_name = self.qualify_branch(&name);
        let qualified_parent = self.qualify_branch(parent);
        let mut arguments = match command {
            BranchCommand::Create => vec!["branch", "create", &qualified_name, "--from", parent],
            BranchCommand::RestoreWithRoute => vec!["restore", &qualified_parent, "--name", &name, "--route", "reads"],
        };
        let target_flag = match target {
            Target::Head => None,
            Target::Time(time) => Some(format!("--at={}", format_time(*time))),
            Target::BeforeCommit(commit) => Some(format!("--before-xid={}", commit.xid)),
            Target::LsnOfUpdate(commit) => Some(format!("--at-lsn={}", format_lsn(commit.update_lsn))),
            Target::LsnOfCommit { lsn, .. } => Some(format!("--at-lsn={}", format_lsn(*lsn))),
        };
        arguments.extend(target_flag.as_deref());
        let (interval, result) = self.recorder.measure_interval(self.command_line.run_json(&arguments)).await;
        let outcome = classify_result(&result);
        let fork_lsn = result.as_ref().ok().and_then(|branch| parse_lsn(get_text(&branch["parent_lsn"])));
        let request = BranchRequest {
            name: name.clone(),
            parent: parent.to_owned(),
            target: target.clone(),
            fork_lsn,
            interval,
            outcome,
        };
        self.recorder.record_event(Event::BranchRequest(request));
        if command == BranchCommand::RestoreWithRoute {
            self.recorder.record_event(Event::RouteChange(RouteChange { branch: name.clone(), interval, outcome }));
        }
        match result {
            Err(error) if outcome == Outcome::Refused => {
                self.recorder.record_failure(&format!("request of {name}"), error);
                Ok(None)
            }
            result => result.map(|_| Some(name)),
        }
    }

    pub fn generate_branch_name(&self) -> String {
        format!("b{}", self.next_id.fetch_add(1, Ordering::Relaxed))
    }

    pub async fn connect_to_branch(&self, branch: &str) -> Result<Connection, ClientError> {
        self.connect_to_qualified_branch(&self.qualify_branch(branch)).await
    }

    pub async fn connect_to_qualified_branch(&self, qualified_name: &str) -> Result<Connection, ClientError> {
        Connection::connect_to_uri(&self.command_line.fetch_uri(&[qualified_name]).await?, &self.gateway_tls).await
    }

    pub async fn record_snapshot(&self, branch: &str) {
        let attempt =
            || async { self.connect_to_branch(branch).await?.read_snapshot(branch, || self.recorder.get_time()).await };
        if let Some(snapshot) = self.retry_until_success(&format!("snapshot of {branch}"), attempt).await {
            self.recorder.record_event(Event::Snapshot(snapshot));
        }
    }

    async fn record_marker(&self, branch: &str) {
        let attempt = || async { self.connect_to_branch(branch).await?.insert_marker(branch).await };
        if self.retry_until_success(&format!("write on {branch}"), attempt).await.is_some() {
            self.recorder.record_event(Event::Marker { branch: branch.to_owned(), time: self.recorder.get_time() });
        }
    }

    pub async fn delete_branch(&self, branch: &str) {
        self.delete_qualified_branch(&self.qualify_branch(branch)).await
    }

    pub async fn delete_qualified_branch(&self, qualified_name: &str) {
        if let Err(error) = self.command_line.run_json(&["branch", "delete", qualified_name]).await {
            self.recorder.record_failure("branch delete", error);
        }
    }
}
