//! Lets a process's subscriptions to one branch share their fetches (journal/log-fan-out.md).
//!
//! Every queue belongs to exactly one group, and only that group's task fills it. A group has one fetch in flight. Between
//! fetches it splits off the queues that must not hold it back or be held back, and it joins a group at its position.
//! So the shards that keep up form one group, for which an idle branch has one suspended call on a log server.

use std::collections::HashMap;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Weak};

use branchline_metadata::records::Incarnation;
use branchline_types::{BranchId, Error, Lsn, Result, ShardFilter};
use futures::FutureExt;
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::batch_queue::BatchQueue;
use super::fetcher::{BACKLOG_BYTES, Fetcher};
use super::{Backoff, FetchPace, LogClient};

/// A group fetches while one of its queues covers less WAL than this.
const PREFETCH_WAL_BYTES: u64 = 6 << 20;
/// A queue that covers this much WAL leaves a group that fetches. This bounds a group's memory at any number of shards.
const MAX_QUEUED_WAL_BYTES: u64 = 16 << 20;

/// The groups of the last incarnation of each branch that has subscriptions to records.
pub type ReaderRegistry = Mutex<HashMap<BranchId, Weak<ReaderGroups>>>;

type Queues = Vec<Arc<BatchQueue>>;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// Its subscribers have not taken enough of their batches.
    Paused,
    /// Its fetch can take long or fail, so it admits only queues that need the same WAL.
    CatchingUp,
    /// Its last fetch reached the end of the open epoch. It also admits queues that are slightly ahead.
    Following,
}

struct Group {
    /// Never empty.
    queues: Queues,
    /// The start of the last fetch. No queue ends before it.
    lsn: Lsn,
    phase: Phase,
    _task: AbortOnDropHandle<()>,
}

impl Group {
    fn can_admit_lsn(&self, lsn: Lsn) -> bool {
        match self.phase {
            Phase::Paused => false,
            Phase::CatchingUp => lsn == self.lsn,
            Phase::Following => lsn >= self.lsn && lsn - self.lsn < BACKLOG_BYTES,
        }
    }
}

#[derive(Default)]
struct State {
    groups: HashMap<u64, Group>,
    next_id: u64,
}

enum Step {
    Fetch(Queues),
    WaitForSubscribers(Queues),
    /// The group has joined another, or has no queue left.
    Stop,
}

pub struct ReaderGroups {
    pub client: LogClient,
    pub branch: BranchId,
    pub incarnation: Incarnation,
    state: Mutex<State>,
    /// Wakes its waiters when a group has gained queues, which can be more urgent than its others.
    joined: Notify,
}

fn get_min_lsn(queues: &[Arc<BatchQueue>]) -> Lsn {
    queues.iter().map(|queue| queue.get_end_lsn()).min().expect("a group has a queue")
}

fn needs_fetch(queues: &[Arc<BatchQueue>]) -> bool {
    queues.iter().any(|queue| queue.get_queued_wal_bytes() < PREFETCH_WAL_BYTES)
}

impl ReaderGroups {
    /// A subscription to raw WAL, which has no `filter`, shares nothing.
    pub fn open(client: &LogClient, branch: BranchId, filter: Option<ShardFilter>) -> Arc<Self> {
        let incarnation = client.get_incarnation(branch);
        let create_groups = || {
            let (state, joined) = Default::default();
            Arc::new(Self { client: client.clone(), branch, incarnation, state, joined })
        };
        if filter.is_none() {
            return create_groups();
        }
        let mut registry = client.0.readers.lock();
        let existing = registry.get(&branch).and_then(Weak::upgrade);
        existing.filter(|groups| groups.incarnation == incarnation).unwrap_or_else(|| {
            let groups = create_groups();
            registry.retain(|_, groups| groups.strong_count() > 0);
            registry.insert(branch, Arc::downgrade(&groups));
            groups
        })
    }

    pub fn add_queue(self: &Arc<Self>, queue: Arc<BatchQueue>) {
        let mut state = self.state.lock();
        match state.groups.values_mut().find(|group| group.can_admit_lsn(queue.get_end_lsn())) {
            Some(group) => group.queues.push(queue),
            None => self.start_group(&mut state, vec![queue], Phase::CatchingUp),
        }
        self.joined.notify_waiters();
    }

    pub fn remove_queue(self: &Arc<Self>, queue: &Arc<BatchQueue>) {
        self.state.lock().groups.retain(|_, group| {
            group.queues.retain(|other| !Arc::ptr_eq(other, queue));
            !group.queues.is_empty()
        });
    }

