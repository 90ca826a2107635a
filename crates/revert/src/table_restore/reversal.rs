//! `revert` of a transaction that only dropped tables, or only truncated them. The WAL has none of their rows.

use std::collections::{BTreeMap, HashMap, HashSet};

use branchline_compute_shared::REVERTED_TABLES_SETTING;
use branchline_jobs::{JobContext, Snapshot};
use branchline_postgres_format::Oid;
use branchline_types::{Error, ErrorKind, Result};
use tokio_postgres::types::Type;

use super::archive::Entry;
use super::plan::{Plan, Table, dump_schema, load_tables};
use super::publication::{Marker, run_transaction};
use super::sequences::{Advances, list_reset_sequences, load_sequences};
use super::truncation::{Layouts, insert_truncated_rows, list_unsent_truncations};
use super::{DEFAULT_JOB_COUNT, Restorer, open_live_session};
use crate::catalog::{find_table, list_descendants, list_unlogged_tables, parse_name};
use crate::reversal::revert_each_row;
use crate::session::{Session, SqlError, SqlResult};
use crate::wal::{Files, find_commits};
use crate::{RevertReport, RevertTask, TableReversal};

fn build_refusal(reason: &str) -> Error {
    Error::refused(format!(
        "a drop or a truncation logs no rows, and {reason}; use `branchline table restore` for each table"
    ))
}

/// Returns the file number of each logged table, which is zero for a partitioned one.
async fn list_table_files(session: &Session) -> SqlResult<HashMap<Oid, u32>> {
    let query = "SELECT json_build_array(oid::int8, relfilenode::int8)::text FROM pg_class
        WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384";
    Ok(HashMap::from_iter(session.query_json(query, &[]).await?))
}

fn require_same_schema(expected: &[Entry], actual: &[Entry]) -> Result<()> {
    let [expected, actual] = [expected, actual]
        .map(|entries| HashSet::<_>::from_iter(entries.iter().map(|entry| (&entry.object, &entry.definition))));
    match expected.symmetric_difference(&actual).next() {
        Some((object, _)) => {
            Err(build_refusal(&format!("the transaction also changed {} {}", object.kind, object.tag)))
        }
        None => Ok(()),
    }
}

/// `pg_dump` omits an invalid index, which the truncation of its table makes valid.
async fn remove_rebuilt_indexes(source: &Session, truncated: &[Oid], later_schema: &mut Vec<Entry>) -> SqlResult<()> {
    let query = "SELECT indexrelid::text FROM pg_index WHERE indrelid = ANY ($1) AND NOT (indisvalid AND indisready)";
    let oids: Vec<Oid> = source.query_json(query, &[(&truncated, Type::OID_ARRAY)]).await?;
    let indexes = later_schema.extract_if(.., |entry| entry.has_kind(&["INDEX"]) && oids.contains(&entry.object.oid));
    let ids = HashSet::from_iter(indexes.map(|entry| entry.id));
    later_schema.retain(|entry| !(entry.is_attribute() && entry.depends_on_any(&ids)));
    Ok(())
}

/// The history has no rows of a foreign or an unlogged table, so the command must skip each one that the transaction truncated.
async fn exclude_unlogged_tables(later: &Session, task: &RevertTask, truncated: &mut Vec<Oid>) -> SqlResult<()> {
    let mut skipped_tables = Vec::new();
    for name in &task.options.skip_tables {
        skipped_tables
            .extend(list_descendants(later, &[find_table(later, &parse_name(later, name).await?).await?]).await?);
    }
    let query = "SELECT ftrelid::text FROM pg_foreign_table JOIN pg_class c ON c.oid = ftrelid
        JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname || '.' || relname = ANY ($1)";
    let foreign_tables: Vec<Oid> =
        later.query_json(query, &[(&task.transactions.listed_tables, Type::TEXT_ARRAY)]).await?;
    for table in list_unlogged_tables(later).await? {
        let is_truncated = truncated.contains(&table.oid) || foreign_tables.contains(&table.oid);
        if is_truncated && !skipped_tables.contains(&table.oid) {
            return Err(Error::refused(format!(
                "the history has no rows of the foreign or unlogged table {0}; pass --skip-table {0}",
                table.name
            ))
            .into());
        }
        truncated.retain(|oid| *oid != table.oid);
    }
    match truncated.is_empty() {
        true => Err(Error::refused("the transaction has truncated no logged table").into()),
        false => Ok(()),
    }
}

