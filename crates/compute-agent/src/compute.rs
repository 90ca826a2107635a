//! The state of one assignment that its supervisor shares with the handlers of control calls.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use branchline_rpc::calls::agent::{PrimaryState, ProbePrimary, PromoteStandby, StandbyStatus};
use branchline_types::{BranchId, ComputeId, Error, Lsn, Result};
use tokio::sync::{Mutex, mpsc, oneshot, watch};

use crate::hung_processes::run_unless_hung;
use crate::primary::Primary;
use crate::replica_horizon::ReplicaHorizons;
use crate::role::{Assignment, Role, RoleEvent};
use crate::standby::ReplicaProbe;

/// The supervisor owns the standby, and serves these in turn.
pub enum StandbyRequest {
    GetStatus(Lsn, oneshot::Sender<Result<StandbyStatus>>),
    Promote(Box<PromoteStandby>, oneshot::Sender<Result<()>>),
}

/// Dropping it without `confirm_promotion` restarts the server.
pub struct Release<'a>(&'a Compute);

impl Release<'_> {
    pub fn confirm_promotion(self) {
        self.0.apply_event(RoleEvent::PromotionConfirmed);
    }
}

impl Drop for Release<'_> {
    fn drop(&mut self) {
        self.0.apply_event(RoleEvent::SwitchFailed);
    }
}

pub struct Compute {
    pub branch: BranchId,
    pub id: ComputeId,
    role: watch::Sender<Role>,
    /// Set while the server accepts clients.
    primary: watch::Sender<Option<Arc<Primary>>>,
    standby_requests: mpsc::Sender<StandbyRequest>,
    /// Held during an attempt to switch to a replacement.
    pub switch_lock: Mutex<()>,
    /// The replacement of the last forced attempt. Unforced attempts for it yield `switch_lock`.
    pub forced_replacement: parking_lot::Mutex<Option<ComputeId>>,
    pub replica_horizons: ReplicaHorizons,
    pub replica_probe: ReplicaProbe,
    /// Its clean stop has reached the shutdown checkpoint.
    pub has_ended_sessions: AtomicBool,
    has_stopped: watch::Sender<bool>,
}

impl Compute {
    /// The receiver is for the supervisor.
    pub fn new(branch: BranchId, id: ComputeId, assignment: Assignment) -> (Self, mpsc::Receiver<StandbyRequest>) {
        let (standby_requests, receiver) = mpsc::channel(1);
        let role = watch::Sender::new(Role::Standby.apply_event(RoleEvent::Assigned(assignment)));
        let compute = Self {
            branch,
            id,
            role,
            primary: watch::Sender::new(None),
            standby_requests,
            switch_lock: Mutex::new(()),
            forced_replacement: Default::default(),
            replica_horizons: Default::default(),
            replica_probe: Default::default(),
            has_ended_sessions: AtomicBool::new(false),
            has_stopped: watch::Sender::new(false),
        };
        (compute, receiver)
    }

    /// Returns the new role.
    pub fn apply_event(&self, event: RoleEvent) -> Role {
        let mut new_role = Role::Stopped;
        self.role.send_if_modified(|role| {
            new_role = role.apply_event(event);
            std::mem::replace(role, new_role) != new_role
        });
        new_role
    }

    pub fn set_assignment(&self, assignment: Assignment) {
        self.apply_event(RoleEvent::Assigned(assignment));
    }

    pub fn get_role(&self) -> Role {
        *self.role.borrow()
    }

    pub async fn wait_for_role(&self, is_expected: impl Fn(Role) -> bool) -> Role {
        *self.role.subscribe().wait_for(|role| is_expected(*role)).await.expect("self is the sender")
    }

    pub fn set_primary(&self, primary: Option<Arc<Primary>>) {
        self.primary.send_replace(primary);
    }

    pub fn get_primary(&self) -> Result<Arc<Primary>> {
        self.primary.borrow().clone().ok_or_else(|| Error::unavailable("the server is not running"))
    }

    pub async fn probe_state(&self) -> PrimaryState {
        let Ok(primary) = self.get_primary() else {
            return match self.get_role() {
                Role::Releasing { .. } | Role::Unrecorded => PrimaryState::Switching,
                // The server is released just before the role changes.
                Role::Primary if self.switch_lock.try_lock().is_err() => PrimaryState::Switching,
                Role::Primary | Role::Standby => PrimaryState::Starting,
                Role::Replaced { .. } | Role::Stopped | Role::Superseded => PrimaryState::Unresponsive,
            };
        };
        let probe = primary.server.admin.probe_postmaster();
        match run_unless_hung(primary.server.postmaster.get_pid(), ProbePrimary::POSTMASTER_TIMEOUT, probe).await {
            Some(Ok(())) => PrimaryState::Serving,
            _ => PrimaryState::Unresponsive,
        }
    }

    pub async fn wait_for_primary(&self) -> Arc<Primary> {
        let mut primary = self.primary.subscribe();
        let primary = primary.wait_for(Option::is_some).await.expect("self is the sender");
        primary.clone().expect("the predicate held")
    }

    pub async fn wait_for_end_of(&self, primary: &Arc<Primary>) {
        let has_ended = |current: &Option<_>| current.as_ref().is_none_or(|current| !Arc::ptr_eq(current, primary));
        self.primary.subscribe().wait_for(has_ended).await.expect("self is the sender");
    }

    pub fn mark_stopped(&self) {
        self.has_stopped.send_replace(true);
    }

    /// Returns once the compute has released the log, or has failed to.
    pub async fn wait_until_stopped(&self) {
        self.has_stopped.subscribe().wait_for(|has_stopped| *has_stopped).await.expect("self is the sender");
    }

    pub async fn call_standby<T>(
        &self,
        build_request: impl FnOnce(oneshot::Sender<Result<T>>) -> StandbyRequest,
    ) -> Result<T> {
        let (reply, result) = oneshot::channel();
        self.standby_requests.send(build_request(reply)).await.ok();
        result.await.map_err(|_| Error::fenced(format!("compute {} is not a standby", self.id)))?
    }

    /// Stops offering the primary to calls, and keeps its backends open for the outcome of the switch. Its shared memory
    /// must already be released.
    pub fn begin_release(&self, successor: ComputeId) -> Result<Release<'_>> {
        match self.apply_event(RoleEvent::ReleaseStarted { successor }) {
            Role::Releasing { .. } => Ok(Release(self)),
            role => Err(Error::fenced(format!("compute {} has the role {role:?}", self.id))),
        }
    }
}
