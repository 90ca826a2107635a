//! `table restore`: copies tables from an earlier state of a branch, with everything that their drop has removed.
//!
//! The invariant: clients see nothing until one transaction publishes the complete tables. Until then those are in `staging`
//! schemas, which any failure discards. That transaction writes a `Marker`, so a repeated job only finishes the later steps.
//! journal/table-restore.md has the alternatives.

mod archive;
mod comparison;
mod copy;
mod dependents;
mod last_state;
mod later_drops;
mod loading;
mod parents;
mod plan;
mod publication;
mod reversal;
mod sequences;
mod staging;
mod truncation;

use std::cell::RefCell;

use branchline_compute_shared::COPY_ROLE_SETTING;
use branchline_jobs::{JobContext, Snapshot};
use branchline_postgres_format::Oid;
use branchline_types::{Error, Lsn, Result};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio_postgres::types::Type;
use utoipa::ToSchema;

use self::archive::Entry;
use self::last_state::LastState;
pub use self::last_state::LaterPoint;
pub use self::later_drops::{LaterDrops, LaterDropsParameter, LaterDropsQuery};
use self::loading::Worker;
use self::plan::Plan;
pub use self::publication::mark_reverted_copies;
use self::publication::{Marker, complete_tables, create_tables, finish_dependents, publish_tables, run_definitions};
pub use self::reversal::run_table_reversal;
use crate::session::{Session, SqlError, SqlResult};

