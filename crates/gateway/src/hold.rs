//! Decides which transactions may start while a swap drains a branch, and finds those that it still waits for.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Waker};
use std::time::Duration;

use branchline_rpc::calls::gateway::{HoldConnections, HoldLimits, SwapReport};
use branchline_types::Result;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Gateway;
use crate::activity::{Activity, Continuation, OpenWork};
use crate::concurrency_limit::ConcurrencyLimit;
use crate::overruns::Overruns;
use crate::registry::SessionHandle;

/// Every call of a drain lists its blockers, and a saturated server has hundreds.
pub const MAX_LISTED_BLOCKERS: usize = 5;
/// A session can stop being a blocker by its age alone, which causes no notification.
const AGE_CHECK_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy)]
struct Prediction {
    duration: Duration,
    is_suspect: bool,
}

#[derive(Clone, Copy)]
struct DurationLimit {
    switch_time: Instant,
    min_held_duration: Duration,
}

impl DurationLimit {
    fn admits_unit(&self, prediction: Prediction, now: Instant) -> bool {
        prediction.duration < self.switch_time - now
            || (prediction.duration < self.min_held_duration && !prediction.is_suspect)
    }
}

struct Admission {
    duration_limit: DurationLimit,
    /// The units that `duration_limit` holds.
    waiters: Vec<(Prediction, Waker)>,
    is_switch_distant: bool,
    overruns: Overruns,
    concurrency_limit: ConcurrencyLimit,
}

struct Blocker {
    handle: Arc<SessionHandle>,
    age: Duration,
    predicted_duration: Duration,
}

/// It is shared by a branch's sessions, so that a change of its limits wakes only those that it admits.
pub struct Hold {
    /// A session's activity is locked first.
    admission: Mutex<Admission>,
    completed_count: AtomicU64,
    pub must_roll_back: bool,
}

impl Hold {
    fn new(must_roll_back: bool, now: Instant) -> Self {
        let admission = Admission {
            duration_limit: DurationLimit { switch_time: now, min_held_duration: Duration::ZERO },
            waiters: Vec::new(),
            is_switch_distant: false,
            overruns: Overruns::default(),
            concurrency_limit: ConcurrencyLimit::default(),
        };
        Self { admission: Mutex::new(admission), completed_count: AtomicU64::new(0), must_roll_back }
    }

    /// Otherwise `context` is woken when the unit may start. `permit` keeps its position in the queue between calls.
    pub fn admit_unit(
        &self,
        activity: &mut Activity,
        signature: u32,
        permit: &mut Option<oneshot::Receiver<()>>,
        context: &mut Context<'_>,
    ) -> bool {
        let duration = activity.predict_blocking_time(signature);
        let mut admission = self.admission.lock();
        let suspect_duration = admission.overruns.predict_suspect_duration(activity.classify_unit(signature));
        let prediction = Prediction {
            duration: duration.max(suspect_duration.unwrap_or_default()),
            is_suspect: suspect_duration.is_some(),
        };
        if !admission.duration_limit.admits_unit(prediction, Instant::now()) {
            admission.waiters.push((prediction, context.waker().clone()));
            *permit = None;
            return false;
        }
        if permit.is_none() && !activity.is_limited && admission.concurrency_limit.is_limited(duration) {
            *permit = Some(admission.concurrency_limit.request_permit());
        }
        activity.is_limited |= permit.take_if(|permit| permit.poll_unpin(context).is_ready()).is_some();
        permit.is_none()
    }

    pub fn end_unit(&self, activity: &mut Activity, has_ended_transaction: bool) {
        if has_ended_transaction && !activity.is_on_read_only_endpoint {
            self.completed_count.fetch_add(1, Ordering::Relaxed);
        }
        if std::mem::take(&mut activity.is_limited) {
            self.admission.lock().concurrency_limit.release_permit();
        }
    }

    /// Tells whether the connection may run transactions that the hold neither admits nor reports.
    pub fn allows_loan(&self, activity: &Activity) -> bool {
        let admission = self.admission.lock();
        admission.is_switch_distant
            && !activity.is_using_state(Instant::now())
            && !admission.overruns.may_start_suspect(activity.classify_open_unit())
    }

    pub fn is_holding_all(&self) -> bool {
        let shortest = Prediction { duration: Duration::ZERO, is_suspect: false };
        !self.admission.lock().duration_limit.admits_unit(shortest, Instant::now())
    }

