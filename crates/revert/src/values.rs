//! Reads the rows' versions before and after the mistake, in as few states as possible.

use std::cell::RefCell;
use std::collections::BTreeMap;

use branchline_types::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_postgres::types::Type;

use crate::catalog::{Table, load_tables};
use crate::chains::{ChainIndex, StateIndex, Version};
use crate::collections::{LargeVec, collect_items};
use crate::heap_records::Tid;
use crate::mistake::Mistake;
use crate::session::{Row, Session, SqlResult, TID_PLAN, format_output};
use crate::spool::{Spool, SpoolEntry};

const MAX_CONCURRENT_SNAPSHOTS: usize = 4;
const ROWS_PER_READ: usize = 20_000;

pub fn format_tid((block, offset): Tid) -> String {
    format!("({block},{offset})")
}

/// Calls `visit` with the index in `tids`, the `xmin` and the values of each visible version.
pub async fn read_versions(
    session: &Session,
    table: &Table,
    tids: impl Iterator<Item = Tid>,
    mut visit: impl FnMut(usize, u32, Row) -> Result<()>,
) -> SqlResult<()> {
    let outputs: String = table
        .columns
        .iter()
        .map(|column| format!(", {}", format_output(&format!("t.{}", column.quoted_name))))
        .collect();
    let query = format!(
        "SELECT d.position, t.xmin::text::oid{outputs} FROM unnest($1::tid[]) WITH ORDINALITY d (tid, position) \
        JOIN ONLY {} t ON t.ctid = d.tid",
        table.name
    );
    let tids: Vec<_> = tids.map(format_tid).collect();
    session.execute_statements(TID_PLAN).await?;
    let mut rows = std::pin::pin!(session.client.query_typed_raw(&query, [(&tids, Type::TEXT_ARRAY)]).await?);
    while let Some(row) = rows.try_next().await? {
        let values = (2..row.len()).map(|index| row.try_get(index)).collect::<Result<_, _>>()?;
        visit(row.get::<_, i64>(0) as usize - 1, row.get(1), values)?;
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
        let values = Self { spool: Spool::create_in(&mistake.context.host.directory)?, entries };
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
                    let store_row = |index: usize, _, row| {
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
        let part_length = reads.len().div_ceil(session_count).max(ROWS_PER_READ);
        futures::future::try_join_all(reads.chunks(part_length).map(read_part)).await.map(drop)
    }

    /// Returns the row before and after the mistake.
    pub fn read_row(&self, index: ChainIndex) -> Result<[Option<Row>; 2]> {
        let read_entry = |entry: SpoolEntry| (entry.byte_count > 0).then(|| self.spool.read_value(entry)).transpose();
        let [before, after] = self.entries.borrow()[index as usize];
        Ok([read_entry(before)?, read_entry(after)?])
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
