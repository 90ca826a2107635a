//! Durable storage of chunks, with one fsync for the appends of all branches.
//!
//! The journal has no thread of its own. A caller that finds no flush in progress writes everything that is queued, so
//! an uncontended append is stored by the thread that read it from its socket.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use branchline_types::{Error, Result, ResultExt};
use parking_lot::{Condvar, Mutex, MutexGuard};

use super::capacity::{compute_default_limit, measure_file_system};
use super::metrics::Metrics;
use super::segment::{Entry, Location, SEGMENT_BYTES, SEGMENT_HEADER_BYTES, Segment, describe_chunk, sync_directory};
use crate::protocol::messages::{Chunk, EpochKey};
use crate::protocol::replica::StoredChunk;

const MIN_SPARE_SEGMENTS: usize = 2;
const MAX_SPARE_SEGMENTS: usize = 16;
/// A deletion can hold the disk for milliseconds while it discards the blocks. Commits get the time in between.
const DELETION_INTERVAL: Duration = Duration::from_millis(5);
const IDENTITY_PREFIX: &str = "branchline log disk v1 ";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Writer,
    /// May exceed the size limit, because an open epoch's tail cannot be archived until it is recovered.
    Recoverer,
}

struct PendingWrite {
    segment: Arc<Segment>,
    offset: u64,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct State {
    /// The segment that takes new entries, and the offset of the next one.
    active: Option<(Arc<Segment>, u64)>,
    /// Every segment that was ever active, until it is free.
    used: Vec<Arc<Segment>>,
    spares: Vec<Segment>,
    pending: Vec<PendingWrite>,
    /// Receives the result of the flush that takes `pending`.
    pending_result: Arc<OnceLock<Result<()>>>,
    is_flushing: bool,
}

pub struct Journal {
    directory: PathBuf,
    max_segment_count: usize,
    disk_identity: u64,
    state: Mutex<State>,
    flushed: Condvar,
    metrics: Arc<Metrics>,
    /// Excludes other processes from `directory`.
    _lock: File,
}

/// Returns the random number that names this disk, and writes one if the disk is new.
pub fn load_disk_identity(directory: &Path) -> Result<u64> {
    let path = directory.join("identity");
    match fs::read_to_string(&path) {
        Ok(text) => text
            .strip_prefix(IDENTITY_PREFIX)
            .and_then(|number| u64::from_str_radix(number.trim_end(), 16).ok())
            .ok_or_else(|| Error::corruption(format!("{} is not \"{IDENTITY_PREFIX}NUMBER\"", path.display()))),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let identity = rand::random::<u64>();
            let temporary_path = path.with_extension("new");
            fs::write(&temporary_path, format!("{IDENTITY_PREFIX}{identity:016x}\n"))?;
            File::open(&temporary_path)?.sync_all()?;
            fs::rename(&temporary_path, &path)?;
            directory.ancestors().take(3).filter(|path| path.is_dir()).try_for_each(sync_directory)?;
            Ok(identity)
        }
        Err(error) => Err(error.into()),
    }
}

impl Journal {
    pub fn open(directory: PathBuf, max_bytes: Option<u64>, metrics: Arc<Metrics>) -> Result<Self> {
        fs::create_dir_all(&directory)?;
        let max_bytes = max_bytes.map_or_else(|| compute_default_limit(&directory), Ok)?;
        metrics.max_journal_bytes.set(i64::try_from(max_bytes).unwrap_or(i64::MAX));
        let lock = File::open(&directory)?;
        lock.try_lock().map_err(|error| Error::refused(format!("another log server may be using it: {error}")))?;
        Ok(Self {
            disk_identity: load_disk_identity(&directory)?,
            max_segment_count: max_bytes.div_ceil(SEGMENT_BYTES).max(1) as usize,
            directory,
            state: Mutex::default(),
            flushed: Condvar::new(),
            metrics,
            _lock: lock,
        })
    }

    pub fn get_disk_identity(&self) -> u64 {
        self.disk_identity
    }

    pub fn get_max_bytes(&self) -> u64 {
        SEGMENT_BYTES.saturating_mul(self.max_segment_count as u64)
    }

    /// Returns how much the journal can grow within its limit and its disk. It blocks on the disk.
    pub fn measure_free_bytes(&self) -> Result<u64> {
        let file_system = measure_file_system(&self.directory)?;
        Ok(self.get_max_bytes().saturating_sub(self.get_used_bytes()).min(file_system.f_bavail * file_system.f_frsize))
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().used.len() as u64 * SEGMENT_BYTES
    }

    /// Passes every chunk of earlier processes to `visit`, in no particular order. Call it once, before any append.
    pub fn replay_segments(&self, mut visit: impl FnMut(EpochKey, StoredChunk<Location>)) -> Result<()> {
        let mut entries = fs::read_dir(&self.directory)?.collect::<Result<Vec<_>, _>>()?;
        entries.retain(|entry| entry.path().extension().is_some_and(|extension| extension == "segment"));
        // Oldest first, so that replicas mostly append to their indexes.
        entries.sort_by_cached_key(|entry| entry.metadata().and_then(|metadata| metadata.modified()).ok());
        for path in entries.iter().map(fs::DirEntry::path) {
            let segment = Segment::replay_file(path.clone(), &mut visit).add_context(|| path.display().to_string())?;
            self.state.lock().used.push(segment);
        }
        Ok(())
    }

