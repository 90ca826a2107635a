//! Fetches a standby's SLRU segments before its promotion.
//!
//! Replay opens only the newest ones, but pages from storage have no hint bits, so the first reader of a row needs the
//! status of its writer. All backends that need a missing segment wait for the same round trip.

use std::fs::{self, File};
use std::io;

use branchline_postgres_format::Slru;

/// A segment has 256 kB.
fn get_max_segment_count(slru: Slru) -> usize {
    match slru {
        // That covers the default `autovacuum_freeze_max_age`.
        Slru::Xact => 200,
        Slru::MultixactOffsets | Slru::MultixactMembers => 32,
        // Only SQL functions read older timestamps.
        Slru::CommitTimestamps => 1,
    }
}

pub fn load_status_files() -> io::Result<()> {
    for slru in Slru::ALL {
        let entries = fs::read_dir(slru.get_directory())?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        // A name is a hexadecimal number with at least four digits.
        paths.sort_by_cached_key(|path| (path.as_os_str().len(), path.clone()));
        // `crate::files` fetches a segment when it is opened.
        paths.iter().rev().take(get_max_segment_count(slru)).try_for_each(|path| File::open(path).map(drop))?;
    }
    Ok(())
}
