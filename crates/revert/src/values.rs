//! Reads the rows' versions before and after the mistake, in as few states as possible.

use std::cell::RefCell;
use std::collections::BTreeMap;

use branchline_types::{Error, Result};
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tokio_postgres::error::SqlState;
use tokio_postgres::{SimpleQueryMessage, SimpleQueryRow};

use crate::catalog::{Column, Table, load_tables};
use crate::chains::{ChainIndex, StateIndex, Version};
use crate::collections::{LargeVec, collect_items};
use crate::heap_records::Tid;
use crate::mistake::Mistake;
use crate::prefetch::{format_tid_condition, prefetch_blocks, prefetch_toast_values, split_by_blocks};
use crate::session::{Row, Session, SqlError, SqlResult, TID_PLAN, copy_row};
use crate::spool::{Spool, SpoolEntry};

const MAX_CONCURRENT_SNAPSHOTS: usize = 4;
pub const DEFAULT_READER_COUNT: usize = 4;
const ROWS_PER_READ: usize = 20_000;
/// Fetching a page takes about as long as reading this many rows.
const ROWS_PER_FETCHED_PAGE: usize = 10;

/// No text has this character. It follows one from which the stored value cannot be parsed, and precedes the identity of the row's
/// version. So such a value equals no value of another version.
const INEXACT_SEPARATOR: char = '\0';

pub fn is_inexact(text: &str) -> bool {
    text.contains(INEXACT_SEPARATOR)
}

pub fn remove_inexact_suffix(value: Option<String>) -> Option<String> {
    value.map(|mut text| {
        text.truncate(text.find(INEXACT_SEPARATOR).unwrap_or(text.len()));
        text
    })
}

pub fn format_tid((block, offset): Tid) -> String {
    format!("({block},{offset})")
}

fn parse_version(row: &SimpleQueryRow) -> Result<(Tid, u32)> {
    let parse_fields = || {
        let (block, offset) = row.get(0)?.trim_matches(['(', ')']).split_once(',')?;
        Some(((block.parse().ok()?, offset.parse().ok()?), row.get(1)?.parse().ok()?))
    };
    parse_fields().ok_or_else(|| Error::internal("a row has no ctid or xmin"))
}

/// Returns for each visible version at the TIDs of `condition` the indexes of the columns whose texts do not reproduce its values.
/// It is `None` for a table whose texts all do.
async fn find_inexact_columns(
    session: &Session,
    table: &Table,
    condition: &str,
) -> SqlResult<Option<HashMap<(Tid, u32), Vec<usize>>>> {
    let build_check =
        |(index, column): (_, &Column)| Some((index, column.format_exactness_check(&column.quoted_name)?));
    let (indexes, checks): (Vec<usize>, Vec<_>) = table.columns.iter().enumerate().filter_map(build_check).unzip();
    if checks.is_empty() {
        return Ok(None);
    }
    session.apply_parsing_settings(table.owner).await?;
    let query =
        format!("{TID_PLAN}; SELECT ctid, xmin, {} FROM ONLY {} WHERE {condition}", checks.join(", "), table.name);
    let mut versions = HashMap::default();
    for message in session.client.simple_query(&query).await? {
        let SimpleQueryMessage::Row(row) = message else { continue };
        let failures = indexes.iter().zip(2..).filter(|&(_, position): &(_, usize)| row.get(position) != Some("t"));
        versions.insert(parse_version(&row)?, failures.map(|(&index, _)| index).collect());
    }
    session.restore_settings().await?;
    Ok(Some(versions))
}

fn explain_read_error(table: &Table, error: tokio_postgres::Error) -> SqlError {
    match error.code() {
        Some(&SqlState::CHARACTER_NOT_IN_REPERTOIRE | &SqlState::UNTRANSLATABLE_CHARACTER) => table
            .build_refusal("a row has bytes without an equivalent in UTF-8; copy the rows from a restored branch")
            .into(),
        _ => error.into(),
    }
}

