//! Tells a replaced server whether its catalogs are still current.
//!
//! A server starts with a random catalog version, or inherits its predecessor's in a swap, and increments it before each
//! commit that changes the catalogs. The primary grants a lease for its current version, and no such commit happens until
//! that lease ends. Times are from [`read_boot_time`].

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

use crate::lease::read_boot_time;

/// The longest delay of a change.
pub(super) const GRANTED_NANOSECONDS: u64 = 100_000_000;
/// It leaves a margin for the two clocks' rates.
const HELD_NANOSECONDS: u64 = GRANTED_NANOSECONDS / 10 * 9;

/// What a server needs in order to grant leases.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CatalogState {
    pub version: u64,
    /// A prepared transaction may change the catalogs when it commits.
    pub may_have_prepared_change: bool,
    pub remaining_lease_time: Duration,
}

#[derive(FromBytes)]
pub struct GrantedCatalogLease {
    version: AtomicU64,
    expiry: AtomicU64,
    may_have_prepared_change: AtomicU8,
}

impl GrantedCatalogLease {
    /// Call it before the server's first commit.
    pub fn set_state(&self, state: CatalogState) {
        self.version.store(state.version, SeqCst);
        self.expiry.store(read_boot_time() + state.remaining_lease_time.as_nanos() as u64, SeqCst);
        self.may_have_prepared_change.store(state.may_have_prepared_change.into(), SeqCst);
    }

    /// Once the server has handed over its log, the result covers all its commits and leases.
    pub fn get_state(&self) -> CatalogState {
        CatalogState {
            version: self.version.load(SeqCst),
            may_have_prepared_change: self.may_have_prepared_change.load(SeqCst) != 0,
            remaining_lease_time: Duration::from_nanos(self.expiry.load(SeqCst).saturating_sub(read_boot_time())),
        }
    }

    /// Returns false if `version` is outdated.
    pub(super) fn grant_lease(&self, version: u64) -> bool {
        if self.version.load(SeqCst) == version {
            self.expiry.fetch_max(read_boot_time() + GRANTED_NANOSECONDS, SeqCst);
        }
        // A concurrent change is either in this result, or reads the new expiry.
        self.version.load(SeqCst) == version
    }

    /// Returns how long the commit of the change must wait.
    pub fn record_change(&self) -> Duration {
        self.version.fetch_add(1, SeqCst);
        self.get_state().remaining_lease_time
    }

    pub fn record_prepared_change(&self) {
        self.may_have_prepared_change.store(1, SeqCst);
    }
}

#[derive(FromBytes)]
pub struct HeldCatalogLease {
    is_outdated: AtomicU8,
    is_requested: AtomicU8,
    expiry: AtomicU64,
}

impl HeldCatalogLease {
    /// Returns a function that tells whether the catalogs were current at some time since this call, or `None` until a
    /// renewal shows that.
    pub fn begin_check(&self) -> impl Fn() -> Option<bool> {
        let start_time = read_boot_time();
        move || {
            if self.is_outdated.load(SeqCst) != 0 {
                return Some(false);
            }
            let expiry = self.expiry.load(SeqCst);
            if expiry < start_time + HELD_NANOSECONDS / 2 {
                self.is_requested.store(1, SeqCst);
            }
            (start_time < expiry).then_some(true)
        }
    }

    /// If a check has asked for a renewal, awaits `request_lease`, which tells whether the primary has granted one.
    pub async fn renew_if_requested<E>(&self, request_lease: impl Future<Output = Result<bool, E>>) -> Result<(), E> {
        if self.is_requested.swap(0, SeqCst) != 0 {
            let request_time = read_boot_time();
            match request_lease.await? {
                true => self.expiry.store(request_time + HELD_NANOSECONDS, SeqCst),
                false => self.is_outdated.store(1, SeqCst),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn change_waits_for_a_lease_that_the_predecessor_has_granted() {
        let [predecessor, successor] = [(); 2].map(|()| GrantedCatalogLease::new_zeroed());
        let request_time = read_boot_time();
        assert!(predecessor.grant_lease(0));
        successor.set_state(predecessor.get_state());
        for lease in [predecessor, successor] {
            let delay = lease.record_change();
            assert!(read_boot_time() + delay.as_nanos() as u64 >= request_time + HELD_NANOSECONDS);
            assert!(!lease.grant_lease(0));
        }
    }

    #[test]
    fn refused_request_delays_no_change() {
        let lease = GrantedCatalogLease::new_zeroed();
        assert_eq!(lease.record_change(), Duration::ZERO);
        assert!(!lease.grant_lease(0));
        assert_eq!(lease.record_change(), Duration::ZERO);
    }
}
