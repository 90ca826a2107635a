//! Makes each request to etcd conditional on its holding this cluster, in a state no older than the process has seen.
//!
//! Every transaction also rewrites [`LAST_CHANGE_KEY`], so that key's revision is the position in the cluster's history.
//! etcd's own revision is not: `etcdutl snapshot restore --bump-revision` raises it in an old state. A [`PeriodRecord`]
//! tells two histories with the same revision apart.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};

use parking_lot::Mutex;
use tokio::sync::watch;

use super::etcd_messages::*;
use crate::records::{ClosedPeriodRecord, ClusterRecord, HistoryPosition, PeriodRecord};
use crate::{Record, Revision, Versioned, format_key};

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
    position: watch::Sender<HistoryPosition>,
    /// A bound whose period is unknown.
    backup_revision: AtomicI64,
    /// The result of the last request that etcd answered.
    violation_message: Mutex<Option<String>>,
}

/// Admits a connection's writes only in a period that began after the connection did.
///
/// etcd goes back in time only by a restart, which closes its connections. So no write extends a period whose later
/// revisions were lost, however little its process has seen. A gRPC proxy hides the restart, but not the new Raft term.
#[derive(Default)]
pub(super) struct WriteBarrier {
    /// Lets one request end the period.
    pub lock: tokio::sync::Mutex<()>,
    observation: Mutex<Option<TermObservation>>,
}

struct TermObservation {
    raft_term: u64,
    first_period_number: u64,
    has_later_period: bool,
}

impl WriteBarrier {
    pub fn observe_period(&self, raft_term: u64, period: PeriodRecord) {
        let first_period_number = period.number;
        match &mut *self.observation.lock() {
            Some(term) if term.raft_term == raft_term => {
                term.has_later_period |= period.number > term.first_period_number
            }
            other => *other = Some(TermObservation { raft_term, first_period_number, has_later_period: false }),
        }
    }

    pub fn is_open(&self) -> bool {
        self.observation.lock().as_ref().is_some_and(|term| term.has_later_period)
    }
}

/// `has_exact_end` requires that no write has followed `position`, which holds for the first writer on an old etcd.
pub(super) fn build_period_end(position: HistoryPosition, has_exact_end: bool) -> TxnRequest {
    let HistoryPosition { period, revision } = position;
    let closed = ClosedPeriodRecord { period, last_revision: has_exact_end.then_some(revision) };
    let mut compare = vec![compare_record(&period)];
    compare.extend(has_exact_end.then(|| Compare::for_revision(LAST_CHANGE_KEY.into(), COMPARE_EQUAL, revision)));
    let success = vec![
        RequestOp::put_value(format_key::<ClosedPeriodRecord>(&closed.get_key()), encode_record(&closed)),
        RequestOp::put_value(format_key::<PeriodRecord>(&()), encode_record(&period.generate_successor())),
        RequestOp::put_value(LAST_CHANGE_KEY.into(), Vec::new()),
    ];
    TxnRequest { compare, success, failure: Vec::new() }
}

/// The conditions of one request.
pub(super) struct Requirement {
    cluster: ClusterRecord,
    /// Read before the request is sent, so that a linearizable reply cannot be older.
    position: HistoryPosition,
    min_revision: Revision,
}

pub(super) enum Verdict {
    /// The request succeeded, or only the caller's own conditions failed.
    Satisfied,
    /// The period has ended, and the request was not applied. It can be repeated from this position.
    LaterPeriod(HistoryPosition),
    Violated(Violation),
}

impl EtcdGuard {
    /// `cluster` must have been written by this release, because etcd compares its bytes.
    pub fn require_cluster(&self, cluster: ClusterRecord, position: HistoryPosition) {
        self.position.send_replace(position);
        self.cluster.set(cluster).expect("a process belongs to one cluster");
    }

    /// `revision` is one that `LAST_CHANGE_KEY` has had.
    pub fn require_backup_revision(&self, revision: Revision) {
        self.backup_revision.fetch_max(revision, Ordering::Relaxed);
    }

    pub(super) fn advance_position(&self, position: HistoryPosition) {
        self.position.send_if_modified(|current| {
            let is_later = position.revision > current.revision;
            if is_later {
                *current = position;
            }
            is_later
        });
    }

    /// Takes each written key of a watch that began after [`Self::require_cluster`], in order.
    pub(super) fn observe_put(&self, pair: &KeyValue) {
        if !pair.key.starts_with(LAST_CHANGE_KEY) || self.cluster.get().is_none() {
            return;
        }
        let period = match pair.key == format_key::<PeriodRecord>(&()) {
            true => serde_json::from_slice(&pair.value).ok(),
            false => (pair.key == LAST_CHANGE_KEY).then(|| self.position.borrow().period),
        };
        if let Some(period) = period {
            self.advance_position(HistoryPosition { period, revision: pair.mod_revision });
        }
    }