    /// Returns once `chunks` are durable. After an error, any of them may be absent.
    pub fn store_chunks(&self, chunks: &[(EpochKey, &Chunk)], origin: Origin) -> Result<Vec<StoredChunk<Location>>> {
        if chunks.is_empty() {
            return Ok(Vec::new());
        }
        let entries: Vec<_> = chunks.iter().map(|(epoch, chunk)| Entry::encode_chunk(epoch, chunk)).collect();
        let mut state = self.state.lock();
        if origin == Origin::Writer && state.used.len() > self.max_segment_count {
            let limit = self.get_max_bytes();
            return Err(Error::unavailable(format!(
                "max_journal_bytes={limit} is used up by WAL that is not archived"
            )));
        }
        let mut stored_chunks = Vec::with_capacity(chunks.len());
        for (entry, (_, chunk)) in entries.iter().zip(chunks) {
            stored_chunks.push(describe_chunk(chunk, self.queue_entry(&mut state, entry)?));
        }
        let result = state.pending_result.clone();
        loop {
            match result.get() {
                Some(result) => return result.clone().map(|()| stored_chunks),
                None if state.is_flushing => self.flushed.wait(&mut state),
                None => self.flush_pending(&mut state),
            }
        }
    }

    fn queue_entry(&self, state: &mut State, entry: &Entry) -> Result<Location> {
        let length = entry.get_length();
        state.active.take_if(|(segment, offset)| segment.has_failed() || *offset + u64::from(length) > SEGMENT_BYTES);
        let (segment, offset) = match state.active.take() {
            Some(active) => active,
            None => (self.activate_segment(state)?, SEGMENT_HEADER_BYTES),
        };
        if !state.pending.last().is_some_and(|write| Arc::ptr_eq(&write.segment, &segment)) {
            state.pending.push(PendingWrite { segment: segment.clone(), offset, bytes: Vec::new() });
        }
        entry.append_salted(&segment, &mut state.pending.last_mut().expect("a write is pending").bytes);
        state.active = Some((segment.clone(), offset + u64::from(length)));
        Ok(Location { segment, offset: offset as u32, length })
    }

    fn activate_segment(&self, state: &mut State) -> Result<Arc<Segment>> {
        let segment = Arc::new(state.spares.pop().map_or_else(|| Segment::create(&self.directory, false), Ok)?);
        state.used.push(segment.clone());
        Ok(segment)
    }

    fn flush_pending(&self, state: &mut MutexGuard<State>) {
        let writes = std::mem::take(&mut state.pending);
        let result = std::mem::take(&mut state.pending_result);
        state.is_flushing = true;
        MutexGuard::unlocked(state, || {
            let started_at = Instant::now();
            // Every write is attempted: one that is skipped would leave a gap in a segment that has not failed.
            let results = writes.iter().map(|write| write.segment.write_durably(write.offset, &write.bytes));
            result.get_or_init(|| results.fold(Ok(()), Result::and));
            self.metrics.flush_seconds.observe(started_at.elapsed().as_secs_f64());
            self.metrics.written_bytes.inc_by(writes.iter().map(|write| write.bytes.len() as u64).sum());
        });
        state.is_flushing = false;
        self.flushed.notify_all();
    }

    /// Returns the segments that no chunk refers to, oldest first. They stay free, and count towards the limit until
    /// they are recycled.
    pub fn list_free_segments(&self) -> Vec<Arc<Segment>> {
        self.state.lock().used.iter().filter(|segment| Arc::strong_count(segment) == 1).cloned().collect()
    }

    fn get_spare_count(&self) -> usize {
        self.state.lock().spares.len()
    }

    /// Reuses or deletes `free_segments`. Until then, a restart finds their chunks again.
    pub fn recycle_segments(&self, free_segments: Vec<Arc<Segment>>) -> Result<()> {
        for segment in free_segments {
            self.state.lock().used.retain(|used| !Arc::ptr_eq(used, &segment));
            let mut segment = Arc::into_inner(segment).expect("a free segment gains no reference");
            if segment.is_preallocated
                && self.get_spare_count() < MAX_SPARE_SEGMENTS
                && segment.reset_contents().is_ok()
            {
                self.state.lock().spares.push(segment);
            } else {
                segment.delete_file()?;
                std::thread::sleep(DELETION_INTERVAL);
            }
        }
        Ok(())
    }

    pub fn preallocate_segments(&self) -> Result<()> {
        for _ in self.get_spare_count()..MIN_SPARE_SEGMENTS {
            let segment = Segment::create(&self.directory, true)?;
            self.state.lock().spares.push(segment);
        }
        Ok(())
    }
}
