//! The journal's behavior after crashes and failed writes.

use std::os::unix::fs::FileExt;
use std::path::Path;

use branchline_metadata::records::LogCursor;
use branchline_types::{BranchId, DatabaseId, EpochNumber, ErrorKind, Lsn, Result};
use tempfile::TempDir;

use super::journal::{Journal, Origin};
use super::metrics::Metrics;
use super::segment::{Location, SEGMENT_BYTES, read_chunks};
use crate::protocol::messages::{Chunk, EpochKey};

const EPOCH: EpochKey = EpochKey { branch: BranchId::new(DatabaseId(1), 2), number: EpochNumber(3), nonce: 4 };

fn build_chunk(index: u64, length: usize) -> Chunk {
    Chunk {
        start_lsn: Lsn(index << 20),
        cursor: LogCursor::default(),
        bytes: bytes::Bytes::from(vec![index as u8; length]).into(),
    }
}

fn store_chunk(journal: &Journal, chunk: &Chunk) -> Location {
    journal.store_chunks(&[(EPOCH, chunk)], Origin::Writer).unwrap().remove(0).location
}

fn try_open_journal(directory: &Path) -> Result<Journal> {
    Journal::open(directory.into(), Some(1 << 30), Metrics::register_in(&mut Default::default()).into())
}

fn open_journal(directory: &Path) -> (Journal, Vec<Chunk>) {
    let journal = try_open_journal(directory).unwrap();
    let mut chunks = Vec::new();
    journal.replay_segments(|_, stored| read_chunks(&[stored.location], &mut chunks).unwrap()).unwrap();
    chunks.sort_by_key(|chunk| chunk.start_lsn);
    (journal, chunks)
}

fn list_segments(directory: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| !path.ends_with("identity")).collect()
}

#[test]
fn concurrent_appends_are_all_replayed() {
    let directory = TempDir::new().unwrap();
    let (journal, _) = open_journal(directory.path());
    let (identity, chunks): (_, Vec<_>) =
        (journal.get_disk_identity(), (0..200).map(|index| build_chunk(index, 90_000)).collect());
    std::thread::scope(|scope| {
        for part in chunks.chunks(25) {
            scope.spawn(|| part.iter().for_each(|chunk| drop(store_chunk(&journal, chunk))));
        }
    });
    assert_eq!(try_open_journal(directory.path()).err().unwrap().kind, ErrorKind::Refused);
    drop(journal);
    let (journal, replayed) = open_journal(directory.path());
    assert!(replayed == chunks && journal.get_disk_identity() == identity);
}

#[test]
fn a_torn_entry_ends_its_segment() {
    let directory = TempDir::new().unwrap();
    let (journal, _) = open_journal(directory.path());
    let chunks: Vec<_> = (1..4).map(|index| build_chunk(index, 1000)).collect();
    let locations: Vec<_> = chunks.iter().map(|chunk| store_chunk(&journal, chunk)).collect();
    drop(journal);
    let file = std::fs::File::options().write(true).open(&list_segments(directory.path())[0]).unwrap();
    file.write_all_at(&[0; 512], u64::from(locations[1].offset) + 300).unwrap();
    assert_eq!(read_chunks(&locations, &mut Vec::new()).unwrap_err().kind, ErrorKind::Corruption);
    assert_eq!(open_journal(directory.path()).1, chunks[..1]);
}

#[test]
fn a_reused_segment_does_not_replay_its_old_entries() {
    let directory = TempDir::new().unwrap();
    let (journal, _) = open_journal(directory.path());
    let length = SEGMENT_BYTES as usize / 33;
    let mut retained = Vec::new();
    for index in 0..400 {
        retained.push((build_chunk(index, length), store_chunk(&journal, &build_chunk(index, length))));
        retained.drain(..retained.len().saturating_sub(10));
        journal.recycle_segments(journal.list_free_segments()).unwrap();
        journal.preallocate_segments().unwrap();
    }
    assert!(list_segments(directory.path()).len() <= 4);
    drop(journal);
    let (_, replayed) = open_journal(directory.path());
    assert!(retained.iter().all(|(chunk, _)| replayed.contains(chunk)));
    assert!(replayed.iter().all(|chunk| chunk.start_lsn >= Lsn(360 << 20)));
}

#[test]
fn a_failed_write_is_reported_and_later_writes_use_another_segment() {
    let directory = TempDir::new().unwrap();
    let (journal, _) = open_journal(directory.path());
    let chunks: Vec<_> = (1..4).map(|index| build_chunk(index, 1000)).collect();
    store_chunk(&journal, &chunks[0]).segment.simulate_failure();
    // No new segment can be created either, as on a full disk.
    let moved = directory.path().with_extension("moved");
    std::fs::rename(directory.path(), &moved).unwrap();
    let result = journal.store_chunks(&[(EPOCH, &chunks[1])], Origin::Writer);
    std::fs::rename(&moved, directory.path()).unwrap();
    assert!(result.unwrap_err().is_retryable());
    store_chunk(&journal, &chunks[2]);
    drop(journal);
    assert_eq!(open_journal(directory.path()).1, [chunks[0].clone(), chunks[2].clone()]);
}

#[test]
fn a_segment_of_a_later_format_is_refused() {
    let directory = TempDir::new().unwrap();
    std::fs::write(directory.path().join("0.segment"), b"BLJRNL\0\x02....").unwrap();
    let error = try_open_journal(directory.path()).unwrap().replay_segments(|_, _| ()).unwrap_err();
    assert!(error.message.contains("format version 2"), "{error}");
}
