//! Clients that run restores, route changes, swaps and cleanup.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{Instant, timeout_at};

use super::Clients;
use super::branches::BranchCommand;
use super::command_line::classify_result;
use crate::history::{ClientError, Event, MAIN_BRANCH, RouteChange, Target};

/// Most long readers begin a transaction within this time.
const READER_MOVE_DURATION: Duration = Duration::from_millis(1500);

impl Clients {
    /// Moves the endpoint `reads` between restored branches and `main`.
    pub async fn run_restore_client(&self, mut random: StdRng) {
        let mut previous_branch: Option<String> = None;
        while self.sleep_randomly(&mut random, 0..1500).await {
            let route_guard = self.reads_route_lock.lock().await;
            let routed_branch = if previous_branch.is_some() && random.random_bool(0.5) {
                self.retry_until_success("endpoint set", || self.route_reads_to_main()).await;
                None
            } else {
                let target = self.choose_target(&mut random);
                if matches!(target, Target::Head) {
                    continue;
                }
                let Some(name) = self.create_branch(BranchCommand::RestoreWithRoute, MAIN_BRANCH, &target).await else {
                    continue;
                };
                Some(name)
            };
            drop(route_guard);
            if let Some(name) = &routed_branch {
                self.record_snapshot(name).await;
            }
            if let Some(branch) = std::mem::replace(&mut previous_branch, routed_branch) {
                // The deletion stops the previous server, which would hide a connection that still uses it.
                self.sleep_randomly(&mut random, 200..600).await;
                self.delete_branch(&branch).await;
            }
        }
    }

    /// Points `reads` to `main` until the result is dropped, so that the long readers span a swap.
    pub async fn move_readers_to_main(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let route_guard = self.reads_route_lock.lock().await;
        self.retry_until_success("endpoint set", || self.route_reads_to_main()).await;
        tokio::time::sleep(READER_MOVE_DURATION).await;
        route_guard
    }

    async fn route_reads_to_main(&self) -> Result<(), ClientError> {
        let arguments = ["endpoint", "set", &self.database, "reads", "--branch", MAIN_BRANCH];
        self.change_route(&arguments, MAIN_BRANCH, Event::RouteChange).await
    }

    /// Runs the command with `arguments`, which points an endpoint to `branch`.
    pub async fn change_route(
        &self,
        arguments: &[&str],
        branch: &str,
        build_event: fn(RouteChange) -> Event,
    ) -> Result<(), ClientError> {
        let (interval, result) = self.recorder.measure_interval(self.command_line.run_json(arguments)).await;
        let change = RouteChange { branch: branch.to_owned(), interval, outcome: classify_result(&result) };
        self.recorder.record_event(build_event(change));
        result.map(drop)
    }

    /// Must not be cancelled: an abandoned route change would take effect without a record in the history.
    pub async fn run_swap_client(&self, duration: Duration, max_interval: Duration, mut random: StdRng) {
        let deadline = Instant::now() + duration;
        let max_millis = max_interval.as_millis().max(1) as u64;
        while timeout_at(deadline, self.sleep_randomly(&mut random, 0..max_millis)).await == Ok(true)
            && Instant::now() < deadline
        {
            let _route_guard = if random.random_bool(0.5) { Some(self.move_readers_to_main().await) } else { None };
            self.attempt_swap(&[]).await;
        }
    }

    /// A fault may make the swap fail, so a failure is only recorded.
    pub async fn attempt_swap(&self, flags: &[&str]) {
        if let Err(error) = self.swap_server(flags).await {
            self.recorder.record_failure("swap", error);
        }
    }

    pub async fn swap_server(&self, flags: &[&str]) -> Result<(), ClientError> {
        self.swap_with_timeout(Duration::from_secs(20), flags).await
    }

    pub async fn swap_with_timeout(&self, timeout: Duration, flags: &[&str]) -> Result<(), ClientError> {
        let timeout_flag = format!("--timeout={}ms", timeout.as_millis());
        let arguments = [&["swap", &self.database, &timeout_flag], flags].concat();
        let (interval, result) = self.recorder.measure_interval(self.command_line.run_json(&arguments)).await;
        result.map(|_| self.recorder.record_event(Event::Swap { interval }))
    }

    pub async fn run_cleanup_client(&self, mut random: StdRng) {
        while self.sleep_randomly(&mut random, 1000..6000).await {
            if let Some(Err(error)) = self.stop.run_until_cancelled(self.run_cleanup()).await {
                self.recorder.record_failure("gc", error);
            }
        }
    }

    pub async fn run_cleanup(&self) -> Result<(), ClientError> {
        self.command_line.run_json(&["gc", &self.database]).await.map(drop)
    }
}
