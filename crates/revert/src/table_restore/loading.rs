//! Fills the staged tables through several sessions.

use std::cell::Cell;
use std::time::Duration;

use branchline_postgres_format::Oid;
use branchline_types::Error;
use futures::future::try_join_all;
use itertools::Itertools;
use tokio_postgres::types::Type;

use super::parents::update_checks;
use super::{Restorer, copy, open_live_session, run_in_parallel};
use crate::session::{Session, SqlResult};

const SNAPSHOT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Another job can be waiting for this one.
const LIST_SNAPSHOTS: &str = "SELECT to_json((pid, xact_start, backend_xmin)::text)::text FROM pg_stat_activity
    WHERE backend_xmin IS NOT NULL AND datname = current_database() AND backend_type = 'client backend'
        AND application_name <> current_setting('application_name')";

/// A session at the target, and one on the branch.
pub type Worker = (Session, Session);

/// A snapshot between two of the commits would see a part of the rows after the publication, so this waits until each has ended.
async fn commit_workers(session: &Session, workers: &[Worker]) -> SqlResult<()> {
    let list_snapshots = async || session.query_json::<String>(LIST_SNAPSHOTS, &[]).await;
    let earlier_snapshots = list_snapshots().await?;
    try_join_all(workers.iter().map(|(_, target)| target.execute_statements("COMMIT"))).await?;
    let mut snapshots = list_snapshots().await?;
    snapshots.retain(|snapshot| workers.len() > 1 && !earlier_snapshots.contains(snapshot));
    while !snapshots.is_empty() {
        tokio::time::sleep(SNAPSHOT_POLL_INTERVAL).await;
        let current_snapshots = list_snapshots().await?;
        snapshots.retain(|snapshot| current_snapshots.contains(snapshot));
    }
    Ok(())
}

impl Restorer<'_> {
    /// Returns the sessions, the row counts, and a warning if the rows were copied without their checks.
    ///
    /// A check can read the table by its final name, depend on the time, or be a domain's that is `NOT VALID`. The table had
    /// those rows under the same checks.
    pub(super) async fn load_rows(&self, session: &Session) -> SqlResult<(Vec<Worker>, Vec<u64>, Option<String>)> {
        let error = match self.copy_rows(session, &[]).await.map_err(Error::from) {
            Ok((workers, row_counts)) => return Ok((workers, row_counts, None)),
            Err(error) if error.is_retryable() => return Err(error.into()),
            Err(error) => error,
        };
        let condition = format!(
            "conenforced AND conrelid <> 0 AND starts_with(connamespace::regnamespace::text, '{}')",
            self.plan.schema_prefix
        );
        let checks = update_checks(session, "conenforced = false", &condition).await?;
        let query = "SELECT oid::text FROM pg_constraint WHERE contypid <> 0 AND contype = 'c' AND NOT convalidated";
        let domain_checks = session.query_json(query, &[]).await?;
        if checks.is_empty() && domain_checks.is_empty() {
            return Err(error.into());
        }
        let (workers, row_counts) = self.copy_rows(session, &domain_checks).await?;
        update_checks(session, "conenforced = true", &format!("oid = ANY ('{{{}}}')", checks.iter().join(","))).await?;
        let reason = self.plan.replace_staging_schemas(&error.message);
        Ok((
            workers,
            row_counts,
            Some(format!("The rows were copied without their checks, one of which failed: {reason}.")),
        ))
    }

    /// Only one transaction at a time can hide `domain_checks` from itself. No other transaction sees that change.
    async fn copy_rows(&self, session: &Session, domain_checks: &[Oid]) -> SqlResult<(Vec<Worker>, Vec<u64>)> {
        let (context, database, tables) = (self.context, self.database, &self.plan.tables);
        let open_worker = async |_| {
            let (source, target) =
                tokio::try_join!(Session::open_snapshot(self.rows, database), open_live_session(context, database))?;
            target.execute_statements("BEGIN").await.map(|()| (source, target))
        };
        let workers = try_join_all((0..self.job_count).map(open_worker)).await?;
        let row_counts = vec![Cell::new(0); tables.len()];
        let remaining_blocks = Cell::new(tables.iter().map(|table| u64::from(table.block_count)).sum::<u64>());
        let ranges = tables.iter().zip(&row_counts).flat_map(|(table, row_count)| {
            copy::split_into_ranges(table, self.job_count).map(move |range| (range, row_count))
        });
        let set_constraint_kind = async |kind: char| {
            let statement = format!("UPDATE pg_constraint SET contype = '{kind}' WHERE oid = ANY ($1)");
            workers[0].1.client.query_typed(&statement, &[(&domain_checks, Type::OID_ARRAY)]).await
        };
        set_constraint_kind('t').await?;
        let copying_workers = if domain_checks.is_empty() { &workers[..] } else { &workers[..1] };
        run_in_parallel(copying_workers, ranges, async |(source, target), ((table, blocks), row_count)| {
            context.report_progress(format!("copying rows, {} MB left", remaining_blocks.get() >> 7));
            let copied_count = copy::copy_range(source, target, table, &table.staged_name, blocks.clone()).await?;
            row_count.update(|count| count + copied_count);
            remaining_blocks.update(|count| count - blocks.len() as u64);
            Ok(())
        })
        .await?;
        set_constraint_kind('c').await?;
        context.report_progress("waiting for the transactions that began as the rows committed".into());
        commit_workers(session, &workers).await?;
        Ok((workers, row_counts.iter().map(Cell::get).collect()))
    }
}
