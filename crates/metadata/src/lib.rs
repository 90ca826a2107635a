//! Typed records and transactions in etcd.
//!
//! Each record type is a table of JSON values. Reads through [`Metadata`] are linearizable. A [`TableCache`] follows a
//! table asynchronously and may be stale, so a decision that affects safety is a [`Transaction`] that requires the
//! revisions it was based on.
//!
//! ```
//! # use branchline_metadata::{Metadata, Transaction, records::HorizonRecord};
//! # use branchline_types::*;
//! # tokio::runtime::Runtime::new().unwrap().block_on(async {
//! let metadata = Metadata::create_in_memory();
//! let branch = BranchId::new(DatabaseId(1), 1);
//! let current = metadata.get_record::<HorizonRecord>(&branch).await?;
//! let horizon = HorizonRecord { branch, lsn: Lsn(64), time: Timestamp(0) };
//! let transaction = Transaction::new().require_current(&branch, current.as_ref()).put_record(&horizon);
//! assert!(metadata.commit_transaction(transaction.clone()).await?.is_some());
//! assert!(metadata.commit_transaction(transaction).await?.is_none());
//! # Ok::<(), Error>(()) }).unwrap();
//! ```

mod backup_barrier;
mod backup_progress;
mod cache;
mod client;
pub mod migrations;
pub mod pins;
pub mod placement;
mod record;
pub mod records;
mod retry;
pub mod store;
mod transaction;
mod unknown_records;
pub mod wal_pins;

pub use backup_progress::BackupProgress;
pub use cache::{Change, TableCache};
pub use client::Metadata;
pub use record::{KEY_ROOT, Record, RecordKey, Revision, Versioned, format_key};
pub use retry::{retry_while_unavailable, wait_before_retry};
pub use store::etcd::EtcdConfig;
pub use transaction::Transaction;
pub use unknown_records::decode_whole_record;
