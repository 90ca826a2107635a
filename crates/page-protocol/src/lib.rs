//! The page servers' data-path protocol, with a blocking client that starts no threads.
//!
//! - A page read returns no change after its `lsn`, and every change up to its `not_modified_since`.
//! - A reply repeats its keys, and the client rejects a reply that does not match its request.
//! - After an `Unavailable` error the caller retries. After `Fenced` it first reloads its [`ShardRoutes`].
//!
//! ```no_run
//! # use branchline_page_protocol::*;
//! # use branchline_types::*;
//! # fn read_page(routes: ShardRoutes, credential: branchline_wire::Credential, branch: BranchId, key: Key) -> Result<()> {
//! let mut connection = PageConnection::connect(routes.get_address(&key), &credential)?;
//! let lsn = Lsn(0x100_0028);
//! let (keys, is_compressed) = (vec![key], connection.should_compress(1));
//! let (not_modified_since, is_background, has_low_priority) = (lsn, false, false);
//! connection.send_read(ReadRequest { branch, lsn, not_modified_since, keys, is_compressed, is_background, has_low_priority })?;
//! connection.receive_pages(|page| println!("{:?} last changed at {}", page.key, page.version))?;
//! # Ok(()) }
//! ```

mod connection;
mod import;
mod link_speed;
mod messages;
mod page_reply;
mod routes;
mod slru;
mod small_file;
mod start_state;
mod summary;

pub use connection::PageConnection;
pub use import::{Importer, import_data_directory, is_stored_file};
pub use messages::{
    ByteString, INGEST_WAIT_TIMEOUT, ImportId, ImportItem, MAX_BATCH_PAGES, MAX_PENDING_REQUESTS, READ_TIMEOUT,
    ReadRequest, Request, ShardTarget,
};
pub use page_reply::{Page, encode_page_reply};
pub use routes::{ShardRoute, ShardRoutes};
pub use slru::{SLRU_KEY_KIND, SLRU_SEGMENT_PAGES, SlruSegment, get_slru_key, parse_slru_path};
pub use small_file::{
    FileChange, MAX_SMALL_FILE_BYTES, SLOT_LOG_PREFIX, SmallFile, TIMELINE_HISTORY_PATH, decode_file_change,
    encode_file_change,
};
pub use start_state::{
    ClusterState, DirectoryListing, ForkSize, ShardStartState, StartState, fetch_start_state, fetch_start_state_within,
};
pub use summary::{
    decode_batch_summary, decode_sequence_rewind, decode_transaction_summary, encode_batch_summary,
    encode_sequence_rewind, encode_transaction_summary,
};
