//! The storage logic of one PostgreSQL server, and the memory that its processes share with their agent.
//!
//! The shim turns file operations into calls of [`PageReader`], [`SharedServer::write_page`] and
//! [`SharedServer::append_wal`]. The agent forwards WAL to the log, and publishes what the log and etcd tell it.
//!
//! - Only final WAL bytes reach the agent, each exactly once.
//! - A page read returns what PostgreSQL last wrote, apart from hints, whether or not the page was evicted.
//! - The page cache holds nothing that exists nowhere else, so any process can evict any page, and a failing cache
//!   file costs only time.
//! - Every page that is read back from the local disk is verified against a checksum, and every relation file against a
//!   second copy of its size.
//! - No wait outlasts [`SharedServer::close`], even if a process died while it held a lock.
//!
//! ```no_run
//! # use branchline_compute_shared::{ServerConfig, SharedServer};
//! # use branchline_types::{LogPosition, Lsn, Result};
//! # fn append_durably(_: Lsn, _: &[u8]) -> Result<()> { Ok(()) }
//! # fn run(config: ServerConfig, start: LogPosition) -> Result<()> {
//! let server = SharedServer::create("server/shim".as_ref(), config)?;
//! server.begin_writing(start);
//! while let Some((lsn, bytes)) = server.take_wal(1 << 20)? {
//!     append_durably(lsn, &bytes)?;
//!     server.set_committed_lsn(lsn + bytes.len() as u64);
//! }
//! # Ok(())
//! # }
//! ```

mod branch_password;
mod commit_times;
mod configuration_files;
mod duties;
mod huge_pages;
mod job_gate;
mod jobs;
mod lease;
mod local_files;
mod lock_transfer;
mod memory;
mod pages;
mod placeholder;
mod process_classes;
mod read_index;
mod release;
mod routing;
mod server;
mod settings;
mod slot_log;
mod socket_permits;
mod statement_hash;
mod sync;
mod terminations;
mod unlogged;
mod virtual_files;
mod wal;
mod wal_service;

#[cfg(test)]
mod testing;

pub use branch_password::{BranchLogin, VerifierCheck, derive_verifier, verify_scram_proof};
pub use configuration_files::{
    AUTO_CONFIGURATION_PATH, CONFIGURATION_PATH, CONFIGURATION_PATHS, append_checksum, strip_checksum,
};
pub use duties::Duty;
pub use huge_pages::{HUGE_PAGE_BYTES, collapse_huge_page, map_aligned};
pub use job_gate::JobGate;
pub use jobs::{ConnectionKey, JobAdmission};
pub use local_files::{
    DiskReserve, FileError, LocalFile, MAPPING_DIRECTORY, MappingFile, SizeKey, compute_page_checksum,
};
pub use pages::{
    Access, Backend, BufferedPage, CANCEL_DELAY, HotPage, IndexPrefetcher, IndexScan, LoadBatch, PageLoader,
    PageRanking, PageReader, ReadClass, Readahead, ScanPage, ScanStep, Statistics,
};
pub use placeholder::{
    FileClass, classify_new_file, list_logged_forks, load_slru_file, mark_relation_logged, resolve_file_class,
};
pub use process_classes::ProcessClass;
pub use read_index::ReadRounds;
pub use release::{CatalogState, RouteState};
pub use routing::{Routing, WriteFence};
pub use server::{ServerConfig, SharedServer};
pub use settings::{EARLY_RELEASE_SETTING, ENFORCED_SETTINGS, PIPELINED_COMMIT_SETTING};
pub use slot_log::{DROPPED_SLOT_PREFIX, SlotChange, SlotLog};
pub use statement_hash::hash_statement;
pub use unlogged::{FLUSH_UNLOGGED_SQL, STAGING_DIRECTORY, UnloggedState, format_staged_name};
pub use wal::WalBatches;
pub use wal_service::{
    ARCHIVE_REQUEST, ARCHIVER_VARIABLE, CLAIM_REQUEST, HISTORY_REQUEST, WAL_SERVICE_PORT, call_wal_service,
    encode_wal_service_reply,
};

