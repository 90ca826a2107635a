//! `diff`: the rows that the mistake changed.

use std::collections::BTreeMap;

use branchline_jobs::JobContext;
use branchline_types::Result;

use crate::chains::Chain;
use crate::mistake::{Mistake, Purpose};
use crate::values::{DEFAULT_READER_COUNT, RowValues};
use crate::{DiffReport, DiffTask, RowStatus, TableDiff};

fn get_status(chain: &Chain) -> RowStatus {
    match (chain.before, chain.after) {
        (None, _) => RowStatus::Inserted,
        (_, None) => RowStatus::Deleted,
        _ => RowStatus::Updated,
    }
}

/// Writes each row to the job's output. A row that another transaction wrote between two of the mistake appears twice.
pub async fn run_diff(context: &JobContext, task: DiffTask) -> Result<DiffReport> {
    let mistake = Mistake::load(context, &task.transactions, Purpose::Diff { table: task.table.as_deref() }).await?;
    let mut rows = mistake.list_changed_rows();
    let mut tables = BTreeMap::new();
    for chain in rows.iter().map(|&index| mistake.get_chain(index)) {
        let name = &mistake.get_root_table(&chain).name;
        let counts = tables.entry(name).or_insert_with(|| TableDiff {
            database: mistake.session.database_name.clone(),
            name: name.clone(),
            ..TableDiff::default()
        });
        match get_status(&chain) {
            RowStatus::Inserted => counts.inserted_rows += 1,
            RowStatus::Deleted => counts.deleted_rows += 1,
            _ => counts.updated_rows += 1,
        }
    }
    rows.truncate(task.max_row_count.unwrap_or(usize::MAX));
    let values = RowValues::load(&mistake, &rows, DEFAULT_READER_COUNT).await?;
    for &index in rows.iter() {
        let chain = mistake.get_chain(index);
        context.write_output(&mistake.describe_row(&chain, get_status(&chain), values.read_row(index)?))?;
    }
    Ok(DiffReport { tables: tables.into_values().collect() })
}
