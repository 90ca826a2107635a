//! Announces a statement's pages to the shim, which requests them together. A temporary branch has none of them cached.
//!
//! An announcement is only a hint. The shim validates it, so an outdated list of indexes costs only cache misses.

use std::fmt::Write;

use branchline_compute_shared::{
    PREFETCH_BLOCKS_SETTING, PREFETCH_KEY_SEPARATOR, PREFETCH_KEYS_SETTING, PREFETCH_VALUE_SEPARATOR,
};
use branchline_postgres_format::Oid;
use itertools::Itertools;
use tokio_postgres::types::Type;

use crate::catalog::Table;
use crate::heap_records::Tid;
use crate::session::{Row, Session, SqlResult, TID_PLAN};
use crate::values::is_inexact;

/// The pages of one statement, with those of several indexes, fit in the cache of a temporary branch.
const MAX_PART_BLOCKS: usize = 1024;
/// A B-tree refuses a longer key unless it is compressible.
const MAX_VALUE_BYTES: usize = 2704;

/// Splits `items` into parts whose pages stay cached from their announcement until their use.
pub fn split_by_blocks<T>(items: &mut [T], get_block: impl Fn(&T) -> u32) -> impl Iterator<Item = &mut [T]> {
    let mut block_count = 0usize;
    items.chunk_by_mut(move |left, right| {
        let is_same_block = get_block(left) == get_block(right);
        block_count += usize::from(!is_same_block);
        is_same_block || !block_count.is_multiple_of(MAX_PART_BLOCKS)
    })
}

/// Returns the condition for the rows at `tids`.
pub fn format_tid_condition(tids: impl Iterator<Item = Tid>) -> String {
    let list = tids.format_with(",", |(block, offset), write| write(&format_args!("\"({block},{offset})\"")));
    format!("ctid = ANY ('{{{list}}}')")
}

async fn send_announcement(session: &Session, setting: &str, announcement: &str) -> SqlResult<()> {
    let parameters = [(&setting as _, Type::TEXT), (&announcement as _, Type::TEXT)];
    session.client.query_typed("SELECT FROM set_config($1, $2, false)", &parameters).await?;
    session.execute_statements(&format!("SET {setting} FROM CURRENT; RESET {setting}")).await
}

pub async fn prefetch_blocks(session: &Session, table: Oid, blocks: impl Iterator<Item = u32>) -> SqlResult<()> {
    let blocks = blocks.dedup().join(" ");
    if blocks.is_empty() {
        return Ok(());
    }
    send_announcement(session, PREFETCH_BLOCKS_SETTING, &format!("{table} {blocks}")).await
}

/// Covers each index of `table` that starts with one of `column_numbers`, which describe the values of `rows`.
///
/// A row's TID locates its entry among equal keys.
pub async fn prefetch_keys<'a>(
    session: &Session,
    table: Oid,
    column_numbers: &[i16],
    rows: impl Iterator<Item = (Option<Tid>, &'a Row)> + Clone,
) -> SqlResult<()> {
    let is_usable = |value: &&str| {
        value.len() <= MAX_VALUE_BYTES
            && !is_inexact(value)
            && !value.contains([PREFETCH_KEY_SEPARATOR, PREFETCH_VALUE_SEPARATOR])
    };
    for (index, key_numbers) in &session.load_storage(table).await?.indexes {
        let find_position = |number| column_numbers.iter().position(|other| other == number);
        let positions = Vec::from_iter(key_numbers.iter().map_while(find_position));
        if positions.is_empty() {
            continue;
        }
        let mut announcement = format!("{index} ");
        for (tid, row) in rows.clone() {
            if let Some((block, offset)) = tid {
                write!(announcement, "{block} {offset}").expect("a String accepts any text");
            }
            for &position in &positions {
                announcement.push(PREFETCH_VALUE_SEPARATOR);
                announcement
                    .extend(row[position].as_deref().filter(is_usable).into_iter().flat_map(|text| ["=", text]));
            }
            announcement.push(PREFETCH_KEY_SEPARATOR);
        }
        if let Some(announcement) = announcement.strip_suffix(PREFETCH_KEY_SEPARATOR) {
            send_announcement(session, PREFETCH_KEYS_SETTING, announcement).await?;
        }
    }
    Ok(())
}

/// Covers the TOAST values that the rows at `tids` have in the columns with `column_indexes`. It reads those rows.
pub async fn prefetch_toast_values(
    session: &Session,
    table: &Table,
    column_indexes: impl Iterator<Item = usize>,
    tids: impl Iterator<Item = Tid>,
) -> SqlResult<()> {
    let calls = column_indexes.map(|index| format!("pg_column_toast_chunk_id({})", table.columns[index].quoted_name));
    let calls = Vec::from_iter(calls).join(", ");
    let Some(toast_table) = session.load_storage(table.oid).await?.toast_table.filter(|_| !calls.is_empty()) else {
        return Ok(());
    };
    let condition = format_tid_condition(tids);
    let query =
        format!("SELECT unnest(array_remove(ARRAY[{calls}], NULL))::text FROM ONLY {} WHERE {condition}", table.name);
    session.execute_statements(TID_PLAN).await?;
    let rows = session.client.query_typed(&query, &[]).await?;
    session.restore_settings().await?;
    let keys = Vec::from_iter(rows.iter().map(|row| vec![row.get(0)]));
    prefetch_keys(session, toast_table, &[1], keys.iter().map(|key| (None, key))).await
}