/// Calls `visit` with the index in `tids`, the `xmin` and the values of each visible version.
pub async fn read_versions(
    session: &Session,
    table: &Table,
    tids: impl Iterator<Item = Tid>,
    mut visit: impl FnMut(usize, u32, &[Option<&str>]) -> Result<()>,
) -> SqlResult<()> {
    let columns: String =
        table.columns.iter().map(|column| format!(", {}", column.format_text(&column.quoted_name))).collect();
    let mut tids: Vec<_> = tids.zip(0..).collect();
    tids.sort_unstable();
    for part in split_by_blocks(&mut tids, |((block, _), _)| *block) {
        let part_tids = part.iter().map(|(tid, _)| *tid);
        prefetch_blocks(session, table.oid, part_tids.clone().map(|(block, _)| block)).await?;
        prefetch_toast_values(session, table, 0..table.columns.len(), part_tids.clone()).await?;
        let condition = format_tid_condition(part_tids);
        let inexact_columns = find_inexact_columns(session, table, &condition).await?;
        let query = format!("{TID_PLAN}; SELECT ctid, xmin{columns} FROM ONLY {} WHERE {condition}", table.name);
        let mut messages = std::pin::pin!(session.client.simple_query_raw(&query).await?);
        while let Some(message) = messages.try_next().await.map_err(|error| explain_read_error(table, error))? {
            let SimpleQueryMessage::Row(row) = message else { continue };
            let (tid, xmin) = parse_version(&row)?;
            let mut values: Vec<_> = (2..row.len()).map(|index| row.try_get(index)).try_collect()?;
            let inexact_indexes = match inexact_columns.as_ref().map(|versions| versions.get(&(tid, xmin))) {
                None => &[][..],
                Some(Some(indexes)) => indexes,
                // The version has become visible between the two statements.
                Some(None) => return Err(SqlError::Contention),
            };
            let add_suffix = |&index: &usize| {
                (index, format!("{}{INEXACT_SEPARATOR}{} {tid:?} {xmin}", values[index].unwrap_or_default(), table.oid))
            };
            let inexact_values: Vec<_> = inexact_indexes.iter().map(add_suffix).collect();
            for (index, text) in &inexact_values {
                values[*index] = Some(text);
            }
            let first_index = part.partition_point(|(other_tid, _)| *other_tid < tid);
            for &(_, index) in part[first_index..].iter().take_while(|(other_tid, _)| *other_tid == tid) {
                visit(index, xmin, &values)?;
            }
        }
    }
    session.restore_settings().await
}

#[derive(Clone, Copy)]
struct VersionRead {
    version: Version,
    chain: ChainIndex,
    is_after: bool,
    state: StateIndex,
}

/// Assigns a state of its interval to each read, and uses the fewest distinct states.
fn assign_states(reads: &mut [VersionRead]) {
    reads.sort_unstable_by_key(|read| read.version.last_state);
    let mut last_choice = None;
    for read in reads.iter_mut() {
        read.state = last_choice.filter(|&state| state >= read.version.first_state).unwrap_or(read.version.last_state);
        last_choice = Some(read.state);
    }
    reads.sort_unstable_by_key(|read| (read.state, read.version.location));
}

pub struct RowValues {
    pub spool: Spool,
    /// The versions before and after the mistake, for each chain.
    entries: RefCell<LargeVec<[SpoolEntry; 2]>>,
}

impl RowValues {
    pub async fn load(mistake: &Mistake<'_>, rows: &[ChainIndex], session_count: usize) -> Result<Self> {
        let entries = RefCell::new(collect_items(mistake.tracker.borrow().chains.iter().map(|_| Default::default())));
        let values = Self { spool: Spool::default(), entries };
        let mut reads = collect_items([]);
        for &index in rows {
            let chain = mistake.get_chain(index);
            for (version, is_after) in [(chain.before, false), (chain.after, true)] {
                reads.extend(version.map(|version| VersionRead { version, chain: index, is_after, state: 0 }));
            }
        }
        let remaining_count = std::cell::Cell::new(reads.len());
        while !reads.is_empty() {
            assign_states(&mut reads);
            let groups = stream::iter(reads.chunk_by(|left, right| left.state == right.state)).map(Ok);
            let read_group = |group| values.read_state(mistake, group, session_count, &remaining_count);
            groups.try_for_each_concurrent(MAX_CONCURRENT_SNAPSHOTS, read_group).await?;
            // A version is not visible yet if its creator wrote it before the scan's start, and committed after that state.
            reads.retain(|read| {
                values.entries.borrow()[read.chain as usize][usize::from(read.is_after)].byte_count == 0
            });
            for VersionRead { version, state, .. } in &mut reads {
                if *state == version.last_state {
                    return Err(Error::internal(format!("{version:?} is in the WAL, but not in its table")));
                }
                version.first_state = *state + 1;
            }
        }
        Ok(values)
    }

