//! Connects B-tree scans to an `IndexPrefetcher`, through wrappers in the access method's table of functions.
//!
//! A scan gets its state at its first cache miss. `effective_io_concurrency = 0` turns the prefetch off.

#![allow(unsafe_code)]

mod announcements;
mod buffers;
mod descriptor;
mod key_batch;
mod key_list;
mod lookahead;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_compute_shared::{Access, IndexPrefetcher, ScanPage};
use branchline_types::Result;

pub use self::announcements::prefetch_announced_pages;
use self::descriptor::ScanDescriptor;
use self::lookahead::{ScanFiles, ScanLookahead};
use crate::files::{misses, use_page_reader};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys::{self, IndexAmRoutine, IndexScanDescData, ScanDirection};
use crate::server::get_server;

/// Further concurrent scans of one process do not prefetch.
const MAX_SCAN_COUNT: usize = 64;
/// A scan of a table that exceeds the cache bypasses it after filling this fraction.
const CACHE_SHARE_DIVISOR: u64 = 8;

static BUILTINS: &[Interception] = define_interceptions! { wrap_access_method => [bthandler] };

static mut SCANS: Vec<ScanState> = Vec::new();
/// Set while `SCANS` is borrowed. After a PostgreSQL error it stays set until the transaction ends.
static ARE_SCANS_BORROWED: AtomicBool = AtomicBool::new(false);

struct ScanState {
    /// It is only compared, because an aborted subtransaction frees its scans without `amendscan`.
    address: *mut IndexScanDescData,
    files: ScanFiles,
    direction: ScanDirection,
    prefetcher: IndexPrefetcher,
    /// The scan has returned all of its matches, and `prefetcher` is for its next run.
    is_exhausted: bool,
    can_check_keys: Option<bool>,
    max_distance: usize,
    /// The miss count from which heap pages bypass a full cache.
    bypass_miss_count: usize,
}

impl ScanState {
    fn new(scan: ScanDescriptor, files: ScanFiles, direction: ScanDirection) -> Self {
        let capacity_pages = get_server().get_statistics().capacity_pages;
        let exceeds_cache = u64::from(scan.estimate_table_pages()) > capacity_pages;
        Self {
            address: scan.get_pointer(),
            files,
            direction,
            prefetcher: IndexPrefetcher::default(),
            is_exhausted: false,
            can_check_keys: None,
            max_distance: use_page_reader(|reader| reader.get_prediction_limit()),
            bypass_miss_count: if exceeds_cache { (capacity_pages / CACHE_SHARE_DIVISOR) as usize } else { usize::MAX },
        }
    }

    fn replace_prefetcher(&mut self, prefetcher: IndexPrefetcher) {
        for page in self.prefetcher.iterate_requests() {
            use_page_reader(|reader| reader.cancel_prediction(&self.files.get_key(page)));
        }
        self.prefetcher = prefetcher;
        self.can_check_keys = None;
    }

    /// The process has `other_scan_count` further scans with requests, which share the distance.
    fn prefetch_pages(&mut self, scan: ScanDescriptor, other_scan_count: usize) {
        let is_bypassing = self.prefetcher.get_miss_count() >= self.bypass_miss_count;
        let mut lookahead = ScanLookahead {
            scan,
            files: self.files,
            heap_access: if is_bypassing { Access::Scan } else { Access::Random },
            can_check_keys: &mut self.can_check_keys,
            has_predicted_pages: false,
        };
        self.prefetcher.advance_to(&mut lookahead, scan.get_step(), self.max_distance / (other_scan_count + 1));
    }
}

impl Drop for ScanState {
    fn drop(&mut self) {
        self.replace_prefetcher(IndexPrefetcher::default());
    }
}

/// Does nothing in a nested call.
fn use_scans(operation: impl FnOnce(&mut Vec<ScanState>)) {
    if !ARE_SCANS_BORROWED.load(Relaxed) {
        ARE_SCANS_BORROWED.store(true, Relaxed);
        let scans = &raw mut SCANS;
        // SAFETY: the process has one thread, and the flag excludes a second borrow.
        operation(unsafe { &mut *scans });
        ARE_SCANS_BORROWED.store(false, Relaxed);
    }
}

fn is_enabled() -> bool {
    // SAFETY: the process has one thread.
    unsafe { sys::effective_io_concurrency > 0 }
}

pub fn install_hooks() -> Result<()> {
    intercept_builtins(BUILTINS)
}

fn wrap_access_method(call: Call) -> usize {
    let address = call.run_original();
    let routine = std::ptr::with_exposed_provenance_mut(address);
    // SAFETY: `bthandler` allocates a new table at each call.
    unsafe {
        IndexAmRoutine::amgettuple.write_value(routine, Some(get_next_tuple));
        IndexAmRoutine::amendscan.write_value(routine, Some(end_scan));
    }
    address
}

unsafe extern "C" fn get_next_tuple(pointer: *mut IndexScanDescData, direction: ScanDirection) -> bool {
    // SAFETY: this is the scan's `amgettuple`.
    let scan = unsafe { ScanDescriptor::new(pointer) };
    // SAFETY: the arguments are PostgreSQL's.
    let run_original = || unsafe { sys::btgettuple(pointer, direction) };
    if !misses::has_any_miss() || !scan.is_on_logged_user_table() {
        return run_original();
    }
    let files = ScanFiles { table: scan.get_table_file(), index: scan.get_index_file() };
    let is_first_entry = !scan.has_position();
    let has_heap_miss = !is_first_entry && misses::take_miss(&files.get_key(ScanPage::Heap(scan.get_returned_block())));
    let is_found = run_original();
    use_scans(|scans| {
        // A cursor that turns around inside a leaf has no usable sibling link until it leaves that leaf.
        let can_prefetch = is_found && direction == scan.get_direction() && is_enabled();
        let has_miss = || has_heap_miss || misses::has_miss(&files.get_key(ScanPage::Index(scan.get_step().leaf)));
        let index = scans.iter().position(|state| state.address == pointer && state.files == files);
        if index.is_none() {
            if is_first_entry || !can_prefetch || !has_miss() || scans.len() == MAX_SCAN_COUNT {
                return;
            }
            scans.push(ScanState::new(scan, files, direction));
        }
        let index = index.unwrap_or(scans.len() - 1);
        let is_other_active = |state: &&ScanState| state.address != pointer && state.prefetcher.has_heap_requests();
        let other_scan_count = scans.iter().filter(is_other_active).count();
        let state = &mut scans[index];
        if (is_first_entry && !state.is_exhausted) || state.direction != direction {
            state.replace_prefetcher(IndexPrefetcher::default());
        }
        state.direction = direction;
        state.is_exhausted = !is_found;
        if has_heap_miss {
            state.prefetcher.record_miss();
        }
        if can_prefetch {
            state.prefetch_pages(scan, other_scan_count);
        } else if state.is_exhausted {
            state.replace_prefetcher(state.prefetcher.build_successor());
        }
    });
    is_found
}

unsafe extern "C" fn end_scan(pointer: *mut IndexScanDescData) {
    use_scans(|scans| scans.retain(|state| state.address != pointer));
    // SAFETY: the argument is PostgreSQL's.
    unsafe { sys::btendscan(pointer) }
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    if matches!(event, sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE) {
        // No frame of `use_scans` survives the end of a transaction.
        ARE_SCANS_BORROWED.store(false, Relaxed);
        use_scans(Vec::clear);
        misses::clear_misses();
    }
}
