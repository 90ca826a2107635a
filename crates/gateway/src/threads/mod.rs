//! Runs each connection's task on one forwarding thread at a time, and on as few threads as the load needs.
//!
//! Sleeping and being woken costs a thread more than forwarding a message, so a few busy threads use less CPU than many
//! idle ones. Each thread has its own runtime: one work-stealing runtime with as many threads reached about a quarter
//! of the throughput. See journal/gateway-forwarding.md.

mod load;
mod socket;

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use branchline_types::Result;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

use self::load::{Load, select_thread};
pub use self::socket::Socket;
use crate::Config;

/// How often an active connection reconsiders its thread. It is longer than a login, whose handshakes therefore run on
/// the connection's first thread instead of delaying the busy ones.
const PLACEMENT_INTERVAL: Duration = Duration::from_millis(20);

struct Connection {
    future: Pin<Box<dyn Future<Output = ()> + Send>>,
    load: Load,
}

/// The alignment keeps the threads' loads in separate cache lines.
#[repr(align(128))]
struct ForwardingThread {
    runtime: Handle,
    load: Mutex<Load>,
}

pub struct ThreadPool {
    threads: Vec<ForwardingThread>,
    max_utilization: f32,
    migration_count: Counter,
}

/// Binds the thread to one of its allowed CPUs. `index` counts from the last, because the first serve most interrupts.
fn pin_current_thread(index: usize) -> rustix::io::Result<()> {
    let allowed_cpus = sched_getaffinity(None)?;
    let mut cpus = (0..CpuSet::MAX_CPU).rev().filter(|&cpu| allowed_cpus.is_set(cpu)).cycle();
    let mut pinned_cpus = CpuSet::new();
    pinned_cpus.set(cpus.nth(index).expect("a running thread has a CPU"));
    sched_setaffinity(None, &pinned_cpus)
}

impl ThreadPool {
    /// The threads and their connections end when `stop_token` is cancelled.
    pub fn start(config: &Config, migration_count: Counter, stop_token: &CancellationToken) -> Result<Arc<Self>> {
        let start_thread = |index| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            let stopped = stop_token.clone().cancelled_owned();
            std::thread::Builder::new().name(format!("forwarding-{index}")).spawn(move || runtime.block_on(stopped))?;
            if config.pin_threads {
                handle.spawn(async move {
                    if let Err(error) = pin_current_thread(index) {
                        tracing::warn!(%error, index, "pinning a forwarding thread failed");
                    }
                });
            }
            let load = Mutex::new(Load::new(Instant::now()));
            Ok(ForwardingThread { runtime: handle, load })
        };
        let threads = (0..config.forwarding_threads.get()).map(start_thread).collect::<Result<_>>()?;
        let max_utilization = f32::from(config.max_thread_utilization_percent) / 100.0;
        Ok(Arc::new(Self { threads, max_utilization, migration_count }))
    }

    /// Successive values of `sequence_number` start on different threads.
    pub fn spawn_connection(
        self: &Arc<Self>,
        sequence_number: usize,
        future: impl Future<Output = ()> + Send + 'static,
    ) {
        let connection = Connection { future: Box::pin(future), load: Load::new(Instant::now()) };
        self.clone().run_on_thread(sequence_number % self.threads.len(), connection);
    }

    /// The future is polled at once on its new thread, which replaces its wakers and registers its sockets there.
    fn run_on_thread(self: Arc<Self>, index: usize, mut connection: Connection) {
        self.threads[index].runtime.clone().spawn(async move {
            if let Some(next_index) = self.poll_until_migration(index, &mut connection).await {
                self.migration_count.inc();
                self.run_on_thread(next_index, connection);
            }
        });
    }

    /// Returns the index of the connection's next thread, or `None` when it has ended.
    async fn poll_until_migration(&self, index: usize, connection: &mut Connection) -> Option<usize> {
        let thread = &self.threads[index];
        let mut placed_at = Instant::now();
        poll_fn(|context| {
            let started_at = Instant::now();
            if connection.future.as_mut().poll(context).is_ready() {
                return Poll::Ready(None);
            }
            let now = Instant::now();
            let own_utilization = connection.load.record_run(started_at, now);
            thread.load.lock().record_run(started_at, now);
            if now - placed_at < PLACEMENT_INTERVAL {
                return Poll::Pending;
            }
            placed_at = now;
            let utilizations: Vec<_> =
                self.threads.iter().map(|other| other.load.lock().get_utilization(now)).collect();
            let next_index = select_thread(&utilizations, index, own_utilization, self.max_utilization);
            if next_index == index {
                return Poll::Pending;
            }
            // The next connection to decide must see this move, or all would select the same thread.
            thread.load.lock().add_utilization(now, -own_utilization);
            self.threads[next_index].load.lock().add_utilization(now, own_utilization);
            Poll::Ready(Some(next_index))
        })
        .await
    }
}
