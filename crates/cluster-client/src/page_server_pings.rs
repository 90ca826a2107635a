//! Notices within tens of milliseconds that a page server has stopped answering, so that reads go to its shards' replicas.
//!
//! Any replica gives the same pages as the owner, so a false positive costs only a repeated request. Moving the shards
//! remains the controller's decision. journal/shard-replicas.md has the measurements.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use branchline_page_protocol::Request;
use branchline_types::Result;
use branchline_wire::Credential;
use branchline_wire::asynchronous::Connection;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

const PING_INTERVAL: Duration = Duration::from_millis(20);
/// Twice the recent peak of the round-trip time is added, so that a busy host or a full link raises few false alarms.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(25);
/// For each ping. The peak halves in about a second.
const PEAK_DECAY_FACTOR: f64 = 0.985;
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

    async fn run_pings(self) {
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
            peak_round_trip =
                peak_round_trip.mul_f64(PEAK_DECAY_FACTOR).max(start_time.elapsed()).min(MAX_PEAK_ROUND_TRIP);
            sleep(PING_INTERVAL).await;
        }
    }
}

impl Drop for Pinger {
    fn drop(&mut self) {
        self.set_silent(false);
    }
}

/// Keeps `silent_addresses` current for the page servers that `list_addresses` returns.
pub async fn ping_page_servers(
    silent_addresses: &SilentAddresses,
    credential: Credential,
    list_addresses: impl Fn() -> BTreeSet<String>,
) -> Infallible {
    let mut tasks = HashMap::new();
    loop {
        let addresses = list_addresses();
        tasks.retain(|address, _| addresses.contains(address));
        for address in addresses {
            tasks.entry(address.clone()).or_insert_with(|| {
                let pinger =
                    Pinger { address, credential: credential.clone(), silent_addresses: silent_addresses.clone() };
                AbortOnDropHandle::new(tokio::spawn(pinger.run_pings()))
            });
        }
        sleep(LIST_INTERVAL).await;
    }
}