/// The name of a server's shared directory, which is a sibling of its data directory.
pub const SHARED_DIRECTORY_NAME: &str = "shim";
/// The name of the shim in that directory.
pub const SHIM_LIBRARY_NAME: &str = "libbranchline_shim.so";
/// A session on the Unix socket with this `application_name` takes none of the `max_connections` process slots.
pub const AGENT_APPLICATION_NAME: &str = "branchline agent";
/// An agent's transaction lists in this setting, one on each line, the tables for which `history` shows `REVERT`.
pub const REVERTED_TABLES_SETTING: &str = "branchline.reverted_tables";
/// The prefix of the logical message in which a reversal lists its rows. A new layout of that needs a new prefix.
pub const REVERSAL_MARKER_PREFIX: &str = "branchline.revert.v1";
/// Starts the `XLOG_NOOP` record that lists, as little-endian OIDs, the tables that its transaction wrote without heap records.
pub const UNLOGGED_WRITES_MAGIC: &[u8] = b"BLNOWAL\x01";
/// The OID of the role as which a superuser's `COPY` runs, or zero. Setting it also makes functions run as their owners.
pub const COPY_ROLE_SETTING: &str = "branchline.copy_role";
/// Starts the name of each schema in which `table restore` fills its tables.
pub const STAGING_SCHEMA_PREFIX: &str = "branchline_restore_";
/// A table's OID and block numbers, separated by spaces. Setting it in an agent's session prefetches those pages.
pub const PREFETCH_BLOCKS_SETTING: &str = "branchline.prefetch_blocks";
/// Like [`PREFETCH_BLOCKS_SETTING`], with a B-tree's OID, a space and keys. A key's first field is empty or a TID's two numbers,
/// separated by a space. Each further field is `=` and the text of a leading column's value, or is empty for null.
pub const PREFETCH_KEYS_SETTING: &str = "branchline.prefetch_keys";
pub const PREFETCH_KEY_SEPARATOR: char = '\x1e';
pub const PREFETCH_VALUE_SEPARATOR: char = '\x1f';
/// The environment variable that tells the shim its inherited descriptors, separated by commas.
pub const DESCRIPTORS_VARIABLE: &str = "BRANCHLINE_DESCRIPTORS";
/// Returns once the log has committed all WAL in a primary's buffers. It requires a superuser.
pub const FLUSH_WAL_SQL: &str = "SET branchline.run_task = flush_wal";
/// Makes the session ignore `pg_terminate_backend` and `pg_cancel_backend` once a later statement has succeeded.
pub const IGNORE_SIGNALS_SQL: &str = "SET branchline.run_task = ignore_signals";
/// Makes a primary log the changed pages of its free-space maps, without the cost of a checkpoint. It requires a superuser.
pub const LOG_FREE_SPACE_SQL: &str = "SET branchline.run_task = log_free_space";
/// Makes a primary write and log `pg_stat/pgstat.stat`. It requires a superuser.
pub const WRITE_STATISTICS_SQL: &str = "SET branchline.run_task = write_statistics";
/// Makes `pg_stat_statements` write its file, if it is loaded. It requires a superuser.
pub const WRITE_STATEMENT_STATISTICS_SQL: &str = "SET branchline.run_task = write_statement_statistics";
/// Records the contents of `shared_buffers` for [`SharedServer::rank_pages`]. It requires a superuser.
pub const LIST_BUFFERS_SQL: &str = "SET branchline.run_task = list_buffers";
/// Allocates all of the server's shared memory as huge pages. It requires a superuser.
pub const USE_HUGE_PAGES_SQL: &str = "SET branchline.run_task = use_huge_pages";
/// Fetches the newest segments of `pg_xact` and the other status files.
pub const LOAD_STATUS_FILES_SQL: &str = "SET branchline.run_task = load_status_files";
/// Makes a primary log a record that ends in a later WAL page. It requires a superuser.
pub const FILL_WAL_PAGE_SQL: &str = "SET branchline.run_task = fill_wal_page";
/// Logs the replication slots' latest positions. It requires a superuser.
pub const SAVE_SLOTS_SQL: &str = "SET branchline.run_task = save_slots";

/// Returns the statement that gives a standby a replication slot, from its state in hexadecimal. It requires a superuser.
pub fn format_restore_slot_sql(hex_state: &str) -> String {
    format!("SET branchline.run_task = 'restore_slot {hex_state}'")
}
