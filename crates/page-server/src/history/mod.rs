//! The first shard's index of notable commits and of the commit rate.
//!
//! It consists of ordinary versioned values, so a branch inherits exactly the commits before its fork point. Each table
//! is a ring of keys, which bounds its size with no cleanup. Values are `postcard`, after a format version byte.
//!
//! | `relation` | `block` | Value |
//! |---|---|---|
//! | 0 | 0 | [`Counters`] |
//! | 0 | 1 | The summaries of transactions that have not ended, by XID |
//! | 0 | 2 | The same for batches |
//! | 0 | 3 | The number of closed runs of batches |
//! | 0 | 4 and up | The open `BatchRun`s |
//! | 1 | A sequence number, modulo `COMMIT_CAPACITY` | `NotableCommit`, in log order |
//! | 2, 3, 4 | An interval's number, modulo `INTERVAL_CAPACITY` | [`Interval`] of a second, a minute and an hour |
//! | 5 | A sequence number, modulo `CLOSED_RUN_CAPACITY` | A closed, notable `BatchRun` |
//! | 6 | 0 | The number of sequence rewinds |
//! | 6 | 1 | The number of the first rewind of each transaction that has not ended, by XID |
//! | 7 | A sequence number, modulo `REWIND_CAPACITY` | The LSN of a `SequenceRewind`, and the rewind |
//! | 8 | The same | That rewind's `Option<RewindCause>`. Earlier releases stored none |
//! | 9 | 0 | The number of commits that have row counts |
//! | 9 | 1 | The latest batch's time among the runs that were discarded |
//! | 10 | A sequence number, modulo `COMMIT_CAPACITY` | The `NotableCommit` of each batch, notable or not, in log order |
//! | 11 | The same | That batch's `RunMembership`. Earlier releases stored none |
//! | 12 | As for relation 1 | The LSN that starts that commit's run. Earlier releases stored none |

mod forks;
mod members;
mod recorder;
mod rewinds;
mod runs;
mod search;
mod unindexed_runs;
mod xids;

use branchline_page_store::{Branch, ReadClass, ValueKind, WriteBatch};
use branchline_types::{BranchId, Error, Key, Lsn, Result, Timestamp};
pub use forks::describe_fork;
pub use recorder::HistoryRecorder;
pub use rewinds::{has_unfinished_prepared, list_sequence_rewinds};
pub use search::{count_commits, list_related_runs, list_run_commits, search_history};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use xids::{find_prepared_xid, get_next_xid, widen_xids};

use crate::attachment::Attachments;
use crate::keys::HISTORY_KIND;

const FORMAT_VERSION: u8 = 1;
const COMMIT_CAPACITY: u64 = 1 << 20;
const INTERVAL_CAPACITY: i64 = 1 << 14;
const INTERVAL_SECONDS: [i64; 3] = [1, 60, 3600];
const MICROS_PER_SECOND: i64 = 1_000_000;

const COUNTERS_KEY: Key = build_key(0, 0);
const PENDING_KEY: Key = build_key(0, 1);
const PENDING_BATCHES_KEY: Key = build_key(0, 2);
const BATCH_COUNT_KEY: Key = build_key(9, 0);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Counters {
    /// The running maximum of commit and abort stamps.
    commit_time: Timestamp,
    commit_count: u64,
    notable_count: u64,
    /// The latest interval of each length.
    intervals: [Interval; 3],
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Interval {
    number: i64,
    commit_count: u64,
}

const fn build_key(relation: u32, block: u32) -> Key {
    Key { kind: HISTORY_KIND, tablespace: 0, database: 0, relation, fork: 0, block }
}

fn get_commit_key(sequence_number: u64) -> Key {
    build_key(1, (sequence_number % COMMIT_CAPACITY) as u32)
}

fn get_commit_run_key(sequence_number: u64) -> Key {
    build_key(12, (sequence_number % COMMIT_CAPACITY) as u32)
}

fn get_batch_key(sequence_number: u64) -> Key {
    build_key(10, (sequence_number % COMMIT_CAPACITY) as u32)
}

fn get_membership_key(sequence_number: u64) -> Key {
    build_key(11, (sequence_number % COMMIT_CAPACITY) as u32)
}

fn get_interval_key(level: usize, number: i64) -> Key {
    build_key(2 + level as u32, number.rem_euclid(INTERVAL_CAPACITY) as u32)
}

fn get_interval_number(level: usize, time: Timestamp) -> i64 {
    time.0.div_euclid(INTERVAL_SECONDS[level] * MICROS_PER_SECOND)
}

fn put_value(batch: &mut WriteBatch, key: Key, lsn: Lsn, value: &impl Serialize) {
    let bytes = postcard::to_extend(value, vec![FORMAT_VERSION]).expect("a value serializes into memory");
    batch.put_value(key, lsn, ValueKind::Image, &bytes);
}

/// Opens the branch in the first shard, and waits until `lsn` is ingested.
async fn open_branch_at(attachments: &Attachments, id: BranchId, lsn: Lsn) -> Result<Branch> {
    let shard = attachments.find_shard(id.get_database(), |shard| shard.filter.is_first_shard()).await?;
    let branch = shard.open_branch(id).await?;
    shard.run_while_attached(shard.wait_for_lsn(&branch, lsn)).await?;
    Ok(branch.store.clone())
}

async fn read_values<T: DeserializeOwned>(branch: &Branch, keys: &[Key], lsn: Lsn) -> Result<Vec<Option<T>>> {
    let decode_value = |key: &Key, bytes: &[u8]| {
        let value = bytes.strip_prefix(&[FORMAT_VERSION]).and_then(|bytes| postcard::from_bytes(bytes).ok());
        value.ok_or_else(|| Error::corruption(format!("history value {key:?} is not of format {FORMAT_VERSION}")))
    };
    let values = branch.read_values(keys, lsn, ReadClass::Demand).await?;
    keys.iter().zip(values).map(|(key, value)| value.map(|value| decode_value(key, &value.bytes)).transpose()).collect()
}

async fn read_or_default<T: DeserializeOwned + Default>(branch: &Branch, key: Key, lsn: Lsn) -> Result<T> {
    Ok(read_values(branch, &[key], lsn).await?.pop().flatten().unwrap_or_default())
}
