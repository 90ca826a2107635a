//! Lets only one of a database's archivers run its command at a time.
//!
//! The command of a paused host continues later, so a claim that is no longer renewed proves nothing. Another server takes
//! it once the claim's host shows that the command has ended, and without that evidence only after a long timeout.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{ArchiverClaim, ArchivingRecord, NodeRecord};
use branchline_node::NodeContext;
use branchline_rpc::calls::archiving::HasArchiveAttempt;
use branchline_types::{DatabaseId, Result};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};

pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// Lets the service manager end the processes of an agent that has exited.
const MIN_EXPIRY_TIMEOUT: Duration = Duration::from_secs(5);
/// For a host that does not answer. One that is only cut off interrupts its command after `ATTEMPT_TIMEOUT`.
pub const MAX_EXPIRY_TIMEOUT: Duration = super::ATTEMPT_TIMEOUT.saturating_add(Duration::from_secs(60));
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// The `ArchiverClaim::owner` of each server of this agent that may be running its command.
static ACTIVE_OWNERS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

pub fn has_archive_attempt(HasArchiveAttempt { owner }: HasArchiveAttempt) -> bool {
    ACTIVE_OWNERS.lock().contains(&owner)
}

/// Another server's claim.
struct Observation {
    claim: ArchiverClaim,
    first_seen_at: Instant,
    has_ended: bool,
}

pub struct ClaimHolder {
    id: u64,
    context: NodeContext,
    observation: Mutex<Option<Observation>>,
}

impl Drop for ClaimHolder {
    fn drop(&mut self) {
        self.report_end_of_attempt();
    }
}

impl ClaimHolder {
    pub fn new(context: NodeContext) -> Self {
        Self { id: rand::random(), context, observation: Mutex::default() }
    }

    pub fn may_claim(&self, current: Option<&ArchiverClaim>) -> bool {
        let current = current.filter(|claim| claim.owner != self.id);
        let mut observation = self.observation.lock();
        observation.take_if(|observation| Some(&observation.claim) != current);
        let Some(claim) = current.cloned() else { return true };
        let observation =
            observation.get_or_insert(Observation { claim, first_seen_at: Instant::now(), has_ended: false });
        let expiry_timeout = if observation.has_ended { MIN_EXPIRY_TIMEOUT } else { MAX_EXPIRY_TIMEOUT };
        observation.first_seen_at.elapsed() > expiry_timeout
    }

    /// Looks for evidence that the command for which `may_claim` waits has ended.
    pub async fn probe_observed_claim(&self) {
        let observed = self.observation.lock().as_ref().map(|observed| (observed.claim.clone(), observed.has_ended));
        let Some((claim, false)) = observed else { return };
        if timeout(PROBE_TIMEOUT, self.has_attempt_ended(&claim)).await == Ok(Ok(true))
            && let Some(observation) = self.observation.lock().as_mut().filter(|observed| observed.claim == claim)
        {
            observation.has_ended = true;
        }
    }

    async fn has_attempt_ended(&self, claim: &ArchiverClaim) -> Result<bool> {
        // An operator has removed the node.
        let Some(node) = self.context.metadata.get_record::<NodeRecord>(&claim.node).await? else { return Ok(true) };
        let address = &node.control_address;
        match self.context.rpc.send_call(address, &HasArchiveAttempt { owner: claim.owner }, PROBE_TIMEOUT).await {
            Ok(has_attempt) => Ok(!has_attempt),
            Err(_) => {
                Ok(TcpStream::connect(address).await.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused))
            }
        }
    }

    /// Takes or renews the claim if `is_needed`, and otherwise releases it if this server has it.
    pub fn update_claim(&self, claim: &mut Option<ArchiverClaim>, is_needed: bool) {
        claim.take_if(|claim| claim.owner == self.id);
        if is_needed {
            ACTIVE_OWNERS.lock().insert(self.id);
            let node = self.context.name.clone();
            *claim = Some(ArchiverClaim { owner: self.id, version: rand::random(), node });
        }
    }

    /// Lets others take a claim that this server cannot release in etcd.
    pub fn report_end_of_attempt(&self) {
        ACTIVE_OWNERS.lock().remove(&self.id);
    }

    /// Returns false if another server has taken the claim.
    pub async fn renew_claim(&self, database: DatabaseId) -> Result<bool> {
        let metadata = &self.context.metadata;
        let current = metadata.get_required::<ArchivingRecord>(&database).await?;
        let mut record = current.value.clone();
        let has_claim = record.claim.as_ref().is_some_and(|claim| claim.owner == self.id);
        if has_claim {
            self.update_claim(&mut record.claim, true);
            metadata.commit_transaction(Transaction::new().require_unchanged(&current).put_record(&record)).await?;
        }
        Ok(has_claim)
    }
}
