//! The last read of each relation in this transaction that waited for a page server without having been predicted.
//!
//! Relations share entries by their number. A collision only delays a prefetch.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use branchline_types::Key;

const ENTRY_COUNT: usize = 127;
/// No relation has the number 0.
const EMPTY_ENTRY: u64 = 0;

static HAS_ANY_MISS: AtomicBool = AtomicBool::new(false);
static ENTRIES: [AtomicU64; ENTRY_COUNT] = [const { AtomicU64::new(EMPTY_ENTRY) }; ENTRY_COUNT];

fn get_entry(key: &Key) -> &'static AtomicU64 {
    &ENTRIES[key.relation as usize % ENTRY_COUNT]
}

fn encode_entry(key: &Key) -> u64 {
    u64::from(key.relation) << 32 | u64::from(key.block)
}

pub fn record_miss(key: &Key) {
    HAS_ANY_MISS.store(true, Relaxed);
    get_entry(key).store(encode_entry(key), Relaxed);
}

pub fn has_any_miss() -> bool {
    HAS_ANY_MISS.load(Relaxed)
}

pub fn has_miss(key: &Key) -> bool {
    get_entry(key).load(Relaxed) == encode_entry(key)
}

/// Returns true once for each miss.
pub fn take_miss(key: &Key) -> bool {
    let has_miss = has_miss(key);
    if has_miss {
        get_entry(key).store(EMPTY_ENTRY, Relaxed);
    }
    has_miss
}

pub fn clear_misses() {
    if has_any_miss() {
        HAS_ANY_MISS.store(false, Relaxed);
        ENTRIES.iter().for_each(|entry| entry.store(EMPTY_ENTRY, Relaxed));
    }
}
