//! Decides which transactions may start while a swap drains a branch, and finds those that it still waits for.

use std::pin::pin;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use branchline_rpc::calls::gateway::{HoldConnections, HoldLimits, SwapReport};
use branchline_types::Result;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Gateway;
use crate::activity::OpenWork;
use crate::pacing::Pacer;
use crate::registry::SessionHandle;

/// Every call of a drain lists its blockers, and a saturated server has hundreds.
const MAX_LISTED_BLOCKERS: usize = 5;
/// A session can stop being a blocker by its age alone, which causes no notification.
const AGE_CHECK_INTERVAL: Duration = Duration::from_millis(2);

struct Admission {
    switch_time: Instant,
    min_held_duration: Duration,
    /// The held transactions, with their predicted durations.
    waiters: Vec<(Duration, Waker)>,
}

impl Admission {
    fn get_max_duration(&self, now: Instant) -> Duration {
        self.min_held_duration.max(self.switch_time - now)
    }
}

/// It is shared by a branch's sessions, so that a change of its limits wakes only those that it admits.
pub struct Hold {
    admission: Mutex<Admission>,
    pub pacer: Mutex<Pacer>,
    pub must_roll_back: bool,
}

impl Hold {
    /// Otherwise `waker` is woken when the transaction may start.
    pub fn admit_transaction(&self, predicted_duration: Duration, now: Instant, waker: &Waker) -> bool {
        let mut admission = self.admission.lock();
        let is_admitted = predicted_duration < admission.get_max_duration(now);
        if !is_admitted {
            admission.waiters.push((predicted_duration, waker.clone()));
        }
        is_admitted
    }

    pub fn is_holding_all(&self) -> bool {
        self.admission.lock().get_max_duration(Instant::now()).is_zero()
    }

    fn update_limits(&self, limits: &HoldLimits, now: Instant) {
        self.pacer.lock().set_paced(limits.is_paced, now);
        let mut admission = self.admission.lock();
        admission.switch_time = now + limits.switch_delay;
        admission.min_held_duration = limits.min_held_duration;
        let max_duration = admission.get_max_duration(now);
        admission.waiters.extract_if(.., |(duration, _)| *duration < max_duration).for_each(|(_, waker)| waker.wake());
    }
}

impl Gateway {
    /// Returns the generation of the swap state that has the hold.
    fn update_hold(self: &Arc<Self>, call: &HoldConnections, now: Instant) -> u64 {
        let expiry = self.schedule_expiry(call.branch, call.expires_after);
        self.update_swap(call.branch, |state| {
            let must_roll_back = call.limits.must_roll_back;
            let current = state.hold.take().map(|(hold, _)| hold).filter(|hold| hold.must_roll_back == must_roll_back);
            let is_new = current.is_none();
            let hold = current.unwrap_or_else(|| {
                let admission = Admission { switch_time: now, min_held_duration: Duration::ZERO, waiters: Vec::new() };
                Arc::new(Hold { admission: Mutex::new(admission), pacer: Mutex::new(Pacer::new(now)), must_roll_back })
            });
            hold.update_limits(&call.limits, now);
            state.hold = Some((hold, expiry));
            if let Some(replacement) = &mut state.replacement {
                replacement.expiry = replacement.expiry.max(expiry);
            }
            is_new
        })
    }

    pub(crate) async fn hold_connections(self: Arc<Self>, call: HoldConnections) -> Result<SwapReport> {
        let start_time = Instant::now();
        let deadline = start_time + call.timeout.min(call.expires_after);
        let switch_time = start_time + call.limits.switch_delay;
        let generation = self.update_hold(&call, start_time);
        let find_open_work = |handle: &SessionHandle| {
            let progress = handle.progress.lock();
            // A reader can still be on the server of an earlier swap.
            let is_replaced = progress.target.as_ref().is_some_and(|target| self.is_replaced(target));
            if handle.is_replication || !progress.is_on_branch(call.branch) || is_replaced {
                return None;
            }
            // A session that has not seen the hold can still start a transaction.
            let unconfirmed = OpenWork::Blocker { age: Duration::ZERO, predicted_duration: Duration::ZERO };
            let unconfirmed = (progress.completed_generation < generation).then_some(unconfirmed);
            drop(progress);
            let work = handle.activity.lock().find_open_work(!call.limits.must_roll_back, Instant::now());
            work.filter(|work| matches!(work, OpenWork::Blocker { .. })).or(unconfirmed).or(work)
        };

        let will_hold_all = call.limits.min_held_duration.is_zero() && switch_time <= deadline;
        let wake_time = if will_hold_all { switch_time } else { deadline };
        if wake_time > start_time {
            sleep_until(wake_time).await;
        }
        // From here on no transaction starts if `will_hold_all`, so a session that is not a blocker never becomes one.
        let mut sessions = if will_hold_all { self.list_branch_sessions(call.branch) } else { Vec::new() };
        loop {
            let changed = pin!(self.registry.progress_changed.notified());
            while sessions.pop_if(|handle| !matches!(find_open_work(handle), Some(OpenWork::Blocker { .. }))).is_some()
            {
            }
            if sessions.is_empty() || Instant::now() >= deadline {
                break;
            }
            drop(timeout_at(deadline.min(Instant::now() + AGE_CHECK_INTERVAL), changed).await);
        }

        let mut blockers = Vec::new();
        let mut report = SwapReport::default();
        for handle in self.list_branch_sessions(call.branch) {
            let work = find_open_work(&handle);
            let needs_lock_transfer = matches!(work, Some(OpenWork::Reader(reader)) if reader.needs_lock_transfer);
            handle.activity.lock().is_lock_transfer_awaited = needs_lock_transfer;
            report.lock_transfer_count += usize::from(needs_lock_transfer);
            match work {
                Some(OpenWork::Reader(reader)) if reader.needs_old_server => {
                    report.reader_pids.push(handle.progress.lock().cancel_target.get_pid())
                }
                None | Some(OpenWork::Reader(_)) => {}
                Some(OpenWork::Blocker { age, predicted_duration }) => {
                    report.add_blocker(age, predicted_duration);
                    // A session that has only not seen the hold yet has no age. It is counted, but it delays nothing
                    // while transactions are still admitted, so it is not named.
                    if will_hold_all || !age.is_zero() {
                        blockers.push((age, handle.clone()));
                    }
                }
            }
            handle.add_to_report(&mut report);
        }
        if let Some((hold, _)) = self.swaps.get_state(call.branch).hold {
            report.transaction_rate = hold.pacer.lock().compute_rate(Instant::now());
        }
        report.is_admitting = !will_hold_all;
        blockers.sort_unstable_by_key(|(age, _)| std::cmp::Reverse(*age));
        blockers.truncate(if call.limits.must_roll_back { usize::MAX } else { MAX_LISTED_BLOCKERS });
        for (age, handle) in blockers {
            report.blockers.push(handle.build_report(format!("its transaction has been open for {age:.1?}")));
        }
        Ok(report)
    }
}
