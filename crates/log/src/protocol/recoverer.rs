//! The exchanges that a [`Survey`] asks for. The network and the clock are injected.

use std::time::Duration;

use branchline_metadata::records::{Epoch, LogCursor};
use branchline_types::{BranchId, Error, Lsn, NodeName, Result};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::messages::{Chunk, ReplicaAddress, ReplicaStatus};
use super::recovery::{RecoveryStep, Survey};
use crate::clock::BootTime;

/// Calls to log servers. Each ends in bounded time.
pub trait Network {
    fn get_time(&self) -> BootTime;

    fn get_status(
        &self,
        node: &NodeName,
        address: ReplicaAddress,
        should_seal: bool,
    ) -> impl Future<Output = Result<ReplicaStatus>> + Send;

    fn read_chunks(
        &self,
        node: &NodeName,
        address: ReplicaAddress,
        from: Lsn,
    ) -> impl Future<Output = Result<Vec<Chunk>>> + Send;

    fn write_chunks(
        &self,
        node: &NodeName,
        address: ReplicaAddress,
        chunks: Vec<Chunk>,
    ) -> impl Future<Output = Result<ReplicaStatus>> + Send;
}

/// Acts on an epoch that was open when its caller read etcd.
pub struct Recoverer<'a, N> {
    pub network: &'a N,
    pub branch: BranchId,
    pub epoch: &'a Epoch,
    /// A lower bound of the archive's end.
    pub archived: LogCursor,
}

impl<N: Network> Recoverer<'_, N> {
    /// Returns once a safe quorum has answered, or every call has ended.
    pub async fn survey_replicas(&self, should_seal: bool) -> Survey {
        let mut survey = Survey::new(self.epoch, self.archived);
        self.extend_survey(&mut survey, should_seal, |survey| survey.check_quorum().is_ok()).await;
        survey
    }

    /// Asks the replicas that have no status yet, until `is_sufficient` holds or every call has ended.
    async fn extend_survey(&self, survey: &mut Survey, should_seal: bool, is_sufficient: fn(&Survey) -> bool) {
        let mut calls = FuturesUnordered::new();
        for (index, replica) in self.epoch.replicas.iter().enumerate().filter(|(index, _)| !survey.has_status(*index)) {
            let mut address = ReplicaAddress::new(self.branch, self.epoch, index);
            if should_seal {
                // After a restore of etcd, a replica can have a gap that it does not yet know to be archived.
                address.base_lsn = survey.get_base_lsn();
            }
            calls.push(self.network.get_status(&replica.node, address, should_seal).map(move |result| (index, result)));
        }
        while !is_sufficient(survey)
            && let Some((index, result)) = calls.next().await
        {
            match result {
                Ok(status) => survey.record_status(index, status, self.network.get_time()),
                Err(error) => tracing::debug!(branch = %self.branch, %error, "a replica did not report its status"),
            }
        }
    }

    /// Seals the epoch, and returns the end that the caller may record in etcd if the epoch is still open.
    pub async fn recover_epoch(&self) -> Result<LogCursor> {
        let survey = self.survey_replicas(true).await;
        survey.check_quorum()?;
        self.finish_recovery(survey).await
    }

    /// Makes the longest of the sealed replicas in `survey` durable on a quorum, and waits out their leases.
    pub async fn finish_recovery(&self, mut survey: Survey) -> Result<LogCursor> {
        let base_lsn = survey.get_base_lsn();
        let get_node = |index: usize| &self.epoch.replicas[index].node;
        let get_address = |index| ReplicaAddress { base_lsn, ..ReplicaAddress::new(self.branch, self.epoch, index) };
        loop {
            match survey.plan_recovery() {
                RecoveryStep::CopyChunks { source, target, from } => {
                    let chunks = self.network.read_chunks(get_node(source), get_address(source), from).await?;
                    if chunks.is_empty() {
                        return Err(Error::unavailable(format!(
                            "log server {} has no WAL at {from}",
                            get_node(source)
                        )));
                    }
                    match self.network.write_chunks(get_node(target), get_address(target), chunks).await {
                        Ok(status) => survey.record_status(target, status, self.network.get_time()),
                        // A server with a failed disk still answers, and often sooner than the intact third one.
                        Err(_) if survey.record_failed_copy(target) => {
                            self.extend_survey(&mut survey, true, |_| false).await;
                        }
                        Err(error) => return Err(error),
                    }
                }
                RecoveryStep::RecordEnd { end, lease_expiry } => {
                    match lease_expiry.get_duration_since(self.network.get_time()) {
                        Duration::ZERO => return Ok(end),
                        remaining => tokio::time::sleep(remaining).await,
                    }
                }
            }
        }
    }
}
