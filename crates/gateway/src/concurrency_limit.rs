//! Limits the number of open transactions, so that a server's lock queues move into the gateway. It performs no I/O.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::oneshot;

/// A transaction whose predicted duration is this many times below the open ones' mean does not wait in their queues.
const EXEMPT_DURATION_RATIO: u32 = 4;

#[derive(Default)]
pub struct ConcurrencyLimit {
    /// The number of limited transactions that were open when the limit began. `None` while there is no limit.
    initial_count: Option<usize>,
    min_limited_duration: Duration,
    /// The limit minus the number of open limited transactions.
    available_count: isize,
    waiters: VecDeque<oneshot::Sender<()>>,
}

impl ConcurrencyLimit {
    /// `predicted_durations` are those of the open transactions. `open_fraction` is that of `HoldLimits`.
    pub fn update_limit(&mut self, open_fraction: Option<f64>, predicted_durations: &[Duration]) {
        let Some(open_fraction) = open_fraction else {
            *self = Self::default();
            return;
        };
        if !predicted_durations.is_empty() {
            let mean_duration = predicted_durations.iter().sum::<Duration>() / predicted_durations.len() as u32;
            self.min_limited_duration = mean_duration / EXEMPT_DURATION_RATIO;
        }
        let open_count = predicted_durations.iter().filter(|duration| **duration >= self.min_limited_duration).count();
        self.initial_count = self.initial_count.or((open_count > 0).then_some(open_count));
        let max_count = (self.initial_count.unwrap_or_default() as f64 * open_fraction).ceil();
        self.available_count = max_count as isize - open_count as isize;
        self.admit_waiters();
    }

    pub fn is_limited(&self, predicted_duration: Duration) -> bool {
        self.initial_count.is_some() && predicted_duration >= self.min_limited_duration
    }

    /// The result is ready, with any value, when the transaction may start.
    pub fn request_permit(&mut self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.push_back(sender);
        self.admit_waiters();
        receiver
    }

    pub fn release_permit(&mut self) {
        self.available_count += 1;
        self.admit_waiters();
    }

    fn admit_waiters(&mut self) {
        while self.available_count > 0
            && let Some(waiter) = self.waiters.pop_front()
        {
            self.available_count -= isize::from(waiter.send(()).is_ok());
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn transactions_start_in_order_once_the_open_ones_are_below_the_limit() {
        let duration = Duration::from_millis(100);
        let mut limit = ConcurrencyLimit::default();
        assert!(!limit.is_limited(duration));
        limit.update_limit(Some(0.5), &[duration; 4]);
        assert!(limit.is_limited(duration) && !limit.is_limited(duration / 10));
        let mut permits = [limit.request_permit(), limit.request_permit()];
        for expected in [Err(TryRecvError::Empty), Err(TryRecvError::Empty), Ok(())] {
            limit.release_permit();
            assert_eq!(permits.each_mut().map(oneshot::Receiver::try_recv), [expected, Err(TryRecvError::Empty)]);
        }
        limit.update_limit(None, &[duration; 2]);
        assert_eq!(permits[1].try_recv(), Err(TryRecvError::Closed));
    }
}
