//! Waits for a route's server on behalf of a client, with one deadline for all attempts.

use std::time::Duration;

use branchline_types::Error;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Gateway;
use crate::directory::{SessionRoute, Target};
use crate::protocol::{SqlError, SqlResult, sqlstate};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(2);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(250);
const QUEUE_POLL_INTERVAL: Duration = Duration::from_millis(250);

pub struct Attempts<'a> {
    gateway: &'a Gateway,
    route: &'a SessionRoute,
    deadline: Instant,
    retry_delay: Duration,
    last_error: Option<SqlError>,
}

impl Gateway {
    pub(crate) fn start_attempts<'a>(&'a self, route: &'a SessionRoute) -> Attempts<'a> {
        let deadline = Instant::now() + self.get_server_timeout();
        route.set_waiting(true);
        Attempts { gateway: self, route, deadline, retry_delay: MIN_RETRY_DELAY, last_error: None }
    }

    /// Like `run_while_current`. `attempt` must give the session a backend on `target`, or fail.
    pub(crate) async fn run_attempt<T>(
        &self,
        route: &SessionRoute,
        target: &Target,
        attempt: impl Future<Output = SqlResult<T>>,
    ) -> SqlResult<T> {
        let record_outcome = async {
            let result = tokio::select! {
                biased;
                result = attempt => result,
                () = route.wait_for_replica_timeout(), if target.is_replica => {
                    Err(Error::unavailable("the replica does not answer").into())
                }
            };
            match &result {
                Ok(_) => self.directory.record_arrival(route, target),
                Err(error) if is_replica_failure(target, error) => self.directory.record_replica_failure(route, target),
                Err(_) => {}
            }
            result
        };
        self.run_while_current(route, target, record_outcome).await
    }

    /// Runs `attempt` for as long as `target` is the route's, because its server may be hung.
    async fn run_while_current<T>(
        &self,
        route: &SessionRoute,
        target: &Target,
        attempt: impl Future<Output = SqlResult<T>>,
    ) -> SqlResult<T> {
        let reason = tokio::select! {
            biased;
            result = attempt => return result,
            () = self.directory.wait_for_other_target(route, Some(target)) => "the route changed",
            () = sleep(self.get_server_timeout()) => "the server does not answer",
        };
        Err(Error::unavailable(reason).into())
    }

    /// Renews `deadline` while the route's server is in an agent's start queue, because that queue always advances.
    async fn wait_for_deadline(&self, route: &SessionRoute, deadline: &mut Instant) {
        loop {
            let now = Instant::now();
            if self.directory.is_start_queued(route) {
                *deadline = now + self.get_server_timeout();
            }
            if *deadline <= now {
                return;
            }
            sleep_until((now + QUEUE_POLL_INTERVAL).min(*deadline)).await;
        }
    }

    pub(crate) fn get_server_timeout(&self) -> Duration {
        Duration::from_secs(self.config.server_timeout_seconds.into())
    }
}

/// Tells whether another of the endpoint's servers may accept the login.
pub fn is_replica_failure(target: &Target, error: &SqlError) -> bool {
    target.is_replica && (error.is_transient() || error.has_code(sqlstate::TOO_MANY_CONNECTIONS))
}

impl Drop for Attempts<'_> {
    fn drop(&mut self) {
        self.route.set_waiting(false);
    }
}

impl Attempts<'_> {
    pub fn record_failure(&mut self, error: SqlError) {
        self.last_error = Some(error);
    }

    /// Returns the target to try next. If the branch has no server, it starts one.
    pub async fn wait_for_target(&mut self) -> SqlResult<Target> {
        let gateway = self.gateway;
        let route = self.route;
        let mut deadline = self.deadline;
        tokio::select! {
            biased;
            result = self.find_next_target() => {
                self.deadline = deadline;
                return result;
            }
            () = gateway.wait_for_deadline(route, &mut deadline) => {}
        }
        let cause = self.last_error.as_ref().map_or("no controller answered".to_owned(), SqlError::to_string);
        let message = format!("no server was available within {:?}: {cause}", self.gateway.get_server_timeout());
        Err(SqlError::create_fatal(sqlstate::CANNOT_CONNECT_NOW, message))
    }

    async fn find_next_target(&mut self) -> SqlResult<Target> {
        let directory = &self.gateway.directory;
        let mut target = directory.find_target(self.route)?;
        loop {
            if self.last_error.is_some() {
                let delay = sleep(self.retry_delay);
                self.retry_delay = MAX_RETRY_DELAY.min(self.retry_delay * 2);
                tokio::select! {
                    () = delay => {}
                    () = directory.wait_for_other_target(self.route, target.as_ref()) => {}
                }
                target = directory.find_target(self.route)?;
            }
            if let Some(target) = target {
                return Ok(target);
            }
            // The watch can show the server before the controller answers.
            tokio::select! {
                requested = directory.request_server(self.route) => match requested {
                    // The failure of an earlier start says more.
                    Ok(()) if self.last_error.is_some() => {}
                    Ok(()) => self.record_failure(Error::unavailable(self.route.describe_wait()).into()),
                    Err(error) if error.is_retryable() => self.record_failure(error.into()),
                    Err(error) => return Err(error.into()),
                },
                () = directory.wait_for_other_target(self.route, None) => target = directory.find_target(self.route)?,
            }
        }
    }
}