    fn start_group(self: &Arc<Self>, state: &mut State, queues: Queues, phase: Phase) {
        if queues.is_empty() {
            return;
        }
        let (id, groups) = (state.next_id, self.clone());
        let task = tokio::spawn(async move {
            let result = AssertUnwindSafe(groups.fill_queues(id)).catch_unwind().await;
            if let Err(error) = result.unwrap_or_else(|_| Err(Error::internal("the subscription's task panicked"))) {
                groups.fail_group(id, &error.add_context(format!("reading the log of branch {}", groups.branch)));
            }
        });
        state.next_id += 1;
        state
            .groups
            .insert(id, Group { lsn: get_min_lsn(&queues), queues, phase, _task: AbortOnDropHandle::new(task) });
    }

    /// The error concerns the WAL at the group's LSN, so the queues that are past it continue.
    fn fail_group(self: &Arc<Self>, id: u64, error: &Error) {
        let mut state = self.state.lock();
        let Some(Group { mut queues, lsn, .. }) = state.groups.remove(&id) else { return };
        queues.extract_if(.., |queue| queue.get_end_lsn() == lsn).for_each(|queue| queue.record_failure(error.clone()));
        self.start_group(&mut state, queues, Phase::CatchingUp);
    }

    fn plan_step(self: &Arc<Self>, id: u64, is_following: bool) -> Step {
        let mut state = self.state.lock();
        let Some(mut group) = state.groups.remove(&id) else { return Step::Stop };
        // Subscribers only shorten their queues, so the one that needs this fetch stays in the group.
        let step = if needs_fetch(&group.queues) {
            let is_full = |queue: &mut Arc<BatchQueue>| queue.get_queued_wal_bytes() >= MAX_QUEUED_WAL_BYTES;
            self.start_group(&mut state, group.queues.extract_if(.., is_full).collect(), Phase::Paused);
            group.lsn = get_min_lsn(&group.queues);
            group.phase = if is_following { Phase::Following } else { Phase::CatchingUp };
            let (admitted, ahead) = std::mem::take(&mut group.queues)
                .into_iter()
                .partition(|queue| group.can_admit_lsn(queue.get_end_lsn()));
            self.start_group(&mut state, ahead, Phase::CatchingUp);
            if let Some(other) = state.groups.values_mut().find(|other| other.can_admit_lsn(group.lsn)) {
                other.queues.extend(admitted);
                self.joined.notify_waiters();
                return Step::Stop;
            }
            group.queues = admitted;
            Step::Fetch(group.queues.clone())
        } else {
            group.phase = Phase::Paused;
            Step::WaitForSubscribers(group.queues.clone())
        };
        state.groups.insert(id, group);
        step
    }

    /// Waits until the fetch after the one that started at `start_time` and reached `lsn` is due for any queue.
    async fn wait_for_next_fetch(&self, id: u64, start_time: Instant, lsn: Lsn) {
        loop {
            let join = self.joined.notified();
            let Some(queues) = self.state.lock().groups.get(&id).map(|group| group.queues.clone()) else { return };
            if get_min_lsn(&queues) < lsn {
                return;
            }
            let paces: Option<Vec<_>> = queues.iter().map(|queue| queue.pace.as_deref()).collect();
            tokio::select! {
                () = FetchPace::wait_for_next_fetch(paces.as_deref(), start_time) => return,
                () = join => {}
            }
        }
    }

    async fn fill_queues(self: &Arc<Self>, id: u64) -> Result<()> {
        let mut fetcher = Fetcher::new(self.client.clone(), self.branch, self.incarnation);
        let mut backoff = None;
        loop {
            let queues = match self.plan_step(id, std::mem::take(&mut fetcher.is_following)) {
                Step::Fetch(queues) => queues,
                Step::WaitForSubscribers(queues) => {
                    let drain = select_all(queues.iter().map(|queue| Box::pin(queue.drained.notified())));
                    if !needs_fetch(&queues) {
                        drain.await;
                    }
                    continue;
                }
                Step::Stop => return Ok(()),
            };
            let (start_time, start_lsn) = (Instant::now(), get_min_lsn(&queues));
            match fetcher.fetch_batches(start_lsn, &queues).await {
                Ok(()) => {
                    backoff = None;
                    if fetcher.is_following {
                        self.wait_for_next_fetch(id, start_time, get_min_lsn(&queues)).await;
                    }
                }
                Err(error) if error.is_retryable() => {
                    if backoff.take_if(|backoff: &mut Backoff| backoff.has_timed_out()).is_some() {
                        tracing::warn!(branch = %self.branch, lsn = %start_lsn, %error, "cannot read the log");
                    }
                    backoff.get_or_insert_with(Backoff::new).wait_before_retry().await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}
