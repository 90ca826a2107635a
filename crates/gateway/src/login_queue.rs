//! Bounds the work that logins cause on a compute host, and shares it fairly between routes (journal/gateway-login.md).
//!
//! Each step of a login that needs the server or its agent takes a permit of its route, and then one of the host. Both
//! queues are first in, first out. So at most `MAX_ROUTE_STEPS` steps of one route are ahead of another route's login.
//! No permit is held while the gateway waits for a client or for a server's start.

use std::collections::HashMap;
use std::hash::Hash;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use branchline_types::DatabaseId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::directory::Route;
use crate::protocol::{SqlError, SqlResult, sqlstate};

const MAX_ROUTE_STEPS: usize = 8;
const MAX_HOST_STEPS: usize = 32;
/// A longer step waits for a lock, a login trigger or storage, and continues without its permits.
const MAX_PERMIT_DURATION: Duration = Duration::from_secs(1);

/// Each kind has its own permits. Otherwise no login of a storm would end before all of them had authenticated.
#[derive(Clone, Copy)]
pub enum LoginStep {
    CallAgent,
    OpenBackend,
}

/// Indexed by `LoginStep`.
type StepPermits = Arc<[Semaphore; 2]>;

/// Has an entry only for the keys that are in use, with the number of their users.
struct KeyedQueues<K> {
    permit_count: usize,
    queues: Mutex<HashMap<K, (StepPermits, usize)>>,
}

struct QueueEntry<'a, K: Eq + Hash> {
    owner: &'a KeyedQueues<K>,
    key: K,
    permits: StepPermits,
    /// How many entries the queue had before this one.
    index: usize,
}

impl<K: Clone + Eq + Hash> KeyedQueues<K> {
    fn new(permit_count: usize) -> Self {
        Self { permit_count, queues: Mutex::default() }
    }

    fn enter_queue(&self, key: K) -> QueueEntry<'_, K> {
        let mut queues = self.queues.lock();
        let (permits, entry_count) =
            queues.entry(key.clone()).or_insert_with(|| (Arc::new([self.permit_count; 2].map(Semaphore::new)), 0));
        *entry_count += 1;
        QueueEntry { owner: self, key, permits: permits.clone(), index: *entry_count - 1 }
    }
}

impl<K: Eq + Hash> QueueEntry<'_, K> {
    async fn acquire_permit(&self, kind: LoginStep) -> SemaphorePermit<'_> {
        self.permits[kind as usize].acquire().await.expect("the semaphore is never closed")
    }
}

impl<K: Eq + Hash> Drop for QueueEntry<'_, K> {
    fn drop(&mut self) {
        let mut queues = self.owner.queues.lock();
        let (_, entry_count) = queues.get_mut(&self.key).expect("a queue exists while it has entries");
        *entry_count -= 1;
        if *entry_count == 0 {
            queues.remove(&self.key);
        }
    }
}

pub struct LoginQueue {
    routes: KeyedQueues<Route>,
    hosts: KeyedQueues<String>,
    max_route_length: usize,
    /// The clients that have no backend yet, whatever they wait for.
    route_logins: KeyedQueues<Route>,
    database_logins: KeyedQueues<DatabaseId>,
    max_database_login_count: usize,
}

/// Counts one client until it is dropped.
pub struct PendingLogin<'a> {
    _entries: (QueueEntry<'a, Route>, QueueEntry<'a, DatabaseId>),
}

fn check_length<K: Eq + Hash>(entry: &QueueEntry<'_, K>, max_length: usize, scope: &str) -> SqlResult<()> {
    if entry.index >= max_length {
        let message = format!("{} logins to this {scope} are already waiting in the gateway", entry.index);
        return Err(SqlError::create_fatal(sqlstate::TOO_MANY_CONNECTIONS, message));
    }
    Ok(())
}

impl LoginQueue {
    /// The waiting logins of one route can use half of the gateway's `max_connections`, and those of one database three quarters.
    pub fn new(max_connections: usize) -> Self {
        Self {
            routes: KeyedQueues::new(MAX_ROUTE_STEPS),
            hosts: KeyedQueues::new(MAX_HOST_STEPS),
            max_route_length: MAX_ROUTE_STEPS + max_connections / 2,
            route_logins: KeyedQueues::new(0),
            database_logins: KeyedQueues::new(0),
            max_database_login_count: MAX_ROUTE_STEPS + max_connections * 3 / 4,
        }
    }

