//! Lets only the process that started last work under a node's name.

use std::path::Path;
use std::time::Duration;

use branchline_metadata::records::{NodeProcessRecord, NodeRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_types::{Error, Result};

use crate::NodeContext;

/// Without it, a service manager would restart the replaced process, and the two would replace each other for ever.
const REPLACED_FILE_NAME: &str = "replaced";
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Fails if the last process on `data_directory` has exited because another one took its name.
pub fn check_not_replaced(data_directory: &Path) -> Result<()> {
    let path = data_directory.join(REPLACED_FILE_NAME);
    let Ok(reason) = std::fs::read_to_string(&path) else { return Ok(()) };
    Err(Error::refused(format!("{reason}; to take the name back, stop that process and delete {}", path.display())))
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

    /// Ends any earlier process of this name, so it should follow the checks that can fail a start.
    pub async fn claim_name(&self) -> Result<NameClaim> {
        loop {
            let (previous, _) =
                tokio::try_join!(self.metadata.get_record::<NodeProcessRecord>(&self.name), self.load_own_record())?;
            let number = previous.as_ref().map_or(1, |previous| previous.number + 1);
            let record =
                NodeProcessRecord { name: self.name.clone(), number, control_address: self.control_address.clone() };
            let transaction = Transaction::new().require_current(&self.name, previous.as_ref()).put_record(&record);
            if self.metadata.commit_transaction(transaction).await?.is_some() {
                return Ok(NameClaim { context: self.clone(), number });
            }
        }
    }
}

impl NameClaim {
    /// Saves the reason, and returns it as the error with which this process must exit.
    fn record_replacement(&self, successor: &NodeProcessRecord) -> Error {
        let reason = format!("the process at {} has replaced node {}", successor.control_address, successor.name);
        if let Err(error) = std::fs::write(self.context.data_directory.join(REPLACED_FILE_NAME), &reason) {
            tracing::warn!(%error, "cannot record the replacement in the data directory");
        }
        Error::refused(reason)
    }

    /// Returns the current record, or an error if the name is no longer this process's.
    pub(crate) async fn load_record(&self) -> Result<Option<Versioned<NodeProcessRecord>>> {
        match self.context.metadata.get_record::<NodeProcessRecord>(&self.context.name).await? {
            Some(record) if record.number > self.number => Err(self.record_replacement(&record)),
            record => Ok(record),
        }
    }

    /// Succeeds if no other process had claimed the name before the call. It waits for etcd.
    pub async fn confirm_claim(&self) -> Result<()> {
        loop {
            match self.load_record().await {
                Err(error) if error.is_retryable() => tokio::time::sleep(RETRY_DELAY).await,
                result => return result.map(drop),
            }
        }
    }

    pub(crate) async fn wait_for_replacement(&self) -> Error {
        let processes = loop {
            match self.context.metadata.watch_table::<NodeProcessRecord>().await {
                Ok(processes) => break processes,
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        };
        let successor = processes.wait_until(|processes| {
            processes.get_record(&self.context.name).filter(|record| record.number > self.number)
        });
        self.record_replacement(&successor.await.value)
    }
}
