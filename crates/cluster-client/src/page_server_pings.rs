//! Notices within tens of milliseconds that a page server has stopped answering, so that reads go to its shards' replicas.
//!
//! Any replica gives the same pages as the owner, so a false positive costs only a repeated request. Moving the shards
//! remains the controller's decision. Only page servers that a host reads from get frequent pings, because a fleet has
//! thousands of such pairs. journal/shard-replicas.md has the measurements.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use branchline_page_protocol::Request;
use branchline_types::Result;
use branchline_wire::Credential;
use branchline_wire::asynchronous::Connection;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const MIN_PING_INTERVAL: Duration = Duration::from_millis(20);
/// It lengthens the interval of a host that reads from more than 20 page servers.
const MIN_INTERVAL_PER_ACTIVE_ADDRESS: Duration = Duration::from_millis(1);
const IDLE_PING_INTERVAL: Duration = Duration::from_millis(500);
/// An address is idle once no server of this host has read its databases for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Twice the recent peak of the round-trip time is added, so that a busy host or a full link raises few false alarms.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(25);
const PEAK_HALF_LIFE: Duration = Duration::from_secs(1);
/// It is also the first peak, which covers the handshake.
const MAX_PEAK_ROUND_TRIP: Duration = Duration::from_millis(250);
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const LIST_INTERVAL: Duration = Duration::from_millis(500);

/// The data addresses of the page servers whose last ping failed or is overdue.
pub type SilentAddresses = watch::Sender<BTreeSet<String>>;

/// Dropping it clears its address.
struct Pinger {
    address: String,
    credential: Credential,
    silent_addresses: SilentAddresses,
}

impl Pinger {
    fn set_silent(&self, is_silent: bool) {
        let has_changed = self.silent_addresses.send_if_modified(|addresses| match is_silent {
            true => addresses.insert(self.address.clone()),
            false => addresses.remove(&self.address),
        });
        if has_changed {
            tracing::debug!(address = self.address, is_silent, "a page server's responsiveness changed");
        }
    }

    async fn send_ping(&self, connection: Option<Connection>) -> Result<Connection> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => Connection::connect(&self.address, &self.credential).await?,
        };
        connection.writer.send_message(&Request::Ping).await?;
        connection.reader.receive_message::<Result<()>>().await??;
        Ok(connection)
    }

    async fn run_pings(self, mut intervals: watch::Receiver<Duration>) {
        let mut connection = None;
        let mut peak_round_trip = MAX_PEAK_ROUND_TRIP;
        loop {
            let start_time = Instant::now();
            let mut ping = pin!(self.send_ping(connection));
            connection = match timeout(MIN_PING_TIMEOUT + 2 * peak_round_trip, &mut ping).await {
                Ok(result) => result.ok(),
                Err(_) => {
                    self.set_silent(true);
                    timeout(RECONNECT_TIMEOUT, ping).await.ok().and_then(Result::ok)
                }
            };
            self.set_silent(connection.is_none());
            let interval = *intervals.borrow_and_update();
            let decay_factor = 0.5_f64.powf(interval.div_duration_f64(PEAK_HALF_LIFE));
            peak_round_trip = peak_round_trip.mul_f64(decay_factor).max(start_time.elapsed()).min(MAX_PEAK_ROUND_TRIP);
            timeout(interval, intervals.changed()).await.ok();
        }
    }
}

impl Drop for Pinger {
    fn drop(&mut self) {
        self.set_silent(false);
    }
}

/// The time of each address's last read.
#[derive(Default)]
struct PingSchedule(HashMap<String, Instant>);

impl PingSchedule {
    /// Returns the interval of each address. `addresses` tells whether each was read since the previous call.
    fn compute_intervals(&mut self, addresses: HashMap<String, bool>, now: Instant) -> HashMap<String, Duration> {
        self.0.retain(|address, read_time| addresses.contains_key(address) && now - *read_time < IDLE_TIMEOUT);
        self.0.extend(addresses.iter().filter(|(_, has_read)| **has_read).map(|(address, _)| (address.clone(), now)));
        let active_interval =
            (MIN_INTERVAL_PER_ACTIVE_ADDRESS * self.0.len() as u32).clamp(MIN_PING_INTERVAL, IDLE_PING_INTERVAL);
        let get_interval =
            |address: &String| if self.0.contains_key(address) { active_interval } else { IDLE_PING_INTERVAL };
        addresses.keys().map(|address| (address.clone(), get_interval(address))).collect()
    }
}

/// Keeps `silent_addresses` current. `list_addresses` returns the page servers, and whether each was read since its last call.
pub async fn ping_page_servers(
    silent_addresses: &SilentAddresses,
    credential: Credential,
    mut list_addresses: impl FnMut() -> HashMap<String, bool>,
) -> Infallible {
    let (mut tasks, mut schedule) = (HashMap::new(), PingSchedule::default());
    loop {
        let intervals = schedule.compute_intervals(list_addresses(), Instant::now());
        tasks.retain(|address, _| intervals.contains_key(address));
        for (address, interval) in intervals {
            let (_, sender) = tasks.entry(address.clone()).or_insert_with(|| {
                let pinger =
                    Pinger { address, credential: credential.clone(), silent_addresses: silent_addresses.clone() };
                let (sender, receiver) = watch::channel(interval);
                (AbortOnDropHandle::new(tokio::spawn(pinger.run_pings(receiver))), sender)
            });
            sender.send_if_modified(|current| std::mem::replace(current, interval) != interval);
        }
        sleep(LIST_INTERVAL).await;
    }
}

#[test]
fn only_recently_read_addresses_get_frequent_pings() {
    let (mut schedule, start_time) = (PingSchedule::default(), Instant::now());
    let mut list_interval_millis = |seconds, read_indexes: std::ops::Range<u32>| {
        let addresses = (0..60).map(|index| (index.to_string(), read_indexes.contains(&index))).collect();
        let intervals = schedule.compute_intervals(addresses, start_time + Duration::from_secs(seconds));
        ["0", "1", "59"].map(|address| intervals[address].as_millis())
    };
    assert_eq!(list_interval_millis(0, 0..1), [20, 500, 500]);
    assert_eq!(list_interval_millis(9, 1..2), [20, 20, 500]);
    assert_eq!(list_interval_millis(10, 0..0), [500, 20, 500]);
    assert_eq!(list_interval_millis(11, 0..50), [50, 50, 500]);
}