    async fn read_state(
        &self,
        mistake: &Mistake<'_>,
        reads: &[VersionRead],
        session_count: usize,
        remaining_count: &std::cell::Cell<usize>,
    ) -> Result<()> {
        let (state, mut own_snapshot) = (reads[0].state, None);
        let snapshot = match mistake.snapshots.get(&state) {
            Some(snapshot) => snapshot,
            None => own_snapshot.insert(mistake.context.open_snapshot(mistake.get_state_lsn(state))),
        };
        let read_part = async |reads: &[VersionRead]| {
            let session = Session::open_snapshot(snapshot, mistake.database).await?;
            let groups = reads.chunk_by(|left, right| left.version.location.table == right.version.location.table);
            let groups: BTreeMap<_, _> = groups.map(|group| (group[0].version.location.table, group)).collect();
            let mut tables = load_tables(&session, groups.keys().copied()).await?;
            // The TIDs of a truncated table were listed in its earlier file.
            for table in tables.values_mut().filter(|table| mistake.truncated_tables.contains(&table.oid)) {
                table.file = mistake.tables[&table.oid].file;
            }
            for (oid, group) in groups {
                let table = mistake.tables[&oid].require_same_layout(&tables)?;
                for reads in group.chunks(ROWS_PER_READ) {
                    mistake.context.report_progress(format!("reading rows, {} versions left", remaining_count.get()));
                    let store_row = |index: usize, _, row: &[Option<&str>]| {
                        let VersionRead { chain, is_after, .. } = reads[index];
                        self.entries.borrow_mut()[chain as usize][usize::from(is_after)] =
                            self.spool.append_value(&row)?;
                        remaining_count.update(|count| count - 1);
                        Ok(())
                    };
                    read_versions(&session, table, reads.iter().map(|read| read.version.location.tid), store_row)
                        .await?;
                }
            }
            Ok::<_, Error>(())
        };
        let page_count = reads.iter().map(|read| read.version.location.tid.0).dedup().count();
        let part_count = (reads.len() + ROWS_PER_FETCHED_PAGE * page_count).div_ceil(ROWS_PER_READ);
        let part_length = reads.len().div_ceil(part_count.min(session_count));
        futures::future::try_join_all(reads.chunks(part_length).map(read_part)).await.map(drop)
    }

    /// Returns the row before and after the mistake.
    pub fn read_row(&self, index: ChainIndex) -> Result<[Option<Row>; 2]> {
        self.map_row(index, |_, row| copy_row(row))
    }

    /// Like `read_row`, but maps each version without copying its values. The flag marks the one after the mistake.
    pub fn map_row<T>(&self, index: ChainIndex, map: impl Fn(bool, &[Option<&str>]) -> T) -> Result<[Option<T>; 2]> {
        let map_entry = |is_after, entry: SpoolEntry| {
            let decode = |bytes: &[u8]| Ok(map(is_after, &postcard::from_bytes::<Vec<_>>(bytes)?));
            (entry.byte_count > 0).then(|| self.spool.decode_entry(entry, decode)).transpose()
        };
        let [before, after] = self.entries.borrow()[index as usize];
        Ok([map_entry(false, before)?, map_entry(true, after)?])
    }

    /// Splits `rows` into parts that fit in memory and in one statement.
    pub fn split_rows<'a>(
        &'a self,
        mut rows: &'a [ChainIndex],
        max_row_count: usize,
    ) -> impl Iterator<Item = &'a [ChainIndex]> {
        const MAX_PART_BYTES: usize = 8 << 20;
        std::iter::from_fn(move || {
            let (entries, mut byte_count) = (self.entries.borrow(), 0);
            let has_room = |index: &&ChainIndex| {
                let previous_count = byte_count;
                byte_count += entries[**index as usize].iter().map(|entry| entry.byte_count).sum::<usize>();
                previous_count < MAX_PART_BYTES
            };
            let row_count = rows.iter().take(max_row_count).take_while(has_room).count();
            rows.split_off(..row_count).filter(|part| !part.is_empty())
        })
    }
}
