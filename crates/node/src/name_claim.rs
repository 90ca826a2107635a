//! Lets only the process that started last work under a node's name.

use std::path::Path;
use std::time::Duration;

use branchline_metadata::records::{NodeProcessRecord, NodeRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::ProbeNode;
use branchline_types::{Error, Result};

use crate::NodeContext;

/// Without it, a service manager would restart the replaced process, and the two would replace each other for ever.
const REPLACED_FILE_NAME: &str = "replaced";
/// Marks a data directory on which a process has claimed the name.
const CLAIMED_FILE_NAME: &str = "claimed";
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);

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
        }
        build_refusal(&reason, &path)
    }

    /// Fails if the node was replaced while its host was down, and the replacement still runs. Only a new data directory
    /// takes the name from a running process.
    pub async fn check_no_successor(&self) -> Result<()> {
        if !self.data_directory.join(CLAIMED_FILE_NAME).exists() {
            return Ok(());
        }
        let record = self.metadata.get_record::<NodeProcessRecord>(&self.name).await?;
        let Some(other) = record.filter(|record| record.control_address != self.control_address) else { return Ok(()) };
        match self.rpc.send_call(&other.control_address, &ProbeNode, PROBE_TIMEOUT).await {
            Ok(reply) if reply.name == self.name => Err(self.record_replacement(&other)),
            _ => Ok(()),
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
                // A full disk must not prevent a start.
                std::fs::write(self.data_directory.join(CLAIMED_FILE_NAME), "").ok();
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
        self.context.record_replacement(&successor.await.value)
    }
}
