//! Writing runs. A flush, a merge and a bulk load all push key histories through one pipeline on its own thread:
//!
//! ```text
//! Rewriter: Cleaner (drops unretained changes) -> Imager (bounds chains) -> RunWriter (blocks, layers, uploads)
//! ```

mod cleaner;
mod cost_sketch;
mod cursor;
mod history_check;
mod imager;
mod job;
mod merge;
mod pacer;
mod run_writer;
mod uploads;

use std::ops::Range;
use std::sync::Arc;

use branchline_types::{Key, Lsn, Result};

use self::cleaner::Cleaner;
pub(crate) use self::cost_sketch::CostSketch;
pub(crate) use self::cursor::{RunCursor, Source};
use self::history_check::HistoryTrace;
use self::imager::Imager;
pub(crate) use self::job::{Job, JobKind, retry_request, run_job};
pub(crate) use self::merge::merge_runs;
pub(crate) use self::pacer::Pacer;
pub(crate) use self::run_writer::{RunPlan, RunWriter};
use crate::deletions::DeletionSet;
use crate::format::history::HistorySegment;
use crate::memory_layer::MemoryLayer;
use crate::retention::Retention;
use crate::run::Run;

/// The earlier values that the images of one window need are read in one parallel round.
const WINDOW_BYTES: usize = 16 << 20;

/// Part of one key's history, in `Rewriter::window_bytes`.
struct Piece {
    key: Key,
    previous_lsn: Lsn,
    range: Range<usize>,
}

struct Rewriter<'a> {
    cleaner: Cleaner<'a>,
    imager: Imager<'a>,
    input_trace: HistoryTrace<'a>,
    output_deletions: &'a DeletionSet,
    pieces: Vec<Piece>,
    window_bytes: Vec<u8>,
    current_key: Option<Key>,
}

impl<'a> Rewriter<'a> {
    /// `deletions` are the range deletions of the input.
    fn new(
        job: &'a Job,
        writer: RunWriter<'a>,
        deletions: &'a DeletionSet,
        output_deletions: &'a DeletionSet,
        retention: &'a Retention,
    ) -> Self {
        let is_oldest = writer.plan.is_oldest();
        Self {
            cleaner: Cleaner::new(&*job.branch.shard.materializer, retention, deletions, is_oldest),
            imager: Imager::new(job, writer, deletions, HistoryTrace::new(retention, output_deletions, is_oldest)),
            input_trace: HistoryTrace::new(retention, deletions, is_oldest),
            output_deletions,
            pieces: Vec::new(),
            window_bytes: Vec::new(),
            current_key: None,
        }
    }

    /// Histories must arrive in (key, LSN) order.
    fn push_history(&mut self, key: Key, history: HistorySegment<'_>) -> Result<()> {
        let start = self.window_bytes.len();
        self.window_bytes.extend_from_slice(history.bytes);
        self.pieces.push(Piece { key, previous_lsn: history.previous_lsn, range: start..self.window_bytes.len() });
        if self.window_bytes.len() + size_of_val(&*self.pieces) >= WINDOW_BYTES {
            self.process_window()?;
        }
        Ok(())
    }

    fn process_window(&mut self) -> Result<()> {
        let Self { cleaner, imager, input_trace, pieces, window_bytes, current_key, .. } = self;
        let get_history = |piece: &Piece| HistorySegment {
            previous_lsn: piece.previous_lsn,
            bytes: &window_bytes[piece.range.clone()],
        };
        let groups =
            || pieces.chunk_by(|a, b| a.key == b.key).map(|group| (group[0].key, group.iter().flat_map(get_history)));
        let carried_costs = imager.prepare_window(groups())?;
        for ((key, changes), carried_cost) in groups().zip(carried_costs) {
            if *current_key != Some(key) {
                Self::finish_key(current_key.replace(key), cleaner, imager, input_trace)?;
                input_trace.start_key(&key);
                cleaner.start_key(key);
                imager.start_key(key, carried_cost);
            }
            for change in changes {
                input_trace.record_change(change.lsn, change.kind);
                cleaner.push_change(change, imager)?;
            }
        }
        pieces.clear();
        window_bytes.clear();
        Ok(())
    }

    fn finish_key(
        key: Option<Key>,
        cleaner: &mut Cleaner,
        imager: &mut Imager<'a>,
        input_trace: &mut HistoryTrace<'a>,
    ) -> Result<()> {
        cleaner.release_changes(imager)?;
        key.map_or(Ok(()), |key| input_trace.check_output(&key, &mut imager.output_trace))
    }

    fn finish_run(mut self) -> Result<Arc<Run>> {
        self.process_window()?;
        Self::finish_key(self.current_key, &mut self.cleaner, &mut self.imager, &mut self.input_trace)?;
        self.imager.into_writer().finish_run(self.output_deletions.clone())
    }
}

pub(crate) fn write_memory_layer(job: &Job, layer: &MemoryLayer) -> Result<Arc<Run>> {
    let start_lsn = layer.start_lsn;
    let end_lsn = layer.get_end_lsn();
    let input_bytes = layer.get_byte_count() as u64;
    let writer = RunWriter::new(job, RunPlan::new(start_lsn, end_lsn, 0, input_bytes));
    let stripes = layer.lock_stripes();
    let deletions = layer.lock_deletions();
    let retention = Retention::default();
    let mut histories: Vec<_> =
        stripes.iter().flat_map(|stripe| stripe.iter()).map(|(key, history)| (*key, history)).collect();
    histories.sort_unstable_by_key(|(key, _)| *key);
    let mut rewriter = Rewriter::new(job, writer, &deletions, &deletions, &retention);
    rewriter.imager.carry_costs_between_runs();
    for (key, history) in histories {
        history.iterate_segments().try_for_each(|segment| rewriter.push_history(key, segment))?;
    }
    rewriter.finish_run()
}
