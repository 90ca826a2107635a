//! Which process runs under a node's name.

use branchline_types::NodeName;
use serde::{Deserialize, Serialize};

use crate::define_record;

/// Written by the node at each start. It outlives the node's removal, so that `number` never repeats.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeProcessRecord {
    pub name: NodeName,
    /// Counts the starts under this name. A process with a lower number has been replaced.
    pub number: u64,
    pub control_address: String,
}
define_record!(NodeProcessRecord, "node-processes", NodeName, |process| process.name.clone());
