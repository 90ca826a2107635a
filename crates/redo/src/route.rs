//! The choice of the shards that receive a record.

use branchline_postgres_format::{Event, GLOBAL_TABLESPACE, Record, ResourceManager};
use branchline_types::{Key, ShardFilter};

use crate::heap;
use crate::record_type::{find_record_type, is_access_method};

const HEAP_OPCODE_MASK: u8 = 0x70;
const HEAP_INPLACE_OPCODE: u8 = 0x70;

/// `pg_database` is the only shared catalog that PostgreSQL updates in place.
#[inline]
pub fn is_database_row_update(record: &Record) -> bool {
    record.header.resource_manager == ResourceManager::HEAP
        && record.header.info & HEAP_OPCODE_MASK == HEAP_INPLACE_OPCODE
        && record.iterate_blocks().any(|block| block.file.relation.tablespace == GLOBAL_TABLESPACE)
}

/// How much of a record a shard needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Skip,
    /// The first shard must see every XID, to know which are assigned.
    HeaderOnly,
    Whole,
}

/// A record that cannot be classified goes to every shard, so that each of them stops with an error.
#[inline]
pub fn route_record(record: &Record, filter: &ShardFilter) -> Route {
    let is_needed =
        if record.has_blocks() { changes_shard_page(record, filter) } else { changes_shard_state(record, filter) };
    // The first shard keeps transaction status for a database that an unfinished DROP DATABASE has marked.
    if is_needed || (filter.is_first_shard() && is_database_row_update(record)) {
        Route::Whole
    } else if filter.is_first_shard() && record.header.xid != 0 {
        Route::HeaderOnly
    } else {
        Route::Skip
    }
}

#[inline]
fn changes_shard_page(record: &Record, filter: &ShardFilter) -> bool {
    record.iterate_blocks().any(|reference| filter.contains_page(&Key::for_page(reference.file, reference.block)))
        || find_record_type(record.header.resource_manager, record.header.info).is_none()
        || heap::find_map_change(record).map_or(true, |change| {
            change.is_some_and(|change| change.iterate_pages().any(|key| filter.contains_page(&key)))
        })
}

fn changes_shard_state(record: &Record, filter: &ShardFilter) -> bool {
    let manager = record.header.resource_manager;
    match record.decode_event() {
        Ok(Event::None) if is_access_method(manager) => find_record_type(manager, record.header.info).is_none(),
        _ if filter.is_first_shard() => true,
        // DROP DATABASE removes its files before it commits, so every shard needs to see how it ends.
        Ok(Event::Completion(completion)) if completion.is_flush_forced || !completion.is_commit => true,
        Ok(Event::Completion(completion)) => !completion.dropped_relations.is_empty(),
        // A shutdown checkpoint and a promotion end every open transaction.
        Ok(Event::EndOfRecovery { .. }) => true,
        _ if record.is_promotion_mark() => true,
        Ok(Event::Checkpoint { is_shutdown, .. }) => is_shutdown,
        Ok(_) => matches!(manager, ResourceManager::STORAGE | ResourceManager::DATABASE | ResourceManager::TABLESPACE),
        Err(_) => true,
    }
}
