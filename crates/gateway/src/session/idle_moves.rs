//! Spreads the moves of idle connections over the time after a switch.
//!
//! Each move wakes a backend. Thousands at once would delay the requests that the pause has held.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{Departure, Session};
use crate::directory::Target;

/// At this rate, one gateway's moves take about half a core of the new server.
const MOVE_INTERVAL: Duration = Duration::from_micros(400);
/// The old server ends its idle connections soon after this.
const MAX_MOVE_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct IdleMoveSchedule {
    last_move_time: Mutex<Option<Instant>>,
}

impl IdleMoveSchedule {
    fn reserve_time(&self, now: Instant) -> Instant {
        let mut last_move_time = self.last_move_time.lock();
        let move_time = last_move_time.map_or(now, |time| now.max(time + MOVE_INTERVAL));
        if move_time > now + MAX_MOVE_DELAY {
            return now + MAX_MOVE_DELAY.mul_f64(rand::random());
        }
        *last_move_time.insert(move_time)
    }
}

impl Session<'_> {
    /// Returns when it is the session's turn to move to `target`, or at once when anything depends on that move. Returns false
    /// if the client has left.
    pub(super) async fn wait_for_idle_move(&mut self, departure: &Departure, target: &Target) -> bool {
        let (gateway, handle) = (self.gateway, self.handle);
        let can_wait = target.branch == departure.target.branch
            && departure.backend.is_some()
            && departure.state.blocking_reason.is_none()
            && self.spare.as_ref().is_some_and(|spare| spare.is_prepared_for(target))
            && !departure.state.is_listening()
            && !self.relay.tracker.is_in_transaction()
            && !handle.activity.lock().is_lock_transfer_awaited;
        if !can_wait {
            return true;
        }
        let is_urgent = || {
            let swap = gateway.swaps.get_state(target.branch);
            swap.next_route.is_some()
                || swap.replacement.is_some_and(|replacement| replacement.server != target.server)
                || gateway.must_evict(handle)
                || !gateway.directory.find_target(&handle.route).is_ok_and(|found| found.as_ref() == Some(target))
        };
        tokio::select! {
            () = sleep_until(gateway.idle_moves.reserve_time(Instant::now())) => true,
            () = handle.signal.wait_until(is_urgent) => true,
            received = self.relay.client.receive_bytes() => received.is_ok(),
        }
    }
}
