//! What the followers in this process see of their sources, for the cutovers that the same agent serves.
//!
//! The import's record cannot replace this. It can be older than a restart or a pause of the agent, and its LSNs do not tell
//! which history they belong to.

use std::sync::LazyLock;

use branchline_types::BranchId;
use tokio::sync::broadcast;

pub const CUTOVER_MESSAGE_PREFIX: &str = "branchline.cutover";

static OBSERVATIONS: LazyLock<broadcast::Sender<(BranchId, Observation)>> =
    LazyLock::new(|| broadcast::Sender::new(1024));

#[derive(Clone)]
pub enum Observation {
    /// The follower has decoded a logical message with `CUTOVER_MESSAGE_PREFIX` and this content.
    CutoverMessage(Vec<u8>),
    /// The follower is not connected. The flag tells whether the source has failed every probe since its shutdown checkpoint.
    Probe { is_shut_down: bool },
}

pub fn publish_observation(branch: BranchId, observation: Observation) {
    OBSERVATIONS.send((branch, observation)).ok();
}

/// Receives the observations of one import from its creation on.
pub struct Observer {
    branch: BranchId,
    receiver: broadcast::Receiver<(BranchId, Observation)>,
}

impl Observer {
    pub fn new(branch: BranchId) -> Self {
        Self { branch, receiver: OBSERVATIONS.subscribe() }
    }

    async fn receive_observation(&mut self) -> Observation {
        loop {
            match self.receiver.recv().await {
                Ok((branch, observation)) if branch == self.branch => return observation,
                _ => {}
            }
        }
    }

    pub async fn wait_for_message(&mut self, content: &[u8]) {
        while !matches!(self.receive_observation().await, Observation::CutoverMessage(other) if other == content) {}
    }

    /// Returns the result of the next probe.
    pub async fn is_source_shut_down(&mut self) -> bool {
        loop {
            if let Observation::Probe { is_shut_down } = self.receive_observation().await {
                return is_shut_down;
            }
        }
    }
}