const DEFAULT_DATABASE: &str = "postgres";
const DEFAULT_JOB_COUNT: usize = 4;
/// Waits for the session of an earlier attempt, which could still commit its marker.
const LOCK_REQUEST: &str = "SELECT pg_advisory_lock(hashtextextended($1, 0))";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableRestoreTask {
    pub lsn: Lsn,
    pub table: String,
    pub copy_name: Option<String>,
    pub database: Option<String>,
    pub job_count: Option<usize>,
    /// What the first commit after the target drops, as `history` lists it.
    #[serde(default)]
    pub tables_dropped_at_target: Vec<String>,
    /// In ascending order. It is empty if the history after the target is unknown.
    #[serde(default)]
    pub later_points: Vec<LaterPoint>,
    #[serde(default)]
    pub later_drops: LaterDropsParameter,
    /// The job's branch has forked before the target, so the two can have given one OID to different databases.
    #[serde(default)]
    pub is_target_on_other_branch: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TableRestoreReport {
    /// The PostgreSQL database.
    pub database: String,
    /// The table, and then its partitions or inheritance children.
    pub tables: Vec<RestoredTable>,
    /// The 64-bit XID of the transaction that made them visible.
    pub xid: u64,
    /// Each names a dependent object that was not restored.
    pub warnings: Vec<String>,
    /// Each names a statement that failed after that transaction, such as a foreign key's validation.
    pub failures: Vec<String>,
}

impl TableRestoreReport {
    pub fn check_failures(&self) -> Result<()> {
        if self.failures.is_empty() {
            return Ok(());
        }
        let failures = self.failures.join("; ");
        Err(Error::internal(format!(
            "the tables are restored, but {failures}; correct the cause, and run that statement again"
        )))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RestoredTable {
    pub name: String,
    pub row_count: u64,
}

fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

async fn configure_target(session: &Session) -> SqlResult<()> {
    let settings = format!("SET lock_timeout = 0; SET check_function_bodies = off; SET {COPY_ROLE_SETTING} = 0");
    session.execute_statements(&settings).await
}

async fn open_live_session(context: &JobContext, database: Oid) -> SqlResult<Session> {
    let session = Session::open(async |name| context.open_session(name).await, database).await?;
    configure_target(&session).await?;
    Ok(session)
}

pub async fn run_table_restore(context: &JobContext, task: TableRestoreTask) -> Result<TableRestoreReport> {
    let (definitions, rows) = (context.open_snapshot(task.lsn), context.open_snapshot(task.lsn));
    let database_name = task.database.as_deref().unwrap_or(DEFAULT_DATABASE);
    let (client, query) = (definitions.open_session(None).await?, "SELECT oid FROM pg_database WHERE datname = $1");
    let row = client.query_typed_opt(query, &[(&database_name, Type::TEXT)]).await.map_err(SqlError::from)?;
    let build_error =
        || Error::not_found(format!("the PostgreSQL database {database_name} did not exist at the target"));
    let database = row.ok_or_else(build_error)?.get(0);
    if task.is_target_on_other_branch {
        let live_name = open_live_session(context, database).await?.database_name;
        if live_name != database_name {
            return Err(Error::refused(format!(
                "the target is not in this branch's history, and the OID of its PostgreSQL database {database_name} belongs to \
                 {live_name} here; copy the rows from a restored branch"
            )));
        }
    }
    let session = Session::open_snapshot(&definitions, database).await?;
    let name = plan::parse_table_name(&session, &task.table, "public").await?;
    let root = plan::find_table(&session, &name).await?;
    let copy_name = match &task.copy_name {
        Some(text) => {
            Some(plan::parse_table_name(&session, text, &name[0]).await?).filter(|copy_name| *copy_name != name)
        }
        None => None,
    };
    let mut plan = Plan::build(context, definitions, session, &[root], copy_name.as_deref()).await?;
    let mut last_state = None;
    if copy_name.is_none() && !task.tables_dropped_at_target.contains(&name.join(".")) {
        last_state = LastState::find(context, database, root, &task.later_points).await?;
    }
    let (mut later_changes, mut examined_xid) = (Vec::new(), None);
    if let Some(state) = last_state {
        examined_xid = state.find_examined_xid(&plan.tables[0]).await?;
        state.add_issued_values(&mut plan).await?;
        context.report_progress("comparing the rows with those before the drop".into());
        later_changes.extend(state.compare_rows(&rows, database, &plan).await?);
    }
    if copy_name.is_none() {
        let source = Session::open_snapshot(&rows, database).await?;
        later_changes
            .extend(task.later_drops.add_issued_values(context, &source, database, examined_xid, &mut plan).await?);
    }
    let job_count = task.job_count.unwrap_or(DEFAULT_JOB_COUNT);
    let restorer = Restorer { context, database, plan: &plan, rows: &rows, job_count };
    let mut report = restorer.restore_tables(&format!("job {}", context.id)).await?;
    report.warnings.extend(later_changes);
    Ok(report)
}

struct Restorer<'a> {
    context: &'a JobContext,
    database: Oid,
    plan: &'a Plan,
    rows: &'a Snapshot<'a>,
    job_count: usize,
}

/// Each worker takes the next item when it is free.
async fn run_in_parallel<W, T>(
    workers: &[W],
    items: impl Iterator<Item = T>,
    process_item: impl AsyncFn(&W, T) -> SqlResult<()>,
) -> SqlResult<()> {
    let items = RefCell::new(items);
    let take_item = || items.borrow_mut().next();
    let run_worker = async |worker| {
        while let Some(item) = take_item() {
            process_item(worker, item).await?;
        }
        Ok(())
    };
    try_join_all(workers.iter().map(run_worker)).await.map(drop)
}

impl Restorer<'_> {
    /// Finds every refusal before the copy, by creating and publishing empty tables in a transaction that rolls back.
    async fn rehearse_restore(&self, session: &Session) -> SqlResult<Marker> {
        self.context.report_progress("checking the definitions".into());
        let names = Vec::from_iter(self.plan.tables.iter().map(|table| &table.final_name));
        let query = "SELECT to_json(name)::text FROM unnest($1) name WHERE to_regclass(name) IS NOT NULL";
        if let Some(name) = session.query_json::<String>(query, &[(&names, Type::TEXT_ARRAY)]).await?.first() {
            return Err(Error::refused(format!(
                "{name} exists; `table restore --as` restores a copy under another name"
            ))
            .into());
        }
        let run_steps = async |timeout_millis| {
            let warnings = create_tables(session, self.plan).await?;
            for entry in self.plan.index_groups.iter().flatten() {
                session.execute_statements(&self.plan.build_statements(entry)).await?;
            }
            complete_tables(session, self.plan).await?;
            let mut marker = publish_tables(session, self.plan, timeout_millis).await?;
            marker.warnings.extend(warnings);
            Ok(marker)
        };
        run_definitions(session, "ROLLBACK", run_steps).await
    }

    /// Returns the warnings about what the restored tables mean to other objects.
    async fn list_side_effects(&self, session: &Session) -> SqlResult<Vec<String>> {
        let copies = self.plan.tables.iter().filter(|table| table.final_name != table.original_name);
        let names = Vec::from_iter(copies.map(|table| &table.final_name));
        let query = "SELECT to_json(format('Publication %I includes the copy, so its subscribers stop at a write to it.', pubname))::text
            FROM pg_publication_tables WHERE format('%I.%I', schemaname, tablename) = ANY ($1) GROUP BY pubname ORDER BY pubname";
        let mut warnings = match names.is_empty() {
            true => Vec::new(),
            false => session.query_json(query, &[(&names, Type::TEXT_ARRAY)]).await?,
        };
        for table in self.plan.tables.iter().filter(|table| table.block_count > 0 && names.is_empty()) {
            warnings.extend(table.object_columns.iter().map(|column| {
                format!("{}.{column} holds OIDs. Update each value that named a restored object.", table.final_name)
            }));
        }
        Ok(warnings)
    }

    /// A repeated `request` copies nothing.
    async fn restore_tables(&self, request: &str) -> SqlResult<TableRestoreReport> {
        let Self { context, database, plan, .. } = *self;
        let staging = staging::StagingGuard::acquire(context, database, &plan.schema_prefix).await?;
        let session = open_live_session(context, database).await?;
        session.client.query_typed(LOCK_REQUEST, &[(&request, Type::TEXT)]).await?;
        let result = match Marker::find(&session, &plan.tables[0].final_name, request).await? {
            Some(marker) => Ok(marker),
            None => self.build_tables(&session, request).await,
        };
        staging.drop_schemas().await.map_err(|error| error.report_change("the copy had begun"))?;
        let marker = result?;
        context.report_progress("validating foreign keys and refreshing materialized views".into());
        let finish = async {
            SqlResult::Ok((finish_dependents(&session, plan, &marker).await?, self.list_side_effects(&session).await?))
        };
        let (failures, side_effects) =
            finish.await.map_err(|error| Error::from(error).report_change("restored the tables"))?;
        let mut warnings = [marker.warnings, side_effects].concat();
        warnings.extend(plan.omitted_objects.iter().map(|object| format!("{object} is not part of a copy.")));
        let describe_change = |object| format!("The part of {object} that depends on the table was not restored.");
        warnings.extend(plan.altered_objects.iter().map(describe_change));
        let tables = plan.tables.iter().zip(marker.row_counts);
        let tables =
            tables.map(|(table, row_count)| RestoredTable { name: table.final_name.clone(), row_count }).collect();
        Ok(TableRestoreReport { database: session.database_name, tables, xid: marker.xid, warnings, failures })
    }

    async fn build_tables(&self, session: &Session, request: &str) -> SqlResult<Marker> {
        let Self { context, plan, .. } = *self;
        self.rehearse_restore(session).await?;
        let mut warnings = run_definitions(session, "COMMIT", async |_| create_tables(session, plan).await).await?;
        let (workers, row_counts, check_warning) = self.load_rows(session).await?;
        warnings.extend(check_warning);
        run_in_parallel(&workers, plan.tables.iter(), async |(source, target), table| {
            copy::verify_generated_columns(source, target, table, &table.staged_name).await
        })
        .await?;

        context.report_progress(format!("building {} indexes", plan.index_groups.iter().flatten().count()));
        let build_indexes = async |(_, target): &Worker, group: &Vec<Entry>| {
            for entry in group {
                let query = "SELECT oid::text FROM pg_roles WHERE rolname = $1";
                for owner in target.query_json(query, &[(&entry.definition.owner, Type::TEXT)]).await? {
                    target.apply_owner_settings(owner).await?;
                }
                repeat_after_deadlock(target, &plan.build_statements(entry)).await?;
                target.restore_settings().await?;
            }
            Ok(())
        };
        run_in_parallel(&workers, plan.index_groups.iter(), build_indexes).await?;
        complete_tables(session, plan).await?;
        let local_tables = plan.tables.iter().filter(|table| !table.has_foreign_rows);
        run_in_parallel(&workers, local_tables, async |(_, target), table| {
            repeat_after_deadlock(target, &format!("ANALYZE ONLY {}", table.staged_name)).await
        })
        .await?;

        context.report_progress("waiting for the locks of related tables".into());
        let publish = async |timeout_millis| {
            let (branchline_restore, row_counts) = (request.to_owned(), row_counts.clone());
            let mut marker =
                Marker { branchline_restore, row_counts, ..publish_tables(session, plan, timeout_millis).await? };
            marker.warnings.extend(warnings.iter().cloned());
            marker.save(session, &plan.tables[0].final_name).await
        };
        run_definitions(session, "COMMIT", publish).await
    }
}

/// Statements that upgrade their lock on one table can deadlock with each other.
async fn repeat_after_deadlock(session: &Session, statements: &str) -> SqlResult<()> {
    loop {
        match session.execute_statements(statements).await {
            Err(SqlError::Contention) => {}
            result => return result,
        }
    }
}