/// Makes `history` list the open transaction as a reversal.
async fn announce_reverted_tables(target: &Session, tables: &[Table]) -> SqlResult<()> {
    let names = Vec::from_iter(tables.iter().map(|table| &table.root_name));
    let statement = format!(
        "SELECT set_config('{REVERTED_TABLES_SETTING}', string_agg(nspname || '.' || relname, E'\\n'), true)
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid IN (SELECT to_regclass(unnest($1)))"
    );
    Ok(target.client.query_typed(&statement, &[(&names, Type::TEXT_ARRAY)]).await.map(drop)?)
}

struct Outcome {
    row_counts: Vec<u64>,
    /// `None` for a dry run.
    xid: Option<u64>,
    was_reverted: bool,
    warnings: Vec<String>,
}

pub async fn run_table_reversal(context: &JobContext, task: RevertTask) -> Result<RevertReport> {
    if task.transactions.xids.len() != 1 {
        return Err(build_refusal("its reversal takes one XID"));
    }
    let (commits, Files { written: files, unlogged_tables, .. }) =
        find_commits(&context.host.log, &task.transactions).await?;
    let (commit, database) = (&commits[0], crate::mistake::find_database(&files)?);
    let [before, after] = [commit.record_start_lsn, commit.record_end_lsn].map(|lsn| context.open_snapshot(lsn));
    let (source, later) =
        tokio::try_join!(Session::open_snapshot(&before, database), Session::open_snapshot(&after, database))?;

    let query = "SELECT pg_relation_filenode(oid)::text FROM pg_class
        WHERE oid < 16384 AND relkind IN ('r', 't') AND relname NOT LIKE 'pg_largeobject%' AND (NOT relisshared OR relname = 'pg_shdepend')";
    let catalog_files: Vec<u32> = source.query_json(query, &[]).await?;
    if files.iter().any(|file| !catalog_files.contains(&file.number)) {
        return Err(build_refusal("the transaction also wrote rows"));
    }
    for table in list_unlogged_tables(&later).await? {
        if unlogged_tables.contains(&table.oid) {
            return Err(build_refusal(&format!("the transaction also wrote rows of {}", table.name)));
        }
        if task.transactions.lacks_unlogged_history {
            return Err(build_refusal(&format!("its release did not record whether it wrote {}", table.name)));
        }
    }
    let (old_files, new_files) = tokio::try_join!(list_table_files(&source), list_table_files(&later))?;
    let changed_tables = old_files.iter().filter(|(oid, file)| new_files.get(oid) != Some(file)).map(|(&oid, _)| oid);
    let (mut truncated, dropped): (Vec<_>, Vec<_>) = changed_tables.partition(|oid| new_files.contains_key(oid));
    if truncated.is_empty() == dropped.is_empty() {
        return Err(build_refusal("the transaction did not only drop, or only truncate, existing tables"));
    }
    let mut later_schema = dump_schema(context, &after, &later).await?;
    let request = format!("revert {} at {}", commit.xid, commit.record_end_lsn);
    let reverter = Reverter { context, task: &task, database, before: &before, source: &source, request };
    if truncated.is_empty() {
        if !task.options.skip_tables.is_empty() {
            return Err(build_refusal("the reversal of a drop cannot skip a table"));
        }
        let sequences = load_sequences(&source, &[]).await?;
        if let Some(sequence) =
            list_reset_sequences(&sequences, &later, &task.transactions.sequence_rewinds).await?.first()
        {
            return Err(build_refusal(&format!("the transaction also reset sequence {}", sequence.name)));
        }
        drop((later, after));
        let definitions = context.open_snapshot(commit.record_start_lsn);
        let session = Session::open_snapshot(&definitions, database).await?;
        let mut plan = Plan::build(context, definitions, session, &dropped, None).await?;
        require_same_schema(&plan.remaining_entries, &later_schema)?;
        if let Some(object) = plan.altered_objects.first() {
            return Err(build_refusal(&format!("the drop also changed {object}")));
        }
        let warnings = task.later_drops.add_issued_values(context, &source, database, None, &mut plan).await?;
        let mut report = reverter.build_report(&plan.tables, reverter.revert_drop(&plan).await?);
        report.warnings.extend(warnings);
        Ok(report)
    } else {
        remove_rebuilt_indexes(&source, &truncated, &mut later_schema).await?;
        require_same_schema(&dump_schema(context, &before, &source).await?, &later_schema)?;
        exclude_unlogged_tables(&later, &task, &mut truncated).await?;
        let mut tables = load_tables(&source, &truncated, "", None).await?;
        tables.retain(|table| truncated.contains(&table.oid));
        // `CLUSTER` also gives a table a new file, and logs none of its rows.
        for Table { final_name, .. } in &tables {
            if later.query_json(&format!("SELECT EXISTS (TABLE ONLY {final_name})::text"), &[]).await?[0] {
                return Err(build_refusal(&format!("the transaction also rewrote {final_name}")));
            }
        }
        let warnings = list_unsent_truncations(&later, &truncated, &task.truncated_tables).await?;
        let mut report = reverter.revert_truncation(&later, &tables).await?;
        report.warnings.extend(warnings);
        Ok(report)
    }
}