    /// Returns whether `is_switch_distant` has changed.
    fn update_limits(&self, limits: &HoldLimits, now: Instant) -> bool {
        let limit =
            DurationLimit { switch_time: now + limits.switch_delay, min_held_duration: limits.min_held_duration };
        let mut admission = self.admission.lock();
        admission.duration_limit = limit;
        let has_changed_suspects = admission.overruns.set_holding(limits.must_hold_suspects, now);
        let may_start = |prediction| has_changed_suspects || limit.admits_unit(prediction, now);
        admission.waiters.extract_if(.., |(prediction, _)| may_start(*prediction)).for_each(|(_, waker)| waker.wake());
        let is_switch_distant = limits.is_switch_distant && !limits.min_held_duration.is_zero();
        std::mem::replace(&mut admission.is_switch_distant, is_switch_distant) != is_switch_distant
    }

    /// Learns from the open units, and adds them to `report`.
    fn record_blockers(&self, blockers: &[Blocker], limits: &HoldLimits, report: &mut SwapReport) {
        let now = Instant::now();
        let predicted_durations: Vec<_> = blockers.iter().map(|blocker| blocker.predicted_duration).collect();
        self.admission.lock().concurrency_limit.update_limit(limits.open_fraction, &predicted_durations);
        for &Blocker { ref handle, age, predicted_duration } in blockers {
            let mut activity = handle.activity.lock();
            let mut admission = self.admission.lock();
            let class = activity.classify_open_unit();
            activity.is_limited =
                activity.is_in_transaction() && admission.concurrency_limit.is_limited(predicted_duration);
            admission.overruns.record_open_unit(class, age, predicted_duration, now);
            report.suspect_count += usize::from(admission.overruns.predict_suspect_duration(class).is_some());
            report.add_blocker(age, predicted_duration);
        }
        report.completed_count = self.completed_count.load(Ordering::Relaxed);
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
            let hold = current.unwrap_or_else(|| Arc::new(Hold::new(must_roll_back, now)));
            let has_changed_loans = hold.update_limits(&call.limits, now);
            state.hold = Some((hold, expiry));
            if let Some(replacement) = &mut state.replacement {
                replacement.expiry = replacement.expiry.max(expiry);
            }
            is_new || has_changed_loans
        })
    }

    pub(crate) async fn hold_connections(self: Arc<Self>, call: HoldConnections) -> Result<SwapReport> {
        let start_time = Instant::now();
        let deadline = start_time + call.timeout.min(call.expires_after);
        let switch_time = start_time + call.limits.switch_delay;
        let generation = self.update_hold(&call, start_time);
        let find_open_work = |handle: &SessionHandle| {
            let progress = handle.progress.lock();
            let is_replaced = progress.target.as_ref().is_some_and(|target| self.is_replaced(target));
            if handle.is_replication || !progress.is_on_branch(call.branch) {
                return None;
            }
            if is_replaced {
                // A reader on the server of an earlier swap needs only its locks on each new one.
                drop(progress);
                let reader = handle.activity.lock().continuation.filter(|reader| reader.needs_lock_transfer)?;
                return Some(OpenWork::Reader(Continuation { needs_old_server: false, ..reader }));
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
                    blockers.push(Blocker { handle: handle.clone(), age, predicted_duration })
                }
            }
            handle.add_to_report(&mut report);
        }
        if let Some((hold, _)) = self.swaps.get_state(call.branch).hold {
            hold.record_blockers(&blockers, &call.limits, &mut report);
        }
        report.is_admitting = !will_hold_all;
        // A session that has only not seen the hold yet has no age. It is counted, but it delays nothing while transactions
        // are still admitted, so it is not named.
        blockers.retain(|blocker| will_hold_all || !blocker.age.is_zero());
        blockers.sort_unstable_by_key(|blocker| std::cmp::Reverse(blocker.age));
        report.upper_quartile_age = blockers.get(blockers.len() / 4).map_or(Duration::ZERO, |blocker| blocker.age);
        blockers.truncate(if call.limits.must_roll_back { usize::MAX } else { MAX_LISTED_BLOCKERS });
        for Blocker { handle, age, .. } in blockers {
            let is_using_state = handle.activity.lock().is_using_state(Instant::now());
            let reason = match &handle.progress.lock().blocking_reason {
                Some(reason) if is_using_state => format!("it is still working and cannot move, because {reason}"),
                _ => format!("its transaction has been open for {age:.1?}"),
            };
            report.blockers.push(handle.build_report(reason));
        }
        Ok(report)
    }
}
