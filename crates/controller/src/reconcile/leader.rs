//! Elects the controller that runs the reconcilers. It compares no clocks: a leader is dead once its record's revision
//! has stopped changing.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use branchline_metadata::records::LeaderRecord;
use branchline_metadata::{Revision, Transaction};
use branchline_types::Result;
use parking_lot::Mutex;

use crate::controller::Controller;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Leadership {
    renewed_at: Mutex<Option<Instant>>,
}

impl Leadership {
    pub fn is_leader(&self) -> bool {
        self.renewed_at.lock().is_some_and(|renewed_at| renewed_at.elapsed() < LEADER_TIMEOUT)
    }

    pub async fn run_election(&self, controller: &Controller) -> Infallible {
        let mut last_change = (0, Instant::now());
        loop {
            if let Err(error) = self.claim_leadership(controller, &mut last_change).await {
                tracing::debug!(%error, "the leader election cannot reach etcd");
            }
            tokio::time::sleep(RENEWAL_INTERVAL).await;
        }
    }

    async fn claim_leadership(&self, controller: &Controller, last_change: &mut (Revision, Instant)) -> Result<()> {
        let started_at = Instant::now();
        let current = controller.metadata.get_record::<LeaderRecord>(&()).await?;
        if let Some(leader) = current.as_ref().filter(|leader| leader.controller != controller.context.name) {
            if leader.revision != last_change.0 {
                *last_change = (leader.revision, Instant::now());
            }
            if last_change.1.elapsed() < LEADER_TIMEOUT {
                return Ok(());
            }
        }
        let claim = LeaderRecord { controller: controller.context.name.clone() };
        let transaction = Transaction::new().require_current(&(), current.as_ref()).put_record(&claim);
        *self.renewed_at.lock() = controller.metadata.commit_transaction(transaction).await?.map(|_| started_at);
        Ok(())
    }
}