struct Reverter<'a> {
    context: &'a JobContext,
    task: &'a RevertTask,
    database: Oid,
    before: &'a Snapshot<'a>,
    /// A session on `before`.
    source: &'a Session,
    request: String,
}

impl Reverter<'_> {
    async fn open_target(&self) -> SqlResult<(Session, Option<Snapshot<'_>>)> {
        if self.task.options.apply {
            return Ok((open_live_session(self.context, self.database).await?, None));
        }
        let snapshot = self.context.open_snapshot(self.task.head_lsn);
        let session = Session::open_snapshot(&snapshot, self.database).await?;
        super::configure_target(&session).await?;
        Ok((session, Some(snapshot)))
    }

    async fn revert_drop(&self, plan: &Plan) -> SqlResult<Outcome> {
        let job_count = self.task.options.job_count.unwrap_or(DEFAULT_JOB_COUNT);
        let restorer = Restorer { context: self.context, database: self.database, plan, rows: self.before, job_count };
        let ((target, _snapshot), first_name) = (self.open_target().await?, &plan.tables[0].final_name);
        let was_reverted = Marker::find(&target, first_name, &self.request).await?.is_some();
        if self.task.options.apply {
            let report = restorer.restore_tables(&self.request).await?;
            let add_warnings =
                |error: Error| Error::internal([&[error.message], &report.warnings[..]].concat().join("\n"));
            report.check_failures().map_err(add_warnings)?;
            let row_counts = report.tables.iter().map(|table| table.row_count).collect();
            return Ok(Outcome { row_counts, xid: Some(report.xid), was_reverted, warnings: report.warnings });
        }
        let marker = if was_reverted { Marker::default() } else { restorer.rehearse_restore(&target).await? };
        let warnings = [marker.warnings, marker.failures].concat();
        let mut row_counts = Vec::new();
        for table in &plan.tables {
            let query = format!("SELECT count(*)::text FROM ONLY {}", table.original_name);
            row_counts.extend(self.source.query_json::<u64>(&query, &[]).await?);
        }
        Ok(Outcome { row_counts, xid: None, was_reverted, warnings })
    }

    /// One `COPY` is fastest, but cannot leave out a row. Returns a marker with `has_row_markers` if it has inserted nothing.
    async fn try_copy(
        &self,
        later: &Session,
        target: &Session,
        tables: &[Table],
        advances: &Advances,
    ) -> SqlResult<Marker> {
        self.context.report_progress("copying rows".into());
        let (options, layouts) = (&self.task.options, Layouts::load(later, tables).await?);
        let copy_rows = async |timeout_millis| {
            layouts.lock_unchanged_tables(target, timeout_millis).await?;
            let mut marker =
                Marker { branchline_restore: self.request.clone(), has_row_markers: true, ..Marker::default() };
            if !options.batched && options.skip_tables.is_empty() {
                target.execute_statements("SAVEPOINT copy").await?;
                let result = insert_truncated_rows(self.source, target, tables, timeout_millis).await;
                self.source.restore_settings().await?;
                match result {
                    Ok(row_counts) => {
                        // An insert that has taken a restored row's ID waits for this transaction, and holds the sequence's lock.
                        match advances.advance_sequences(target).await {
                            Err(SqlError::Contention) => {
                                return target.execute_statements("ROLLBACK TO copy").await.map(|()| None);
                            }
                            result => result?,
                        }
                        announce_reverted_tables(target, tables).await?;
                        marker = Marker {
                            row_counts,
                            warnings: advances.warnings.clone(),
                            has_row_markers: false,
                            ..marker
                        };
                    }
                    Err(SqlError::Contention) => return Err(SqlError::Contention),
                    Err(SqlError::Other(error)) if error.kind != ErrorKind::Refused => return Err(error.into()),
                    Err(_) => target.execute_statements("ROLLBACK TO copy").await?,
                }
            }
            marker.save(target, &tables[0].final_name).await.map(Some)
        };
        // Each ID that is issued meanwhile would be another conflict. A reversal that will probably be refused changes nothing.
        let mut advances_first = options.skip_conflicts || !advances.has_issued_value(target).await?;
        loop {
            if advances_first {
                layouts.require_unchanged(target).await?;
                run_transaction(target, "COMMIT", async |_| advances.advance_sequences(target).await).await?;
            }
            if let Some(marker) = run_transaction(target, "COMMIT", &copy_rows).await? {
                return Ok(marker);
            }
            advances_first = true;
        }
    }

    /// `later` is a session in the state just after the truncation.
    async fn revert_truncation(&self, later: &Session, tables: &[Table]) -> SqlResult<RevertReport> {
        let ((target, snapshot), first_name) = (self.open_target().await?, &tables[0].final_name);
        let options = &self.task.options;
        target.client.query_typed(super::LOCK_REQUEST, &[(&self.request, Type::TEXT)]).await?;
        let earlier_marker = Marker::find(&target, first_name, &self.request).await?;
        if let Some(Marker { xid, is_reverted: true, .. }) = earlier_marker {
            return Err(Error::refused(format!(
                "the truncation's reversal, XID {xid}, was itself reverted; revert that later XID, which `branchline history` lists"
            ))
            .into());
        }
        let was_reverted = earlier_marker.is_some();
        let advances =
            Advances::load([self.source, later, &target], tables, &self.task.transactions.sequence_rewinds).await?;
        let marker = match earlier_marker {
            Some(marker) => marker,
            None => Box::pin(self.try_copy(later, &target, tables, &advances)).await?,
        };
        if !marker.has_row_markers {
            let Marker { row_counts, xid, warnings, .. } = marker;
            return Ok(self.build_report(tables, Outcome { row_counts, xid: Some(xid), was_reverted, warnings }));
        }
        drop(snapshot);
        let advance_sequences =
            || run_transaction(&target, "COMMIT", async |_| advances.advance_sequences(&target).await);
        if options.apply && options.skip_conflicts {
            advance_sequences().await?;
        }
        let oids = Vec::from_iter(tables.iter().map(|table| table.oid));
        let result = Box::pin(revert_each_row(self.context, self.task, &oids)).await;
        let is_refused =
            result.as_ref().map_or_else(|error| error.kind == ErrorKind::Refused, |report| !report.applied);
        if options.apply && is_refused && !was_reverted {
            // No row is back, so the next command can try the `COPY` again.
            target.execute_statements(&format!("COMMENT ON TYPE {first_name} IS NULL")).await?;
        }
        let mut report = result?;
        if report.applied {
            advance_sequences().await.map_err(|error| Error::from(error).report_change("reverted the rows"))?;
        }
        report.warnings.extend(advances.warnings.iter().cloned());
        Ok(report)
    }

    fn build_report(&self, tables: &[Table], outcome: Outcome) -> RevertReport {
        let mut counts_by_root = BTreeMap::new();
        for (Table { root_name, .. }, row_count) in tables.iter().zip(outcome.row_counts) {
            let counts = counts_by_root.entry(root_name).or_insert_with(|| TableReversal {
                database: self.source.database_name.clone(),
                name: root_name.clone(),
                ..Default::default()
            });
            *if outcome.was_reverted { &mut counts.already_reverted_rows } else { &mut counts.clean_rows } += row_count;
        }
        let tables = counts_by_root.into_values().collect();
        let applied = self.task.options.apply;
        RevertReport { applied, tables, xid: outcome.xid.filter(|_| applied), warnings: outcome.warnings }
    }
}
