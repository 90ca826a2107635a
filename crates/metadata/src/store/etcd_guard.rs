//! Makes each request to etcd conditional on its holding this cluster, in a state no older than the process has seen.
//!
//! Every transaction also rewrites [`LAST_CHANGE_KEY`], so that key's revision is the position in the cluster's history.
//! etcd's own revision is not: `etcdutl snapshot restore --bump-revision` raises it in an old state.

use std::sync::OnceLock;

use parking_lot::Mutex;
use tokio::sync::watch;

use super::etcd_messages::*;
use crate::records::ClusterRecord;
use crate::{Revision, format_key};

pub const LAST_CHANGE_KEY: &str = "branchline/v1/last-change/";
pub const ROLLBACK_MESSAGE: &str = "etcd has gone back in time, and its records can lack commits and refer to deleted \
    data; stop all nodes, then bring back etcd's current disks, or empty etcd and run `branchline metadata restore`";

pub(super) struct Violation {
    pub message: String,
    /// Sets `ClusterRecord::is_rolled_back`.
    pub rollback_mark: Option<TxnRequest>,
}

/// It checks nothing until [`Self::require_cluster`] is called.
#[derive(Default)]
pub struct EtcdGuard {
    cluster: OnceLock<ClusterRecord>,
    min_revision: watch::Sender<Revision>,
    /// The result of the last request that etcd answered.
    violation_message: Mutex<Option<String>>,
}

/// The conditions of one request.
pub(super) struct Requirement {
    cluster: ClusterRecord,
    /// Read before the request is sent, so that a linearizable reply cannot be older.
    min_revision: Revision,
}

impl EtcdGuard {
    /// `cluster` must have been written by this release, because etcd compares its bytes.
    pub fn require_cluster(&self, cluster: ClusterRecord) {
        self.cluster.set(cluster).expect("a process belongs to one cluster");
    }

    /// `revision` is one that `LAST_CHANGE_KEY` has had.
    pub fn raise_min_revision(&self, revision: Revision) {
        if self.cluster.get().is_some() {
            self.min_revision.send_if_modified(|current| std::mem::replace(current, revision.max(*current)) < revision);
        }
    }

    pub fn subscribe_min_revision(&self) -> watch::Receiver<Revision> {
        self.min_revision.subscribe()
    }

    pub(super) fn get_requirement(&self) -> Option<Requirement> {
        Some(Requirement { cluster: *self.cluster.get()?, min_revision: *self.min_revision.borrow() })
    }

    pub(super) fn is_violated(&self) -> bool {
        self.violation_message.lock().is_some()
    }

    pub(super) fn record_result(&self, violation: Option<&Violation>) {
        let message = violation.map(|violation| violation.message.clone());
        let previous_message = std::mem::replace(&mut *self.violation_message.lock(), message.clone());
        if let Some(message) = message.filter(|message| Some(message) != previous_message.as_ref()) {
            tracing::error!("this node does not use etcd: {message}");
        }
    }
}

fn encode_cluster(cluster: &ClusterRecord) -> Vec<u8> {
    serde_json::to_vec(cluster).expect("records serialize as JSON")
}

impl Requirement {
    fn compare_cluster(&self) -> Compare {
        let (key, value) = (format_key::<ClusterRecord>(&()), Some(encode_cluster(&self.cluster)));
        Compare { result: COMPARE_EQUAL, target: TARGET_VALUE, key, mod_revision: None, value }
    }

    pub fn add_conditions(&self, request: &mut TxnRequest) {
        let is_current = Compare::for_revision(LAST_CHANGE_KEY.into(), COMPARE_GREATER, self.min_revision - 1);
        request.compare.extend([self.compare_cluster(), is_current]);
        let keys = [format_key::<ClusterRecord>(&()), LAST_CHANGE_KEY.into()];
        request.failure = keys.map(|key| RequestOp::read_range(KeyRange::for_key(key))).into();
    }

    /// Returns `None` if `response` is a success, or if only the caller's own conditions failed.
    pub fn find_violation(&self, response: &TxnResponse) -> Option<Violation> {
        if response.succeeded {
            return None;
        }
        let get_pair = |index: usize| response.responses.get(index)?.range.as_ref()?.kvs.first();
        let cluster = get_pair(0).and_then(|pair| serde_json::from_slice::<ClusterRecord>(&pair.value).ok());
        let revision = get_pair(1).map_or(0, |pair| pair.mod_revision);
        let mut rollback_mark = None;
        let message = match cluster {
            None => "etcd has lost its contents; stop all nodes, and run `branchline metadata restore`".to_owned(),
            Some(cluster) if cluster == self.cluster && revision >= self.min_revision => return None,
            Some(cluster) if cluster == self.cluster => {
                let value = encode_cluster(&ClusterRecord { is_rolled_back: true, ..cluster });
                let success = vec![RequestOp::put_value(format_key::<ClusterRecord>(&()), value)];
                // A write is ordered by Raft, so a member that answered a read wrongly cannot mark a current etcd.
                let is_outdated = Compare::for_revision(LAST_CHANGE_KEY.into(), COMPARE_LESS, self.min_revision);
                let compare = vec![self.compare_cluster(), is_outdated];
                rollback_mark = Some(TxnRequest { compare, success, failure: Vec::new() });
                ROLLBACK_MESSAGE.to_owned()
            }
            Some(cluster) if cluster.id.is_some() && cluster.id != self.cluster.id => {
                "etcd holds another cluster than when this node started".to_owned()
            }
            Some(cluster) if cluster.is_rolled_back || cluster.restore_count < self.cluster.restore_count => {
                ROLLBACK_MESSAGE.to_owned()
            }
            Some(_) => "etcd was restored or replaced while this node ran; restart the node".to_owned(),
        };
        Some(Violation { message, rollback_mark })
    }
}
