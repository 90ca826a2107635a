//! PostgreSQL 18's stored formats: WAL, data pages, the control file and relation paths. This crate performs no I/O.
//!
//! Parsers borrow from their input. Malformed input gives an [`ErrorKind::Corruption`] error, never a panic. Only the
//! layouts of 64-bit little-endian builds with 8 kB pages are supported.
//!
//! [`ErrorKind::Corruption`]: branchline_types::ErrorKind::Corruption
//!
//! ```
//! use branchline_postgres_format::{Event, SegmentSize, WalDecoder, WalEncoder, WalIdentity};
//! use branchline_types::{LogPosition, Lsn, Timestamp};
//!
//! let start = LogPosition { lsn: Lsn(0x10_0000), ..LogPosition::default() };
//! let identity = WalIdentity { system_identifier: 7, timeline: 1, segment_size: SegmentSize::DEFAULT };
//! let mut encoder = WalEncoder::new(identity, start);
//! let end = encoder.append_completion(750, true, Timestamp(42));
//! let wal = encoder.take_bytes();
//!
//! let mut decoder = WalDecoder::resume_at(start, SegmentSize::DEFAULT);
//! let record = decoder.decode_record(&mut wal.as_slice())?.expect("the input holds a whole record");
//! assert!(matches!(record.decode_event()?, Event::Completion(commit) if commit.xid == 750));
//! assert_eq!(decoder.get_position(), end);
//! # Ok::<(), branchline_types::Error>(())
//! ```

mod bytes;
mod control;
mod event;
mod page;
mod page_residue;
mod path;
mod sequence;
mod slot;
mod start;
mod timeline;
mod wal;
mod xid;

pub use bytes::{ByteReader, Packed, PackedArray, align_to_eight, compute_crc32c};
pub use control::{CONTROL_FILE_PATH, CheckPoint, ClusterState, ControlFile, ServerParameters};
pub use event::{
    Completion, Event, MultixactMember, OriginProgress, Prepare, Slru, StandbyLock, Truncation, encode_two_phase_file,
    format_two_phase_path,
};
pub use page::{
    HEAP_BLOCKS_PER_MAP_PAGE, LINE_POINTER_SIZE, LinePointer, LinePointerState, PAGE_HEADER_SIZE, Page, PageHeader,
};
pub use page_residue::count_items_of_clean_page;
pub use path::{BLOCKS_PER_SEGMENT_FILE, DEFAULT_TABLESPACE, DatabaseDirectory, GLOBAL_TABLESPACE, RelationPath};
pub use sequence::{SEQUENCE_MAGIC, SequenceTuple};
pub use slot::{SLOT_DIRECTORY, SlotState};
pub use start::{PrimaryStart, RunningXid, SparseFile, build_primary_start, build_standby_start};
pub use timeline::{TimelineGap, TimelineHistory, switch_timeline};
pub use wal::{
    BlockImage, BlockReference, ImageCompression, PROMOTION_MARK, RECORD_HEADER_SIZE, Record, RecordBuilder,
    RecordHeader, ResourceManager, SegmentSize, TIME_BARRIER_NAME, WalDecoder, WalEncoder, WalIdentity,
    find_first_record, find_last_whole_record,
};
pub use xid::{FIRST_NORMAL_XID, Xid, is_before_wrapping, widen_xid};

/// An object identifier.
pub type Oid = u32;

/// Returns a corruption error with the formatted message unless the condition holds.
#[macro_export]
macro_rules! ensure_valid {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err($crate::build_corruption_error(format_args!($($message)+)));
        }
    };
}

/// Keeps message formatting out of the parsers' hot paths.
#[cold]
#[inline(never)]
pub fn build_corruption_error(message: std::fmt::Arguments<'_>) -> branchline_types::Error {
    branchline_types::Error::corruption(message)
}
