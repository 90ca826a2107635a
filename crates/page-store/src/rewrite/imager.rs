//! Replaces a delta with an image wherever a key's chain of deltas gets too costly to replay.

use branchline_types::{Error, Key, Lsn, Result};
use foldhash::HashMap;

use super::history_check::HistoryTrace;
use super::{Job, JobKind, RunWriter};
use crate::CachedRead;
use crate::deletions::DeletionSet;
use crate::format::history::{Change, HistoryBuffer};
use crate::read::{Access, ReadClass};

/// What the current key's unapplied changes apply to.
#[derive(PartialEq, Eq)]
enum Origin {
    /// The key's value at the start of the run, which has not been read.
    EarlierRuns,
    /// `Imager::value`.
    Value,
    /// Reading or replaying failed, so the key gets no image before its next base. Reads of it report the failure.
    Unknown,
}

pub(super) struct Imager<'a> {
    job: &'a Job,
    writer: RunWriter<'a>,
    pub output_trace: HistoryTrace<'a>,
    deletions: &'a DeletionSet,
    threshold: usize,
    is_carrying_costs: bool,
    /// After one failed read, a flush no longer waits for the object store.
    is_cache_only: bool,
    /// Values at the start of the run, for keys of the current window. `None` marks a failed read.
    earlier_values: HashMap<Key, Option<Vec<u8>>>,
    key: Option<Key>,
    /// The key's range deletions after its last change, latest first.
    deletion_lsns: Vec<Lsn>,
    origin: Origin,
    value: Vec<u8>,
    unapplied_changes: HistoryBuffer,
    /// The replay cost since the last base, and the cost above which an image is due.
    cost: usize,
    max_cost: usize,
}

impl<'a> Imager<'a> {
    pub fn new(
        job: &'a Job,
        writer: RunWriter<'a>,
        deletions: &'a DeletionSet,
        output_trace: HistoryTrace<'a>,
    ) -> Self {
        // Where two runs meet, two chains below the threshold join. Twice the threshold adds no image there.
        let threshold = 2 * job.branch.get_tuning().image_threshold_bytes;
        Self {
            job,
            writer,
            output_trace,
            deletions,
            threshold,
            is_carrying_costs: false,
            is_cache_only: false,
            earlier_values: HashMap::default(),
            key: None,
            deletion_lsns: Vec::new(),
            origin: Origin::EarlierRuns,
            value: Vec::new(),
            unapplied_changes: HistoryBuffer::default(),
            cost: 0,
            max_cost: threshold,
        }
    }

    /// Makes each key continue from its cost at the previous flush.
    pub fn carry_costs_between_runs(&mut self) {
        self.is_carrying_costs = true;
        self.threshold = self.job.branch.get_tuning().image_threshold_bytes;
    }

    /// Reads the earlier values that the window's images need. Returns the cost that each key starts with.
    pub fn prepare_window<'b>(
        &mut self,
        window: impl Iterator<Item = (Key, impl Iterator<Item = Change<'b>>)>,
    ) -> Result<Vec<usize>> {
        let branch = &self.job.branch;
        let mut carried_costs = Vec::new();
        let mut due_keys = Vec::new();
        for (key, mut changes) in window {
            let mut cost = 0;
            let has_base = changes.any(|change| {
                cost += if change.is_base() { 0 } else { change.get_replay_cost() };
                change.is_base()
            });
            // A key that has a base anyway gets no second image shortly before it.
            let is_carried = self.is_carrying_costs && !has_base;
            let carried_cost = if is_carried { branch.shard.node.cost_sketch.get_cost(branch.id, &key) } else { 0 };
            carried_costs.push(carried_cost);
            if carried_cost + cost > self.threshold && self.key != Some(key) {
                due_keys.push(key);
            }
        }
        self.read_earlier_values(&due_keys)?;
        Ok(carried_costs)
    }

