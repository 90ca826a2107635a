//! Masks a private copy of a branch. The controller then freezes that copy as a template.
//!
//! The invariant: when the job ends, every file that could hold a value of a masked column has been dropped. An update or
//! a vacuum would leave values in the free space of pages, so nothing is cleaned in place.
//!
//! 1. `plan` matches the `rules` with the `catalog`, and refuses a column without a rule.
//! 2. `residue` empties what is derived from rows, such as statistics and materialized views.
//! 3. `rewrite` gives each affected table and its indexes new files.
//! 4. `kept_tables` removes the deleted rows of the other tables.
//! 5. `derived` analyzes parents, checks foreign keys, advances sequences and fills the materialized views.
//! 6. `residue` drops the files that no relation owns, and rewrites the catalogs.
//!
//! The job is not idempotent, because it would hash twice. After any failure, the controller discards the copy.
//! journal/masked-templates.md has the alternatives.

mod catalog;
mod derived;
mod hash;
mod kept_tables;
mod plan;
mod residue;
mod rewrite;
mod rules;
mod session;

use std::ops::Range;
use std::time::Instant;

use branchline_jobs::JobContext;
use branchline_types::{Error, Result, Secret};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::rules::Rules;
use self::session::SessionPool;

/// For the copy's server. No client may connect, no error may put a raw value in the log, and no autovacuum worker may
/// collect statistics of raw rows.
pub const SERVER_SETTINGS: &[(&str, &str)] =
    &[("listen_addresses", ""), ("log_min_messages", "fatal"), ("log_error_verbosity", "terse"), ("autovacuum", "off")];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MaskingTask {
    pub rules: String,
    /// The key of `hash`, in hexadecimal. It reaches PostgreSQL only as a statement's parameter.
    pub key: Secret,
    pub job_count: usize,
    pub keeps_deleted_rows: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct MaskingReport {
    pub masked_column_count: usize,
    pub rewritten_table_count: usize,
    /// It omits the tables that only lost their deleted rows.
    pub rewritten_row_count: u64,
    /// The tables that share their rows' pages with the source.
    pub shared_table_count: usize,
    pub warnings: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct MaskingResult {
    pub report: MaskingReport,
    /// See `MaskedOrigin`.
    pub catalog_file_numbers: Range<u32>,
}

/// Returns a rules file for the job's branch, which it only reads. It starts from `current_rules`, if there are any.
pub async fn run_rule_listing(context: &JobContext, current_rules: Option<String>) -> Result<String> {
    let pool = SessionPool::new(context, 1);
    let mut rules = current_rules.as_deref().map(Rules::parse).transpose()?;
    if let Some(rules) = &mut rules {
        rules.normalize_table_names(&pool).await?;
    }
    Ok(rules::format_rules_file(&catalog::load_databases(&pool).await?, rules.as_ref()))
}

/// Only the controller's first call for a copy has the `task`, so the job cannot start twice on the same data.
pub async fn run_masking(context: &JobContext, task: Option<MaskingTask>) -> Result<MaskingResult> {
    let task = task.ok_or_else(|| Error::unavailable("the masking was interrupted"))?;
    let pool = &SessionPool::new(context, task.job_count);
    let start_time = Instant::now();
    let begin_step = |step: &str| {
        tracing::info!(job = context.id, step, elapsed_ms = start_time.elapsed().as_millis(), "masking");
        context.report_progress(step.into());
    };
    begin_step("checking the rules");
    residue::remove_unfinished_work(pool).await?;
    let databases = catalog::load_databases(pool).await?;
    let mut rules = Rules::parse(&task.rules)?;
    rules.normalize_table_names(pool).await?;
    let mut report = MaskingReport { warnings: rules.list_unused_rules(&databases), ..MaskingReport::default() };
    let mut tables = plan::plan_tables(&databases, &rules)?;
    let foreign_keys = plan::list_affected_foreign_keys(&databases, &tables)?;
    try_join_all(databases.iter().map(|database| residue::prepare_database(pool, database, &rules))).await?;
    try_join_all(databases.iter().map(|database| rewrite::check_statements(pool, database, &tables))).await?;
    report.warnings.extend(rewrite::drop_foreign_descendants(pool, &tables).await?);

    begin_step("rewriting tables");
    tables.sort_by_key(|plan| std::cmp::Reverse((plan.is_rewritten(), plan.table.count_blocks())));
    // From here on no table shows a raw row, so neither an expression nor the statistics of an inheritance parent read one.
    let detached_tables = try_join_all(tables.iter().map(|plan| rewrite::detach_table(pool, plan))).await?;
    // More tables in progress would evict each other's new pages before their indexes are built.
    let mut row_counts = stream::iter(detached_tables)
        .map(|table| table.mask_rows(pool, &tables, &task.key))
        .buffer_unordered(task.job_count);
    for finished_count in 1..=tables.len() {
        report.rewritten_row_count += row_counts.try_next().await?.unwrap_or_default();
        context.report_progress(format!("finished {finished_count} of {} tables", tables.len()));
    }
    let warnings = try_join_all(tables.iter().map(|plan| derived::analyze_parents(pool, plan))).await?;
    report.warnings.extend(warnings.into_iter().flatten());
    report.masked_column_count = tables.iter().map(|plan| plan.iterate_masked_columns().count()).sum();

    let mut is_vacuumed = vec![false; tables.len()];
    if !task.keeps_deleted_rows {
        begin_step("removing the deleted rows of kept tables");
        residue::wait_for_old_snapshots(pool).await?;
        is_vacuumed = try_join_all(tables.iter().map(|plan| kept_tables::remove_deleted_rows(pool, plan))).await?;
    }
    report.rewritten_table_count =
        tables.iter().zip(is_vacuumed).filter(|(plan, is_vacuumed)| plan.is_rewritten() || *is_vacuumed).count();
    report.shared_table_count = tables.len() - report.rewritten_table_count;

    begin_step("checking foreign keys, and filling materialized views");
    derived::check_foreign_keys(pool, &foreign_keys).await?;
    derived::advance_sequences(pool, &tables).await?;
    for database in &databases {
        report.warnings.extend(derived::fill_materialized_views(pool, database).await?);
    }
    begin_step("rewriting the catalogs");
    let catalog_file_numbers = residue::clean_databases(pool, &databases).await?;
    begin_step("publishing");
    Ok(MaskingResult { report, catalog_file_numbers })
}
