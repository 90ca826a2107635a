//! Records what a swap costs the clients: the waits of their requests, the transactions that it rolls back and the connections that it ends.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_rpc::calls::gateway::{ClientImpact, GetClientImpact};
use branchline_types::{ComputeId, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Gateway;
use crate::directory::Route;
use crate::registry::SessionHandle;

/// The end of a wait is on the forwarding path, and sends no notification.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub type SharedImpact = Arc<Mutex<ClientImpact>>;

#[derive(Default)]
pub struct ImpactTable {
    /// By replacement. An entry outlasts its swap's state, which ends at the switch.
    entries: Mutex<HashMap<ComputeId, Weak<Mutex<ClientImpact>>>>,
    /// The steps of logins that wait for a server. Their connections have no session yet.
    login_steps: Mutex<HashMap<u64, (Route, Instant)>>,
}

/// When it is dropped, its lifetime counts in the swap that has made the route's current server.
pub struct LoginWait<'a> {
    gateway: &'a Gateway,
    id: u64,
}

impl Drop for LoginWait<'_> {
    fn drop(&mut self) {
        let ImpactTable { entries, login_steps } = &self.gateway.impacts;
        let (route, start_time) = login_steps.lock()[&self.id].clone();
        if let Some(compute) = self.gateway.find_compute(&route)
            && let Some(impact) = entries.lock().get(&compute).and_then(Weak::upgrade)
        {
            impact.lock().add_impact(ClientImpact { longest_wait: start_time.elapsed(), ..Default::default() });
        }
        login_steps.lock().remove(&self.id);
    }
}

impl ImpactTable {
    /// Returns the entry of `replacement`, and keeps it at least until `expiry`.
    pub fn open_entry(&self, replacement: ComputeId, expiry: Instant) -> SharedImpact {
        let mut entries = self.entries.lock();
        entries.retain(|_, impact| impact.strong_count() > 0);
        let impact = entries.get(&replacement).and_then(Weak::upgrade).unwrap_or_default();
        entries.insert(replacement, Arc::downgrade(&impact));
        let retained = impact.clone();
        tokio::spawn(async move {
            sleep_until(expiry).await;
            drop(retained);
        });
        impact
    }
}

/// One session's part in the impact of its latest swap.
#[derive(Default)]
pub struct ImpactRecorder {
    impact: Option<SharedImpact>,
    wait_start_time: Option<Instant>,
    has_recorded_rollback: bool,
}

impl ImpactRecorder {
    pub fn attach_to(&mut self, impact: &SharedImpact) {
        self.has_recorded_rollback &= self.is_attached_to(impact);
        self.impact = Some(impact.clone());
    }

    fn is_attached_to(&self, impact: &SharedImpact) -> bool {
        self.impact.as_ref().is_some_and(|own| Arc::ptr_eq(own, impact))
    }

    /// The client has sent a request that no backend can run yet.
    pub fn begin_wait(&mut self) {
        self.wait_start_time.get_or_insert_with(Instant::now);
    }

    #[inline]
    pub fn end_wait(&mut self) {
        if let (Some(start_time), Some(impact)) = (self.wait_start_time.take(), &self.impact) {
            impact.lock().add_impact(ClientImpact { longest_wait: start_time.elapsed(), ..Default::default() });
        }
    }
}

impl Drop for ImpactRecorder {
    fn drop(&mut self) {
        self.end_wait();
    }
}

impl SessionHandle {
    /// The swap has listed the connection already if its preparation was refused.
    pub fn record_refusal(&self, reason: String) {
        if self.progress.lock().login_refusal.is_none() {
            let report = self.build_report(reason);
            if let Some(impact) = &self.activity.lock().impact.impact {
                impact.lock().refused.push(report);
            }
        }
    }

    /// Tells whether the connection is between transactions, and `replacement` has yet to accept its state.
    fn is_moving_to(&self, replacement: ComputeId) -> bool {
        let can_move = !self.is_replication && !self.activity.lock().is_in_transaction();
        let progress = self.progress.lock();
        progress.is_restoration_unconfirmed
            || progress.target.as_ref().is_none_or(|target| can_move && target.server.compute != replacement)
    }

    pub fn record_forced_rollback(&self) {
        let report = self.build_report("its transaction was still open at the timeout".to_owned());
        let recorder = &mut self.activity.lock().impact;
        if let (false, Some(impact)) = (std::mem::replace(&mut recorder.has_recorded_rollback, true), &recorder.impact)
        {
            impact.lock().rolled_back.push(report);
        }
    }
}

impl Gateway {
    fn find_compute(&self, route: &Route) -> Option<ComputeId> {
        Some(self.directory.find_primary_target(route).ok()??.server.compute)
    }

    pub(crate) fn begin_login_wait(&self, route: &Route) -> LoginWait<'_> {
        let id = rand::random();
        self.impacts.login_steps.lock().insert(id, (route.clone(), Instant::now()));
        LoginWait { gateway: self, id }
    }

    pub(crate) async fn get_client_impact(self: Arc<Self>, call: GetClientImpact) -> Result<ClientImpact> {
        let call_time = Instant::now();
        let deadline = call_time + GetClientImpact::TIMEOUT;
        let impact = self.impacts.open_entry(call.replacement, deadline);
        let find_open_wait = |handle: Arc<SessionHandle>| {
            let activity = handle.activity.lock();
            let start_time = activity.impact.is_attached_to(&impact).then_some(activity.impact.wait_start_time)?;
            drop(activity);
            start_time.map(|time| time.elapsed()).or(handle.is_moving_to(call.replacement).then_some(Duration::ZERO))
        };
        let find_longest_open_wait = || {
            let mut steps: Vec<_> = self.impacts.login_steps.lock().values().cloned().collect();
            steps.retain(|(route, time)| *time < call_time && self.find_compute(route) == Some(call.replacement));
            let sessions = self.registry.list_sessions(call.branch.get_database());
            sessions.into_iter().filter_map(find_open_wait).chain(steps.iter().map(|(_, time)| time.elapsed())).max()
        };
        while let Some(longest_wait) = find_longest_open_wait() {
            if Instant::now() >= deadline {
                impact.lock().add_impact(ClientImpact { longest_wait, ..Default::default() });
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(impact.lock().clone())
    }
}