    pub fn admit_login(&self, route: &Route) -> SqlResult<PendingLogin<'_>> {
        let route_entry = self.route_logins.enter_queue(route.clone());
        check_length(&route_entry, self.max_route_length, "route")?;
        let database_entry = self.database_logins.enter_queue(route.get_database());
        check_length(&database_entry, self.max_database_login_count, "database")?;
        Ok(PendingLogin { _entries: (route_entry, database_entry) })
    }

    pub fn has_waiting_logins(&self, route: &Route) -> bool {
        self.routes.queues.lock().get(route).is_some_and(|(_, entry_count)| *entry_count > MAX_ROUTE_STEPS)
    }

    /// Runs `step` in its turn. It uses the server at `server_address` (`HOST:PORT`), or that server's agent.
    pub async fn run_step<T>(
        &self,
        route: &Route,
        server_address: &str,
        kind: LoginStep,
        step: impl Future<Output = SqlResult<T>>,
    ) -> SqlResult<T> {
        let mut step = pin!(step);
        {
            let route_entry = self.routes.enter_queue(route.clone());
            check_length(&route_entry, self.max_route_length, "route")?;
            let _route_permit = route_entry.acquire_permit(kind).await;
            let host = server_address.rsplit_once(':').map_or(server_address, |(host, _)| host);
            let host_entry = self.hosts.enter_queue(host.to_owned());
            let _host_permit = host_entry.acquire_permit(kind).await;
            if let Ok(result) = timeout(MAX_PERMIT_DURATION, &mut step).await {
                return result;
            }
        }
        step.await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use branchline_types::BranchId;
    use futures::future::join_all;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use tokio::time::{Instant, sleep};

    use super::*;

    const STEP_DURATION: Duration = Duration::from_millis(10);

    fn build_route(index: usize) -> Route {
        Route::Branch(BranchId::new(DatabaseId(index as _), 1))
    }

    /// Returns how long the step waited.
    async fn measure_wait(queue: &LoginQueue, route_index: usize, duration: Duration) -> SqlResult<Duration> {
        let start_time = Instant::now();
        let step = async {
            let wait_duration = start_time.elapsed();
            sleep(duration).await;
            Ok(wait_duration)
        };
        queue.run_step(&build_route(route_index), "host:1", LoginStep::CallAgent, step).await
    }

    #[tokio::test(start_paused = true)]
    async fn storms_stay_within_the_limits_and_delay_another_route_by_one_round() {
        for seed in 0..20 {
            let mut random = StdRng::seed_from_u64(seed);
            let queue = &LoginQueue::new(10_000);
            let route_count = random.random_range(1..20);
            let running_counts = &RefCell::new(vec![0; route_count]);
            let log_in = |route_index: usize, client_timeout| async move {
                let step = async {
                    running_counts.borrow_mut()[route_index] += 1;
                    let _guard = CountGuard(running_counts, route_index);
                    assert!(running_counts.borrow()[route_index] <= MAX_ROUTE_STEPS, "seed={seed}");
                    assert!(running_counts.borrow().iter().sum::<usize>() <= MAX_HOST_STEPS, "seed={seed}");
                    sleep(STEP_DURATION).await;
                    Ok(())
                };
                let (route, address) = (build_route(route_index), format!("host:{route_index}"));
                timeout(client_timeout, queue.run_step(&route, &address, LoginStep::CallAgent, step)).await.ok();
            };
            let draw_login =
                |_| log_in(random.random_range(0..route_count), STEP_DURATION * random.random_range(1..900));
            let storm = join_all((0..2000).map(draw_login));
            let neighbor = async {
                sleep(STEP_DURATION * random.random_range(1..30)).await;
                measure_wait(queue, route_count, STEP_DURATION).await.unwrap()
            };
            let (_, wait_duration) = tokio::join!(storm, neighbor);
            let round_duration = STEP_DURATION * (route_count * MAX_ROUTE_STEPS).div_ceil(MAX_HOST_STEPS) as u32;
            assert!(wait_duration <= round_duration, "seed={seed} wait_duration={wait_duration:?}");
            assert!(queue.routes.queues.lock().is_empty() && queue.hosts.queues.lock().is_empty(), "seed={seed}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn authenticated_login_does_not_wait_behind_new_ones() {
        let (queue, route, start_time) = (LoginQueue::new(10_000), build_route(0), Instant::now());
        let storm = join_all((0..1000).map(|_| measure_wait(&queue, 0, STEP_DURATION)));
        let open_backend = async {
            sleep(STEP_DURATION).await;
            queue.run_step(&route, "host:1", LoginStep::OpenBackend, async { Ok(start_time.elapsed()) }).await
        };
        assert_eq!(tokio::join!(storm, open_backend).1.unwrap(), STEP_DURATION);
    }

    #[test]
    fn branches_of_one_database_leave_room_for_other_databases() {
        let queue = LoginQueue::new(200);
        let admit_login = |index: u64| queue.admit_login(&Route::Branch(BranchId::new(DatabaseId(0), index % 10))).ok();
        let logins: Vec<_> = (0..200).filter_map(admit_login).collect();
        assert_eq!(logins.len(), 158);
        assert!(queue.admit_login(&build_route(1)).is_ok());
        drop(logins);
        assert!(admit_login(0).is_some());
    }

    struct CountGuard<'a>(&'a RefCell<Vec<usize>>, usize);

    impl Drop for CountGuard<'_> {
        fn drop(&mut self) {
            self.0.borrow_mut()[self.1] -= 1;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn blocked_steps_give_up_their_permits_and_a_full_queue_refuses() {
        let queue = LoginQueue::new(4);
        let waits = join_all((0..11).map(|_| measure_wait(&queue, 0, Duration::from_secs(60)))).await;
        assert!(waits[..8].iter().all(|wait| wait.as_ref().is_ok_and(Duration::is_zero)));
        assert!(waits[8..10].iter().all(|wait| wait.as_ref().ok() == Some(&MAX_PERMIT_DURATION)));
        assert!(waits[10].as_ref().unwrap_err().has_code(sqlstate::TOO_MANY_CONNECTIONS));
    }
}
