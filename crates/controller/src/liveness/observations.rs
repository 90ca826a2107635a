//! What `observer` keeps between its calls.

use std::collections::{BTreeSet, HashSet};

use branchline_rpc::calls::gateway::HostPath;
use branchline_types::{NodeName, Result};
use parking_lot::Mutex;

use super::OwnStorageFault;
use super::history::SymptomHistory;
use super::hosts::HostHistory;
use super::probe_limit::ProbeLimit;
use super::shared_probes::SharedProbes;

#[derive(Default)]
pub struct Observations {
    pub history: Mutex<SymptomHistory>,
    /// As of the last `observe_cluster`.
    pub hosts: Mutex<HostHistory<NodeName>>,
    pub host_paths: SharedProbes<NodeName, Option<HostPath>>,
    /// As of the last `update_blocked_addresses`. Only the leader has any.
    pub blocked_addresses: Mutex<HashSet<String>>,
    pub path_comparisons: SharedProbes<NodeName, bool>,
    pub comparisons: SharedProbes<ComparisonKey, Result<Comparison>>,
    pub comparison_limit: ProbeLimit,
}

#[derive(Clone, Default)]
pub struct Comparison {
    /// The hosts that reach the server's storage.
    pub healthy_hosts: Vec<NodeName>,
    pub own_fault: Option<OwnStorageFault>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct ComparisonKey {
    pub suspect_host: Option<NodeName>,
    pub other_hosts: BTreeSet<NodeName>,
    pub page_servers: BTreeSet<NodeName>,
}
