//! The steps that `diff` and `revert` share: from XIDs to the chains of the selected tables.

use std::cell::RefCell;
use std::collections::BTreeSet;

use branchline_jobs::{JobContext, Snapshot};
use branchline_postgres_format::{GLOBAL_TABLESPACE, Oid};
use branchline_types::{Error, Lsn, RelationId, Result};
use foldhash::{HashMap, HashSet};
use futures::TryStreamExt;

use crate::catalog::{self, Table, Tables};
use crate::chains::{Chain, ChainIndex, ChainTracker, FileRole, Location, StateIndex};
use crate::collections::{FILE_DIRECTORY, LargeVec, collect_items};
use crate::session::{Row, Session, SqlResult};
use crate::wal::{Commit, Files, find_commits};
use crate::wal_events::WalReader;
use crate::{RowReport, RowStatus, TransactionSet};

const MIN_REPORTED_MEGABYTES: u64 = 16;
/// `pg_statistic` and `pg_statistic_ext_data`. No result depends on them.
const STATISTICS_CATALOGS: [Oid; 2] = [2619, 3429];

pub enum Purpose<'a> {
    Diff {
        table: Option<&'a str>,
    },
    /// With `truncated_tables`, the mistake has done nothing but delete all rows of those.
    Revert {
        skipped_tables: &'a [String],
        truncated_tables: &'a [Oid],
    },
}

pub struct Mistake<'a> {
    pub context: &'a JobContext,
    pub database: Oid,
    pub transactions: &'a TransactionSet,
    /// A session in the state after the last commit.
    pub session: Session,
    /// The selected tables in that state.
    pub tables: Tables,
    pub truncated_tables: &'a [Oid],
    pub tracker: RefCell<ChainTracker>,
    /// The first and the last state, which nearly every job reads.
    pub snapshots: HashMap<StateIndex, Snapshot<'a>>,
    commits: Vec<Commit>,
    reader: tokio::sync::Mutex<WalReader>,
}

fn get_state_lsn(commits: &[Commit], state: StateIndex) -> Lsn {
    let commit = &commits[state as usize / 2];
    if state.is_multiple_of(2) { commit.record_start_lsn } else { commit.record_end_lsn }
}

pub fn find_database(files: &HashSet<RelationId>) -> Result<Oid> {
    let databases: BTreeSet<_> = files.iter().map(|file| file.database).filter(|&database| database != 0).collect();
    match Vec::from_iter(databases)[..] {
        [database] => Ok(database),
        [] => Err(Error::refused("the transactions have changed no row of a logged table")),
        _ => Err(Error::refused("the transactions belong to several PostgreSQL databases; run one command for each")),
    }
}

fn list_files(table: &Table, database: Oid) -> impl Iterator<Item = (RelationId, FileRole)> {
    let database = if table.tablespace == GLOBAL_TABLESPACE { 0 } else { database };
    [(table.file, FileRole::Table { table: table.oid, root: table.root }), (table.toast_file, FileRole::Toast)]
        .into_iter()
        .filter_map(move |(number, role)| {
            Some((RelationId { tablespace: table.tablespace, database, number: number? }, role))
        })
}

