//! What a standing standby and a read replica both need, because they run for as long as they are assigned.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use branchline_metadata::records::{ComputeState, ReaderPinRecord};
use branchline_metadata::{Metadata, Transaction};
use branchline_rpc::calls::agent::FillWalPage;
use branchline_rpc::calls::swap_timeouts::CALL_TIMEOUT;
use branchline_types::{BranchId, Error};
use tokio::time::{sleep, timeout};

use super::server::Standby;
use crate::cluster_client::ClusterClient;
use crate::server_factory::{ServerFactory, ServerSpec, StandbyKind};
use crate::status::StatusPublisher;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(10);
const PIN_INTERVAL: Duration = Duration::from_secs(5);

/// Starts the successive servers of one compute, with a growing delay after short runs.
pub struct Restarts<'a> {
    factory: &'a ServerFactory,
    spec: &'a ServerSpec,
    kind: StandbyKind,
    status: &'a StatusPublisher,
    start_time: Instant,
    delay: Duration,
}

impl<'a> Restarts<'a> {
    pub fn new(
        factory: &'a ServerFactory,
        spec: &'a ServerSpec,
        kind: StandbyKind,
        status: &'a StatusPublisher,
    ) -> Self {
        Self { factory, spec, kind, status, start_time: Instant::now(), delay: Duration::ZERO }
    }

    /// Retries until a server runs in `slot`.
    pub async fn start_server<'slot>(&mut self, slot: &'slot mut Option<Standby>) -> &'slot Standby {
        let Self { factory, spec, kind, status, .. } = *self;
        loop {
            factory.cluster.wait_for_committed_lsn(spec.branch).await;
            self.start_time = Instant::now();
            match spec.ignored_settings.retry_start(|| Standby::start(factory, spec, kind)).await {
                Ok(standby) => return slot.insert(standby),
                Err(error) => {
                    tracing::warn!(%error, ?kind, "the standby failed to start");
                    status.set_state(ComputeState::Failed { message: error.message });
                }
            }
            self.delay_restart().await;
        }
    }

    pub async fn stop_server(&mut self, slot: &mut Option<Standby>, reason: Error) {
        tracing::info!(%reason, kind = ?self.kind, "restarting the standby");
        self.status.set_state(ComputeState::Starting);
        slot.take().expect("start_server has filled the slot").stop_server().await;
        self.delay_restart().await;
    }

    async fn delay_restart(&mut self) {
        self.delay = match self.start_time.elapsed() > MAX_RESTART_DELAY {
            true => Duration::ZERO,
            false => (self.delay * 2).clamp(MIN_RETRY_DELAY, MAX_RESTART_DELAY),
        };
        sleep(self.delay).await;
    }
}

/// Moves the pin that the start has recorded. It trails the server's read LSN by one interval, for the reads in flight.
pub async fn advance_reader_pin(metadata: &Metadata, spec: &ServerSpec, standby: &Standby) -> Infallible {
    let mut pinned_lsn = standby.start_lsn;
    loop {
        let lsn = standby.server.shared.get_committed_lsn();
        sleep(PIN_INTERVAL).await;
        if lsn > pinned_lsn {
            // Raising a pin needs no check of the horizon.
            let pin = ReaderPinRecord { branch: spec.branch, holder: spec.compute.id, lsn };
            let transaction =
                Transaction::new().require_present::<ReaderPinRecord>(&(pin.branch, pin.holder)).put_record(&pin);
            if let Ok(Ok(Some(_))) = timeout(CALL_TIMEOUT, metadata.commit_transaction(transaction)).await {
                pinned_lsn = lsn;
            }
        }
    }
}

/// Returns once `standby` can be promoted, also beside an idle primary.
pub async fn leave_first_page(cluster: &ClusterClient, branch: BranchId, standby: &Standby) {
    while !standby.has_left_first_page() {
        cluster.call_primary(branch, &FillWalPage { branch }).await.ok();
        sleep(MIN_RETRY_DELAY).await;
    }
}
