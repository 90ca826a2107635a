//! Tells a replaced server which parts of its catalogs are still current.
//!
//! The successor answers a request with the parts that it has changed, and commits no change of another part until the
//! lease ends. A set of parts is a bit mask, whose bits the shim defines. Times are from [`read_boot_time`].

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU64};
use std::time::Duration;

use zerocopy::FromBytes;

use crate::lease::read_boot_time;

/// The longest delay of the first change of a part.
const GRANTED_NANOSECONDS: u64 = 100_000_000;
/// It leaves a margin for the two clocks' rates.
const HELD_NANOSECONDS: u64 = GRANTED_NANOSECONDS / 10 * 9;

#[derive(FromBytes)]
pub struct GrantedCatalogLease {
    changed_parts: AtomicU8,
    /// One for each part.
    expiries: [AtomicU64; u8::BITS as usize],
}

impl GrantedCatalogLease {
    fn iterate_expiries(&self, parts: u8) -> impl Iterator<Item = &AtomicU64> {
        self.expiries.iter().enumerate().filter(move |(index, _)| parts & (1 << index) != 0).map(|(_, expiry)| expiry)
    }

    /// Returns the changed parts, which the lease does not cover.
    pub fn grant_lease(&self) -> u8 {
        let new_expiry = read_boot_time() + GRANTED_NANOSECONDS;
        for expiry in self.iterate_expiries(!self.changed_parts.load(SeqCst)) {
            expiry.fetch_max(new_expiry, SeqCst);
        }
        // A concurrent change is either in this result, or reads the new expiry.
        self.changed_parts.load(SeqCst)
    }

    /// Returns how long the commit that changes `parts` must wait.
    pub fn record_change(&self, parts: u8) -> Duration {
        self.changed_parts.fetch_or(parts, SeqCst);
        let expiry = self.iterate_expiries(parts).map(|expiry| expiry.load(SeqCst)).max().unwrap_or_default();
        Duration::from_nanos(expiry.saturating_sub(read_boot_time()))
    }
}

#[derive(FromBytes)]
pub struct HeldCatalogLease {
    changed_parts: AtomicU8,
    is_requested: AtomicU8,
    expiry: AtomicU64,
}

impl HeldCatalogLease {
    /// Returns a function that tells whether `parts` were current at some time since this call, or `None` until a
    /// renewal shows that.
    pub fn begin_check(&self, parts: u8) -> impl Fn() -> Option<bool> {
        let start_time = read_boot_time();
        move || {
            let expiry = self.expiry.load(SeqCst);
            if self.changed_parts.load(SeqCst) & parts != 0 {
                return Some(false);
            }
            if expiry < start_time + HELD_NANOSECONDS / 2 {
                self.is_requested.store(1, SeqCst);
            }
            (start_time < expiry).then_some(true)
        }
    }

    /// If a check has asked for a renewal, awaits `request_lease`, which returns the result of `grant_lease`.
    pub async fn renew_if_requested<E>(&self, request_lease: impl Future<Output = Result<u8, E>>) -> Result<(), E> {
        if self.is_requested.swap(0, SeqCst) != 0 {
            let request_time = read_boot_time();
            self.changed_parts.fetch_or(request_lease.await?, SeqCst);
            self.expiry.store(request_time + HELD_NANOSECONDS, SeqCst);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn change_waits_until_the_lease_of_its_part_has_ended() {
        let lease = GrantedCatalogLease::new_zeroed();
        assert_eq!(lease.record_change(0b01), Duration::ZERO);
        let request_time = read_boot_time();
        assert_eq!(lease.grant_lease(), 0b01);
        assert_eq!(lease.record_change(0b01), Duration::ZERO);
        let delay = lease.record_change(0b10);
        assert!(read_boot_time() + delay.as_nanos() as u64 >= request_time + HELD_NANOSECONDS);
        assert_eq!(lease.grant_lease(), 0b11);
    }
}
