//! The WAL byte stream and its records.
//!
//! The stream consists of 8 kB pages, grouped into segments. Each page starts with a header. Records start at multiples
//! of eight bytes, and continue after the header of the next page.

mod block;
mod decoder;
mod encoder;
mod record;
mod resource_manager;
mod segment;
#[cfg(test)]
mod tests;

pub use block::{BlockImage, BlockReference, ImageCompression};
pub use decoder::{WalDecoder, find_first_record, find_last_whole_record};
pub use encoder::{RecordBuilder, WalEncoder};
pub(crate) use record::MAX_RECORD_LENGTH;
pub use record::{PROMOTION_MARK, RECORD_HEADER_SIZE, Record, RecordHeader, TIME_BARRIER_NAME};
pub use resource_manager::ResourceManager;
pub(crate) use resource_manager::{standby_opcode, xact_opcode, xlog_opcode};
pub use segment::{SegmentSize, WalIdentity};