impl<'a> Mistake<'a> {
    /// Follows the chains up to the last commit, and refuses the changes that have no exact reversal.
    pub async fn load(context: &'a JobContext, transactions: &'a TransactionSet, purpose: Purpose<'a>) -> Result<Self> {
        FILE_DIRECTORY.set(context.host.directory.clone());
        context.report_progress("finding the commits".into());
        // Its server starts during the search.
        let last_snapshot = context.open_snapshot(transactions.end_lsn);
        let (commits, Files { written: mut files, created, unlogged_tables: written_oids }) =
            find_commits(&context.host.log, transactions).await?;
        let database = find_database(&files)?;
        let last_state = 2 * commits.len() as StateIndex - 1;
        let first_snapshot = context.open_snapshot(get_state_lsn(&commits, 0));
        let snapshots = HashMap::from_iter([(0, first_snapshot), (last_state, last_snapshot)]);
        let session = Session::open_snapshot(&snapshots[&last_state], database).await?;

        let (names, is_inclusion, truncated_tables) = match purpose {
            Purpose::Diff { table } => (Vec::from_iter(table), table.is_some(), &[][..]),
            Purpose::Revert { skipped_tables, truncated_tables } => {
                (skipped_tables.iter().map(String::as_str).collect(), false, truncated_tables)
            }
        };
        if !truncated_tables.is_empty() {
            let tables = catalog::load_tables(&session, truncated_tables.iter().copied()).await?;
            files = tables.values().flat_map(|table| list_files(table, database)).map(|(file, _)| file).collect();
        }
        let mut named_tables = Vec::new();
        for name in names {
            named_tables.push(catalog::find_table(&session, &catalog::parse_name(&session, name).await?).await?);
        }
        let named_trees = HashSet::from_iter(catalog::list_descendants(&session, &named_tables).await?);
        let is_selected = |oid: &Oid| named_trees.contains(oid) == is_inclusion;

        let file_numbers: Vec<_> = files.iter().map(|file| file.number).collect();
        let tables = catalog::load_tables_of_files(&session, &file_numbers).await?;
        if let Some(partition) =
            named_tables.iter().filter_map(|oid| tables.get(oid)).find(|table| table.oid != table.root)
        {
            let root = &tables[&partition.root];
            return Err(Error::invalid_input(format!("{} is a partition; name {} instead", partition.name, root.name)));
        }
        let known_files: HashMap<_, _> = tables.values().flat_map(|table| list_files(table, database)).collect();
        if let Some(file) = files.iter().find(|file| !known_files.contains_key(file)) {
            return Err(Error::refused(format!(
                "the table with relfilenode {} was dropped or rewritten before the last commit; use `branchline restore`",
                file.number
            )));
        }
        let is_ignored = |table: &Table| {
            STATISTICS_CATALOGS.contains(&table.oid) || transactions.are_reversals && !table.is_user_table()
        };
        let tables: Tables = tables.into_iter().filter(|(oid, table)| is_selected(oid) && !is_ignored(table)).collect();

        let mut unlogged_tables = catalog::list_unlogged_tables(&session).await?;
        unlogged_tables.retain(|table| is_selected(&table.oid));
        if transactions.lacks_unlogged_history && !unlogged_tables.is_empty() {
            let flags = Vec::from_iter(unlogged_tables.iter().map(|table| format!("--skip-table {}", table.name)));
            return Err(Error::refused(format!(
                "releases before 0.2.0 did not record which foreign or unlogged tables a transaction wrote; pass {}",
                flags.join(" ")
            )));
        }
        if let Some(table) = unlogged_tables
            .iter()
            .find(|table| written_oids.contains(&table.oid) || transactions.listed_tables.contains(&table.listed_name))
        {
            return Err(Error::refused(format!(
                "the WAL has no rows of the foreign or unlogged table {0}; pass --skip-table {0}",
                table.name
            )));
        }

        let roles = tables.values().flat_map(|table| list_files(table, database)).collect();
        let is_reversal = matches!(purpose, Purpose::Revert { .. });
        let reverting_job = is_reversal.then(|| context.id.clone());
        let tracker = ChainTracker::new(&commits, roles, reverting_job).into();
        let reader = WalReader::new(&context.host.log, transactions)?.into();
        let mistake = Self {
            context,
            database,
            transactions,
            session,
            tables,
            truncated_tables,
            tracker,
            snapshots,
            commits,
            reader,
        };
        mistake.add_truncated_rows().await?;
        mistake.follow_chains(transactions.end_lsn).await?;
        mistake.refuse_inexact_changes(&created, is_reversal)?;
        Ok(mistake)
    }

    async fn add_truncated_rows(&self) -> SqlResult<()> {
        for table in self.truncated_tables.iter().filter_map(|oid| self.tables.get(oid)) {
            let session = Session::open_snapshot(&self.snapshots[&0], self.database).await?;
            let query = format!(
                "SELECT (ctid::text::point)[0]::int8::oid, (ctid::text::point)[1]::int2 FROM ONLY {}",
                table.name
            );
            let mut rows = std::pin::pin!(session.client.query_raw(&query, [0; 0]).await?);
            while let Some(row) = rows.try_next().await? {
                let location = Location { table: table.oid, tid: (row.get(0), row.get::<_, i16>(1) as u16) };
                self.tracker.borrow_mut().add_truncated_row(location)?;
            }
        }
        Ok(())
    }

