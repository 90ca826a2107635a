//! Records what a swap costs the clients: the waits of their requests, and the transactions that it rolls back.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use branchline_rpc::calls::gateway::{ClientImpact, GetClientImpact};
use branchline_types::{ComputeId, Result};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Gateway;
use crate::registry::SessionHandle;

/// The end of a wait is on the forwarding path, and sends no notification.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub type SharedImpact = Arc<Mutex<ClientImpact>>;

/// By replacement. An entry outlasts its swap's state, which ends at the switch.
#[derive(Default)]
pub struct ImpactTable(Mutex<HashMap<ComputeId, Weak<Mutex<ClientImpact>>>>);

impl ImpactTable {
    /// Returns the entry of `replacement`, and keeps it at least until `expiry`.
    pub fn open_entry(&self, replacement: ComputeId, expiry: Instant) -> SharedImpact {
        let mut entries = self.0.lock();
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
    pub(crate) async fn get_client_impact(self: Arc<Self>, call: GetClientImpact) -> Result<ClientImpact> {
        let deadline = Instant::now() + GetClientImpact::TIMEOUT;
        let impact = self.impacts.open_entry(call.replacement, deadline);
        let find_open_wait = |handle: Arc<SessionHandle>| {
            let recorder = &handle.activity.lock().impact;
            Some(recorder.wait_start_time.filter(|_| recorder.is_attached_to(&impact))?.elapsed())
        };
        let list_sessions = || self.registry.list_sessions(call.branch.get_database());
        while let Some(longest_wait) = list_sessions().into_iter().filter_map(find_open_wait).max() {
            if Instant::now() >= deadline {
                impact.lock().add_impact(ClientImpact { longest_wait, ..Default::default() });
                break;
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(impact.lock().clone())
    }
}