    pub fn subscribe_position(&self) -> watch::Receiver<HistoryPosition> {
        self.position.subscribe()
    }

    pub(super) fn get_requirement(&self) -> Option<Requirement> {
        let (cluster, position) = (*self.cluster.get()?, *self.position.borrow());
        let min_revision = position.revision.max(self.backup_revision.load(Ordering::Relaxed));
        Some(Requirement { cluster, position, min_revision })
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

fn encode_record(record: &impl Record) -> Vec<u8> {
    serde_json::to_vec(record).expect("records serialize as JSON")
}

fn decode_record<R: Record>(pair: Option<&KeyValue>) -> Option<Versioned<R>> {
    Some(Versioned { value: serde_json::from_slice(&pair?.value).ok()?, revision: pair?.mod_revision })
}

fn compare_record<R: Record<Key = ()>>(record: &R) -> Compare {
    let (key, value) = (format_key::<R>(&()), Some(encode_record(record)));
    Compare { result: COMPARE_EQUAL, target: TARGET_VALUE, key, mod_revision: None, value }
}

impl Requirement {
    /// The period of a request that succeeded.
    pub fn get_period(&self) -> PeriodRecord {
        self.position.period
    }

    pub fn add_conditions(&self, request: &mut TxnRequest) {
        let period = &self.position.period;
        let is_current = Compare::for_revision(LAST_CHANGE_KEY.into(), COMPARE_GREATER, self.min_revision - 1);
        request.compare.extend([compare_record(&self.cluster), is_current, compare_record(period)]);
        let keys = [
            format_key::<ClusterRecord>(&()),
            LAST_CHANGE_KEY.into(),
            format_key::<PeriodRecord>(&()),
            format_key::<ClosedPeriodRecord>(&period.get_closed_key()),
        ];
        request.failure = keys.map(|key| RequestOp::read_range(KeyRange::for_key(key))).into();
    }

    fn build_rollback_mark(&self) -> TxnRequest {
        let value = encode_record(&ClusterRecord { is_rolled_back: true, ..self.cluster });
        let success = vec![RequestOp::put_value(format_key::<ClusterRecord>(&()), value)];
        // A write is ordered by Raft, so a member that answered a read wrongly cannot mark a current etcd.
        let is_outdated = Compare::for_revision(LAST_CHANGE_KEY.into(), COMPARE_LESS, self.min_revision);
        TxnRequest { compare: vec![compare_record(&self.cluster), is_outdated], success, failure: Vec::new() }
    }

    fn check_history(&self, [last_change, period, closed]: [Option<&KeyValue>; 3]) -> Verdict {
        let revision = last_change.map_or(0, |pair| pair.mod_revision);
        let rollback_mark = match decode_record::<PeriodRecord>(period).map(|period| period.value) {
            _ if revision < self.min_revision => Some(self.build_rollback_mark()),
            Some(period) if period == self.position.period => return Verdict::Satisfied,
            Some(period) if !self.position.has_diverged(Some(period), decode_record(closed).as_ref()) => {
                return Verdict::LaterPeriod(HistoryPosition { period, revision });
            }
            // Of two histories, this process may have seen the old one.
            _ => None,
        };
        Verdict::Violated(Violation { message: ROLLBACK_MESSAGE.to_owned(), rollback_mark })
    }

    pub fn check_response(&self, response: &TxnResponse) -> Verdict {
        if response.succeeded {
            return Verdict::Satisfied;
        }
        let get_pair = |index: usize| response.responses.get(index)?.range.as_ref()?.kvs.first();
        let message = match decode_record::<ClusterRecord>(get_pair(0)).map(|cluster| cluster.value) {
            None => "etcd has lost its contents; stop all nodes, and run `branchline metadata restore`".to_owned(),
            Some(cluster) if cluster == self.cluster => return self.check_history([1, 2, 3].map(get_pair)),
            Some(cluster) if cluster.id.is_some() && cluster.id != self.cluster.id => {
                "etcd holds another cluster than when this node started".to_owned()
            }
            Some(cluster) if cluster.is_rolled_back || cluster.restore_count < self.cluster.restore_count => {
                ROLLBACK_MESSAGE.to_owned()
            }
            Some(_) => "etcd was restored or replaced while this node ran; restart the node".to_owned(),
        };
        Verdict::Violated(Violation { message, rollback_mark: None })
    }
}
