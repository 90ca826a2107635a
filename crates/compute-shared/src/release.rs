//! The two ends of a swap: a primary that releases its log, and a standby that leaves recovery.
//!
//! A released server can finish its running reads. It is then a private fork of the branch at the released LSN: it
//! fetches no later page version, keeps the pages that it writes on local disk, and discards its WAL.

mod catalog_lease;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use branchline_types::{Error, Result};
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

pub use self::catalog_lease::CatalogState;
use self::catalog_lease::{GRANTED_NANOSECONDS, GrantedCatalogLease, HeldCatalogLease};
use crate::duties::Duties;
use crate::lock_transfer::LockTransfers;
use crate::sync::Notifier;
use crate::{Routing, SharedServer, WriteFence};

const RELEASED: u32 = 1;
const DETACHED: u32 = 2;

#[derive(FromBytes)]
pub(crate) struct ReleaseState {
    /// Zero, `RELEASED` or `DETACHED`. It never decreases.
    phase: AtomicU32,
    lock_transfers: LockTransfers,
    has_left_recovery: AtomicU32,
    recovery_end: Notifier,
    promotion_waiter_count: AtomicU32,
    has_notified: AtomicU32,
    granted_catalog_lease: GrantedCatalogLease,
    held_catalog_lease: HeldCatalogLease,
}

/// What the controllers have told a primary about its branch's endpoints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RouteState {
    min_versions: BTreeMap<String, u64>,
    write_fence: (u64, WriteFence),
    duties: Duties,
}

impl Routing {
    pub fn get_route_state(&self) -> RouteState {
        RouteState {
            min_versions: self.min_versions.clone(),
            write_fence: self.write_fence,
            duties: self.duties.clone(),
        }
    }
}

impl SharedServer {
    /// Stops commits, and the output of every process that can write, for good. The result has every route change that
    /// this server has confirmed, and later ones fail.
    ///
    /// Output can depend on WAL that is only in PostgreSQL's buffers, such as a sequence's record. A flush that follows
    /// this call therefore covers everything that any client has seen, and every page that was evicted.
    pub fn begin_release(&self) -> Result<RouteState> {
        self.get_header().release.phase.fetch_max(RELEASED, SeqCst);
        Ok(self.get_routing()?.get_route_state())
    }

    pub fn is_released(&self) -> bool {
        self.get_header().release.phase.load(SeqCst) >= RELEASED
    }

    pub(crate) fn check_not_released(&self) -> Result<()> {
        if self.is_released() { Err(Error::unavailable("the server has been replaced")) } else { Ok(()) }
    }

    /// Makes WAL flushes return without effect, so that readers can evict dirty pages. Returns false if a commit is waiting,
    /// which would become visible.
    pub fn detach_from_log(&self) -> bool {
        assert!(self.is_released(), "a server that acknowledges commits needs its log");
        if self.has_pending_commits() {
            return false;
        }
        self.get_header().release.phase.store(DETACHED, SeqCst);
        self.wake_wal_waiters();
        true
    }

    pub(crate) fn is_detached(&self) -> bool {
        self.get_header().release.phase.load(SeqCst) == DETACHED
    }

    pub fn get_lock_transfers(&self) -> &LockTransfers {
        &self.get_header().release.lock_transfers
    }

    /// Returns false if `catalog_version` is outdated. Fails unless this server is the only writer for the lease's duration.
    pub fn grant_catalog_lease(&self, catalog_version: u64) -> Result<bool> {
        let is_granted = self.get_granted_catalog_lease().grant_lease(catalog_version);
        // In this order, a concurrent handover either includes the lease or fails the call.
        let has_lease = self.has_lease_for(GRANTED_NANOSECONDS);
        has_lease.then_some(is_granted).ok_or_else(|| Error::unavailable("the server has no writer lease"))
    }

    /// It is for this server's predecessors.
    pub fn get_granted_catalog_lease(&self) -> &GrantedCatalogLease {
        &self.get_header().release.granted_catalog_lease
    }

    /// It is from the branch's primary.
    pub fn get_held_catalog_lease(&self) -> &HeldCatalogLease {
        &self.get_header().release.held_catalog_lease
    }

    /// Call it on a standby, before `begin_writing`.
    pub fn inherit_route_state(&self, state: RouteState) -> Result<()> {
        assert!(!self.is_primary(), "a primary's routes can be newer than its predecessor's");
        self.update_routing(|routing| {
            routing.min_versions = state.min_versions;
            routing.write_fence = state.write_fence;
            routing.duties = state.duties;
        })
    }

    pub fn announce_end_of_recovery(&self) {
        let state = &self.get_header().release;
        state.has_left_recovery.store(1, SeqCst);
        state.recovery_end.notify_all();
    }

    /// Returns the number of earlier calls.
    pub fn register_promotion_waiter(&self) -> u32 {
        self.get_header().release.promotion_waiter_count.fetch_add(1, SeqCst)
    }

    pub fn has_promotion_waiters(&self) -> bool {
        self.get_header().release.promotion_waiter_count.load(SeqCst) > 0
    }

    pub fn record_notification(&self) {
        self.get_header().release.has_notified.store(1, SeqCst);
    }

    /// Tells whether a transaction with a notification has committed on this server.
    pub fn has_notified(&self) -> bool {
        self.get_header().release.has_notified.load(SeqCst) != 0
    }

    /// Returns once a promoted standby accepts writes.
    pub fn wait_for_end_of_recovery(&self, is_cancelled: impl Fn() -> bool) -> Result<()> {
        let header = self.get_header();
        let has_left_recovery = || header.release.has_left_recovery.load(SeqCst) != 0;
        header.release.recovery_end.wait_until(&header.closed, || has_left_recovery() || is_cancelled())?;
        if has_left_recovery() { Ok(()) } else { Err(Error::unavailable("the server was not promoted")) }
    }
}