    fn refuse_inexact_changes(&self, created_files: &HashSet<RelationId>, is_reversal: bool) -> Result<()> {
        let tracker = self.tracker.borrow();
        let changed_chains = tracker.chains.iter().filter(|chain| chain.has_net_change());
        let changed_tables: HashSet<_> = changed_chains.map(|chain| chain.last_location.table).collect();
        let list_changed_tables = || self.tables.values().filter(|table| changed_tables.contains(&table.oid));
        list_changed_tables().try_for_each(Table::require_uncompressed)?;
        let catalogs =
            list_changed_tables().filter(|table| !table.is_user_table() || is_reversal && table.is_extension_member);
        let flags: Vec<_> = catalogs.map(|table| format!("--skip-table {}", table.name)).collect();
        if !flags.is_empty() {
            return Err(Error::refused(format!(
                "the transactions have changed catalogs, large objects, materialized views or an extension's tables, which \
                 cannot be reverted; use `branchline restore`, or revert only the other rows with {}",
                flags.join(" ")
            )));
        }
        // A rewrite logs each existing row as an insertion. Only a table's first file has its OID as its number.
        let is_rewritten = |table: &&Table| {
            table.file != Some(table.oid)
                && !self.truncated_tables.contains(&table.oid)
                && list_files(table, self.database).any(|(file, _)| created_files.contains(&file))
        };
        if let Some(table) = changed_tables.iter().map(|oid| &self.tables[oid]).find(is_rewritten) {
            let reason = "the transactions have rewritten it; copy the rows from a restored branch";
            return Err(self.tables[&table.root].build_refusal(reason));
        }
        match tracker.moved_roots.iter().map(|root| &self.tables[root]).find(|root| root.has_insert_trigger) {
            Some(root) => Err(root.build_refusal(
                "rows moved between partitions beside a BEFORE INSERT trigger; copy the rows from a restored branch",
            )),
            None => Ok(()),
        }
    }

    /// Lets the chains follow later moves to the partitions that the branch has gained since the last commit.
    pub async fn add_new_partitions(&mut self) -> SqlResult<()> {
        let roots = Vec::from_iter(self.tables.values().filter(|table| table.is_partitioned()).map(|table| table.oid));
        if roots.is_empty() {
            return Ok(());
        }
        let session = self.open_live_session().await?;
        let mut oids = catalog::list_descendants(&session, &roots).await?;
        oids.retain(|oid| !self.tables.contains_key(oid));
        let mut partitions = catalog::load_tables(&session, oids).await?;
        partitions.retain(|_, table| self.tables.contains_key(&table.root));
        self.tracker.get_mut().add_files(partitions.values().flat_map(|table| list_files(table, self.database)));
        self.tables.extend(partitions);
        Ok(())
    }

    pub async fn open_live_session(&self) -> SqlResult<Session> {
        Session::open(async |name| self.context.open_session(name).await, self.database).await
    }

    pub async fn follow_chains(&self, end_lsn: Lsn) -> Result<()> {
        let report_progress = |lsn: Lsn| {
            if let remaining_megabytes @ MIN_REPORTED_MEGABYTES.. = end_lsn.0.saturating_sub(lsn.0) >> 20 {
                self.context.report_progress(format!("reading the WAL, {remaining_megabytes} MB left"));
            }
        };
        let add_event = |xid, event| self.tracker.borrow_mut().add_event(xid, event);
        self.reader.lock().await.read_events(end_lsn, add_event, report_progress).await
    }

    pub fn get_state_lsn(&self, state: StateIndex) -> Lsn {
        get_state_lsn(&self.commits, state)
    }

    pub fn get_chain(&self, index: ChainIndex) -> Chain {
        self.tracker.borrow().chains[index as usize]
    }

    pub fn list_changed_rows(&self) -> LargeVec<ChainIndex> {
        let tracker = self.tracker.borrow();
        collect_items(
            tracker.chains.iter().zip(0..).filter(|(chain, _)| chain.has_net_change()).map(|(_, index)| index),
        )
    }

    /// Adds the rows that one transaction inserted and another deleted. They need no write, but a command for the deletion alone
    /// would insert them, so they get markers and conflicts like other rows.
    pub fn list_reverted_rows(&self) -> LargeVec<ChainIndex> {
        let is_reverted = |chain: &Chain| {
            chain.has_net_change() || chain.has_several_commits() && self.get_root_table(chain).is_user_table()
        };
        let tracker = self.tracker.borrow();
        collect_items(tracker.chains.iter().zip(0..).filter(|(chain, _)| is_reverted(chain)).map(|(_, index)| index))
    }

    /// The mistake satisfied the unique constraints after each write, so the opposite order usually does too.
    pub fn sort_for_reversal(&self, rows: &mut [ChainIndex]) {
        rows.sort_unstable_by_key(|&index| std::cmp::Reverse(self.get_chain(index).write_number));
    }

    pub fn get_root_table(&self, chain: &Chain) -> &Table {
        &self.tables[&self.tables[&chain.last_location.table].root]
    }

    pub fn describe_row(&self, chain: &Chain, status: RowStatus, [before, after]: [Option<Row>; 2]) -> RowReport {
        let table = &self.tables[&chain.last_location.table];
        RowReport {
            database: self.session.database_name.clone(),
            table: self.get_root_table(chain).name.clone(),
            status,
            key: before.as_ref().or(after.as_ref()).and_then(|row| table.name_primary_key(row)),
            before: before.map(|row| table.name_values(row)),
            after: after.map(|row| table.name_values(row)),
            later_state: None,
        }
    }
}
