//! Lets only the process that started last work under a node's name.

use std::io::Write;
use std::path::Path;

use branchline_metadata::records::{NodeProcessRecord, NodeRecord};
use branchline_metadata::{Transaction, Versioned, retry_while_unavailable, wait_before_retry};
use branchline_types::{Error, Result};

use crate::NodeContext;

/// Without it, a service manager would restart the replaced process, and the two would replace each other for ever.
const REPLACED_FILE_NAME: &str = "replaced";
/// Holds the number of the last claim that a process on this data directory has made.
const CLAIMED_FILE_NAME: &str = "claimed";

/// Fails if the last process on `data_directory` has exited because another one took its name.
pub fn check_not_replaced(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(REPLACED_FILE_NAME);
    std::fs::read_to_string(&path).map_or(Ok(()), |reason| Err(build_refusal(&reason, &path)))
}

fn build_refusal(reason: &str, path: &Path) -> Error {
    Error::refused(format!("{reason}; to take the name back, stop that process and delete {}", path.display()))
}

pub struct NameClaim {
    context: NodeContext,
    number: u64,
}

impl NodeContext {
    /// Fails if the node's name is registered with another role.
    pub(crate) async fn load_own_record(&self) -> Result<Option<Versioned<NodeRecord>>> {
        match self.metadata.get_record::<NodeRecord>(&self.name).await? {
            Some(node) if node.role != self.role => {
                Err(Error::refused(format!("node name {} is in use by a {}", self.name, node.role)))
            }
            node => Ok(node),
        }
    }

    /// Saves the reason, and returns the error with which this process must exit.
    fn record_replacement(&self, successor: &NodeProcessRecord) -> Error {
        let reason = format!("the process at {} has replaced node {}", successor.control_address, successor.name);
        let path = self.data_directory.join(REPLACED_FILE_NAME);
        if let Err(error) = std::fs::write(&path, &reason) {
            tracing::warn!(%error, "cannot record the replacement in the data directory");
        } else {
            // Deleting the other file must then suffice to take the name back.
            std::fs::remove_file(self.data_directory.join(CLAIMED_FILE_NAME)).ok();
        }
        build_refusal(&reason, &path)
    }

    fn read_claim_number(&self) -> Option<u64> {
        std::fs::read_to_string(self.data_directory.join(CLAIMED_FILE_NAME)).ok()?.parse().ok()
    }

    /// The file is synced, and absent after a failure, because an old number would look like a replacement.
    fn write_claim_number(&self, number: u64) {
        let path = self.data_directory.join(CLAIMED_FILE_NAME);
        let write_file = || {
            let mut file = std::fs::File::create(&path)?;
            file.write_all(number.to_string().as_bytes()).and_then(|()| file.sync_all())
        };
        // A full disk must not prevent a start.
        if write_file().is_err() {
            std::fs::remove_file(&path).ok();
        }
    }

    /// Fails if a process at another address has taken the name since this data directory last had it. Whether that
    /// process answers is irrelevant, because it may be paused, or its host may boot later.
    pub async fn check_no_successor(&self) -> Result<()> {
        let Some(number) = self.read_claim_number() else { return Ok(()) };
        match retry_while_unavailable(|| self.metadata.get_record::<NodeProcessRecord>(&self.name)).await? {
            Some(other) if other.number > number && other.control_address != self.control_address => {
                Err(self.record_replacement(&other))
            }
            _ => Ok(()),
        }
    }

    /// Ends any earlier process of this name, so it should follow the checks that can fail a start.
    pub async fn claim_name(&self) -> Result<NameClaim> {
        retry_while_unavailable(|| self.try_claim_name()).await
    }

    async fn try_claim_name(&self) -> Result<NameClaim> {
        loop {
            let (previous, _) =
                tokio::try_join!(self.metadata.get_record::<NodeProcessRecord>(&self.name), self.load_own_record())?;
            // A restored etcd can lack this directory's last claim.
            let number =
                previous.as_ref().map(|previous| previous.number).max(self.read_claim_number()).unwrap_or(0) + 1;
            let record =
                NodeProcessRecord { name: self.name.clone(), number, control_address: self.control_address.clone() };
            let transaction = Transaction::new().require_current(&self.name, previous.as_ref()).put_record(&record);
            if self.metadata.commit_transaction(transaction).await?.is_some() {
                self.write_claim_number(number);
                return Ok(NameClaim { context: self.clone(), number });
            }
        }
    }
}

impl NameClaim {
    /// Returns the current record, or an error if the name is no longer this process's.
    pub(crate) async fn load_record(&self) -> Result<Option<Versioned<NodeProcessRecord>>> {
        match self.context.metadata.get_record::<NodeProcessRecord>(&self.context.name).await? {
            Some(record) if record.number > self.number => Err(self.context.record_replacement(&record)),
            record => Ok(record),
        }
    }

    /// Succeeds if no other process had claimed the name before the call. It waits for etcd.
    pub async fn confirm_claim(&self) -> Result<()> {
        retry_while_unavailable(|| self.load_record()).await.map(drop)
    }

    pub(crate) async fn wait_for_replacement(&self) -> Error {
        let processes = loop {
            match self.context.metadata.watch_prefix::<NodeProcessRecord>(&self.context.name).await {
                Ok(processes) => break processes,
                Err(_) => wait_before_retry().await,
            }
        };
        let successor = processes.wait_until(|processes| {
            processes.get_record(&self.context.name).filter(|record| record.number > self.number)
        });
        self.context.record_replacement(&successor.await.value)
    }
}
