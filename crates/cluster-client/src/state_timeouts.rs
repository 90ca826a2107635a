//! The time that page servers get for a branch's start state.
//!
//! A page server that hangs must fail a start soon, but a large state must not fail every start. So the timeout doubles
//! whenever it expires.

use std::collections::HashMap;
use std::time::Duration;

use branchline_page_protocol::READ_TIMEOUT;
use branchline_types::BranchId;
use parking_lot::Mutex;

const MAX_TIMEOUT: Duration = Duration::from_secs(3600);

/// It has an entry only for a branch whose state was slow.
#[derive(Default)]
pub struct StateTimeouts(Mutex<HashMap<BranchId, Duration>>);

impl StateTimeouts {
    pub fn get_timeout(&self, branch: BranchId) -> Duration {
        self.0.lock().get(&branch).copied().unwrap_or(READ_TIMEOUT)
    }

    pub fn record_fetch(&self, branch: BranchId, duration: Duration, has_succeeded: bool) {
        // A socket's timeout can expire up to one tick of the kernel early.
        if !has_succeeded && duration >= self.get_timeout(branch).mul_f64(0.9) {
            self.0.lock().insert(branch, MAX_TIMEOUT.min(duration * 2));
        } else if has_succeeded && duration < READ_TIMEOUT / 2 {
            self.0.lock().remove(&branch);
        }
    }
}

#[test]
fn timeout_grows_until_a_slow_state_arrives() {
    let (timeouts, branch) = (StateTimeouts::default(), BranchId::new(branchline_types::DatabaseId(1), 1));
    let count_attempts = |needed_time: Duration| {
        (1..10).find(|_| {
            let timeout = timeouts.get_timeout(branch);
            timeouts.record_fetch(branch, needed_time.min(timeout), needed_time < timeout);
            needed_time < timeout
        })
    };
    assert_eq!([100, 100, 1, 20].map(Duration::from_secs).map(count_attempts), [4, 1, 1, 2].map(Some));
}
