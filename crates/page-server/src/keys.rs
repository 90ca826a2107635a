//! The key space of a shard, and how deltas apply to each kind of key. The numbers are part of the stored format.
//!
//! | Kind | Value | Shards |
//! |---|---|---|
//! | 1 | Relation page | The one that its stripe hashes to |
//! | 2 | SLRU page | The first |
//! | 3 | The `Relations` and `DatabaseCommands` documents, and the `ImportId` | Each has its own |
//! | 4 | The `Transactions`, `Files` and `Subtransactions` documents | The first |
//! | 5 | The index of `history` | The first |

use std::ops::RangeInclusive;

use branchline_page_protocol::SLRU_KEY_KIND;
use branchline_page_store::{KeyRange, Materializer};
use branchline_postgres_format::{DatabaseDirectory, Page};
use branchline_types::{Error, Fork, Key, KeyKind, Lsn, PAGE_SIZE, RelationFork, RelationId, Result, ShardFilter};

use crate::state::slru_patch;

const SHARD_DOCUMENT_KIND: KeyKind = KeyKind(3);
const CLUSTER_DOCUMENT_KIND: KeyKind = KeyKind(4);
pub const HISTORY_KIND: KeyKind = KeyKind(5);

const fn get_document_key(kind: KeyKind, index: u32) -> Key {
    Key { kind, tablespace: 0, database: 0, relation: index, fork: 0, block: 0 }
}

pub const RELATIONS_KEY: Key = get_document_key(SHARD_DOCUMENT_KIND, 0);
pub const DATABASE_COMMANDS_KEY: Key = get_document_key(SHARD_DOCUMENT_KIND, 1);
pub const IMPORT_ID_KEY: Key = get_document_key(SHARD_DOCUMENT_KIND, 2);
pub const TRANSACTIONS_KEY: Key = get_document_key(CLUSTER_DOCUMENT_KIND, 0);
pub const FILES_KEY: Key = get_document_key(CLUSTER_DOCUMENT_KIND, 1);
pub const SUBTRANSACTIONS_KEY: Key = get_document_key(CLUSTER_DOCUMENT_KIND, 2);
pub const DOCUMENT_KEYS: [Key; 5] =
    [RELATIONS_KEY, DATABASE_COMMANDS_KEY, TRANSACTIONS_KEY, FILES_KEY, SUBTRANSACTIONS_KEY];

/// They contain every key that ingest reads at its start.
const INGEST_STATE_RANGES: [KeyRange; 4] = [
    KeyRange { first: RELATIONS_KEY, last: Key { kind: CLUSTER_DOCUMENT_KIND, ..KeyRange::ALL.last } },
    get_history_range(0),
    get_history_range(6),
    get_history_range(9),
];

const fn get_history_range(relation: u32) -> KeyRange {
    let first = get_document_key(HISTORY_KIND, relation);
    KeyRange { first, last: Key { block: u32::MAX, ..first } }
}

pub fn get_fork_range(file: RelationFork, first_block: u32) -> RangeInclusive<Key> {
    Key::for_page(file, first_block)..=Key::for_page(file, u32::MAX)
}

pub fn get_relation_range(relation: RelationId) -> RangeInclusive<Key> {
    let first = Key::for_page(RelationFork { relation, fork: Fork::Main }, 0);
    first..=Key { fork: u8::MAX, block: u32::MAX, ..first }
}

pub fn get_directory_range(DatabaseDirectory { tablespace, database }: DatabaseDirectory) -> RangeInclusive<Key> {
    let first = Key { kind: KeyKind::RELATION_PAGE, tablespace, database, relation: 0, fork: 0, block: 0 };
    first..=Key { relation: u32::MAX, fork: u8::MAX, block: u32::MAX, ..first }
}

pub fn is_page_key(key: &Key) -> bool {
    key.kind == KeyKind::RELATION_PAGE || key.kind == SLRU_KEY_KIND
}

pub fn is_key_in_shard(key: &Key, filter: &ShardFilter) -> bool {
    match key.kind {
        KeyKind::RELATION_PAGE => filter.contains_page(key),
        SHARD_DOCUMENT_KIND => true,
        _ => filter.is_first_shard(),
    }
}

pub fn build_length_error(key: &Key, length: usize) -> Error {
    Error::corruption(format!("page {key:?} has {length} bytes, expected {PAGE_SIZE}"))
}

/// An empty `value` becomes a page of zeros.
pub fn convert_to_page<'a>(key: &Key, value: &'a mut Vec<u8>) -> Result<&'a mut Page> {
    if value.is_empty() {
        value.resize(PAGE_SIZE, 0);
    }
    let length = value.len();
    value.as_mut_slice().try_into().map_err(|_| build_length_error(key, length))
}

pub struct ShardMaterializer(pub ShardFilter);

impl Materializer for ShardMaterializer {
    fn apply_delta(&self, key: &Key, lsn: Lsn, delta: &[u8], value: &mut Vec<u8>) -> Result<()> {
        match key.kind {
            KeyKind::RELATION_PAGE => branchline_redo::apply_delta(convert_to_page(key, value)?, key, lsn, delta),
            SLRU_KEY_KIND => slru_patch::apply_patch(convert_to_page(key, value)?, delta),
            SHARD_DOCUMENT_KIND | CLUSTER_DOCUMENT_KIND => {
                value.extend_from_slice(delta);
                Ok(())
            }
            _ => Err(Error::corruption(format!("key {key:?} has an unknown kind"))),
        }
    }

    fn is_value_bounded(&self, key: &Key) -> bool {
        is_page_key(key)
    }

    fn get_duplicated_ranges(&self) -> &[KeyRange] {
        &INGEST_STATE_RANGES
    }

    fn is_key_owned(&self, key: &Key) -> bool {
        is_key_in_shard(key, &self.0)
    }
}