    fn read_earlier_values(&mut self, keys: &[Key]) -> Result<()> {
        let (branch, lsn) = (&self.job.branch, self.writer.plan.start_lsn);
        let read_values = async {
            tokio::select! {
                biased;
                result = branch.read_values(keys, lsn, Access::Internal, ReadClass::Background) => Ok(result),
                () = self.job.wait_for_stall() => Ok(Err(Error::unavailable("ingest cannot wait for the object store"))),
            }
        };
        if !self.is_cache_only {
            match self.job.block_on(read_values)? {
                Ok(values) => {
                    let values =
                        values.into_iter().map(|value| Some(value.map(|value| value.bytes).unwrap_or_default()));
                    self.earlier_values = keys.iter().copied().zip(values).collect();
                    return Ok(());
                }
                Err(error) => self.report_failure(&error),
            }
        }
        self.is_cache_only = self.job.kind == JobKind::Flush;
        let read_cached_value = |key: &Key| {
            let mut value = Vec::new();
            let result = branch.read_cached_value(key, lsn, Access::Internal, &mut value);
            (*key, result.is_ok_and(|read| read != CachedRead::NotCached).then_some(value))
        };
        self.earlier_values = keys.iter().map(read_cached_value).collect();
        Ok(())
    }

    fn report_failure(&self, error: &Error) {
        tracing::warn!(branch = %self.job.branch.id, %error, "cannot build an image; keeping the deltas");
    }

    pub fn start_key(&mut self, key: Key, carried_cost: usize) {
        self.finish_key();
        self.key = Some(key);
        self.output_trace.start_key(&key);
        self.deletion_lsns = self.deletions.list_deletion_lsns(&key);
        self.reset_chain(self.threshold);
        (self.origin, self.cost) = (Origin::EarlierRuns, carried_cost);
    }

    fn finish_key(&self) {
        if let Some(key) = self.key.filter(|_| self.is_carrying_costs) {
            self.job.branch.shard.node.cost_sketch.set_cost(self.job.branch.id, &key, self.cost);
        }
    }

    fn reset_chain(&mut self, max_cost: usize) {
        self.value.clear();
        self.unapplied_changes.clear();
        (self.origin, self.cost, self.max_cost) = (Origin::Value, 0, max_cost);
    }

    pub fn push_change(&mut self, change: Change<'_>) -> Result<()> {
        let key = self.key.expect("start_key precedes push_change");
        if self.deletion_lsns.last().is_some_and(|&lsn| lsn <= change.lsn) {
            self.deletion_lsns.truncate(self.deletion_lsns.partition_point(|&lsn| lsn > change.lsn));
            self.reset_chain(self.threshold);
        }
        if change.is_base() {
            self.reset_chain(change.get_cost_allowance(self.threshold));
        } else {
            self.cost += change.get_replay_cost();
        }
        let mut output = change;
        if self.origin != Origin::Unknown {
            self.unapplied_changes.push_change(change);
            if self.cost > self.max_cost && self.materialize_value(&key)? {
                self.max_cost = self.threshold.max(self.value.len());
                if self.cost > self.max_cost {
                    self.cost = 0;
                    self.job.branch.get_storage().metrics.created_images.inc();
                    output = Change::for_image(change.lsn, &self.value);
                }
            }
        }
        self.output_trace.record_change(output.lsn, output.kind);
        self.writer.push_change(&key, output)
    }

    /// Brings `value` up to the last change. Returns false if that failed.
    fn materialize_value(&mut self, key: &Key) -> Result<bool> {
        if self.origin == Origin::EarlierRuns {
            if !self.earlier_values.contains_key(key) {
                // The key began in an earlier window. The values of the current window are still needed.
                let window_values = std::mem::take(&mut self.earlier_values);
                self.read_earlier_values(&[*key])?;
                self.earlier_values.extend(window_values);
            }
            let value = self.earlier_values.remove(key).flatten();
            self.origin = if value.is_some() { Origin::Value } else { Origin::Unknown };
            self.value = value.unwrap_or_default();
        }
        let changes = self.unapplied_changes.get_history();
        let materializer = &*self.job.branch.shard.materializer;
        if self.origin == Origin::Value
            && let Err(error) = changes.apply_changes(materializer, key, &mut self.value)
        {
            self.report_failure(&error);
            self.origin = Origin::Unknown;
        }
        self.unapplied_changes.clear();
        Ok(self.origin == Origin::Value)
    }

    pub fn into_writer(self) -> RunWriter<'a> {
        self.finish_key();
        self.writer
    }
}
