//! Copies rows between two servers, by ranges of blocks.

use std::ops::Range;
use std::pin::pin;

use branchline_compute_shared::COPY_ROLE_SETTING;
use branchline_types::Error;
use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use itertools::Itertools;
use tokio_postgres::Statement;
use tokio_postgres::types::Type;

use super::plan::Table;
use crate::catalog::GENERATED_VALUE_PROBLEM;
use crate::session::{Session, SqlResult, TID_PLAN};

const MIN_RANGE_BLOCKS: u32 = 16;
const MAX_RANGE_BLOCKS: u32 = 16_384;
const MESSAGE_BYTES: usize = 256 << 10;

/// Gives each of `job_count` sessions several ranges of a large table, so that they finish together.
pub fn split_into_ranges(table: &Table, job_count: usize) -> impl Iterator<Item = (&Table, Range<u32>)> {
    let length = (table.block_count / (4 * job_count as u32)).clamp(MIN_RANGE_BLOCKS, MAX_RANGE_BLOCKS);
    let starts = (0..table.block_count).step_by(length as usize);
    starts.map(move |start| (table, start..start.saturating_add(length).min(table.block_count)))
}

/// The names in `statement` are UTF-8, but the values must not be converted.
async fn prepare_copy(session: &Session, statement: &str) -> SqlResult<Statement> {
    let statement = session.client.prepare(statement).await?;
    session.execute_statements("SET client_encoding = SQL_ASCII").await?;
    Ok(statement)
}

/// `rows` is the `FROM` and the `WHERE` clause of a range.
async fn require_exact_texts(source: &Session, table: &Table, rows: &str) -> SqlResult<()> {
    for column in &table.columns {
        let Some(check) = column.format_exactness_check(&column.quoted_name) else { continue };
        let query = "SELECT relowner::text FROM pg_class WHERE oid = $1::regclass";
        source
            .apply_parsing_settings(source.query_json(query, &[(&table.original_name, Type::TEXT)]).await?[0])
            .await?;
        source.execute_statements(TID_PLAN).await?;
        let is_inexact =
            source.query_json(&format!("SELECT EXISTS (SELECT {rows} AND NOT ({check}))::text"), &[]).await?[0];
        source.restore_settings().await?;
        if is_inexact {
            return Err(Error::refused(format!(
                "the text of a value of {}.{} does not reproduce that value; use `branchline restore`",
                table.original_name, column.quoted_name
            ))
            .into());
        }
    }
    Ok(())
}

/// Returns the number of rows. Checks and generated columns run as the owner of `target_name`.
pub async fn copy_range(
    source: &Session,
    target: &Session,
    table: &Table,
    target_name: &str,
    blocks: Range<u32>,
) -> SqlResult<u64> {
    let (Table { original_name, columns, .. }, Range { start, end }) = (table, blocks);
    let options = if table.has_binary_format { "(FORMAT binary)" } else { "" };
    let source_rows = format!("FROM ONLY {original_name} WHERE ctid >= '({start},0)' AND ctid < '({end},0)'");
    let values = columns.iter().map(|column| column.format_text(&column.quoted_name)).join(", ");
    let query = format!("SELECT {values} {source_rows}");
    let names = columns.iter().map(|column| &column.quoted_name).join(", ");
    let column_list = if names.is_empty() { String::new() } else { format!("({names})") };
    if !table.has_binary_format {
        require_exact_texts(source, table, &source_rows).await?;
    }
    source.execute_statements("SET enable_seqscan = off").await?;
    let query_owner = "SELECT relowner FROM pg_class WHERE oid = $1::regclass";
    let owner = target.client.query_typed_one(query_owner, &[(&target_name, Type::TEXT)]).await?.get(0);
    target.execute_statements(&format!("SET {COPY_ROLE_SETTING} = {owner}")).await?;
    target.apply_owner_settings(owner).await?;
    let export = prepare_copy(source, &format!("COPY ({query}) TO STDOUT {options}")).await?;
    let import = prepare_copy(target, &format!("COPY {target_name} {column_list} FROM STDIN {options}")).await?;
    let mut rows = pin!(source.client.copy_out(&export).await?);
    let mut sink = pin!(target.client.copy_in::<_, Bytes>(&import).await?);
    let mut message = Vec::new();
    while let Some(row) = rows.try_next().await? {
        message.extend_from_slice(&row);
        if message.len() >= MESSAGE_BYTES {
            sink.send(std::mem::take(&mut message).into()).await?;
        }
    }
    sink.send(message.into()).await?;
    let row_count = sink.finish().await?;
    tokio::try_join!(source.restore_settings(), target.restore_settings())?;
    Ok(row_count)
}

/// `COPY` computes generated columns again, and their values must not change. `copied_rows` is a `FROM` item, and can have a `WHERE`.
pub async fn verify_generated_columns(
    source: &Session,
    target: &Session,
    table: &Table,
    copied_rows: &str,
) -> SqlResult<()> {
    if table.generated_columns.is_empty() || table.block_count == 0 {
        return Ok(());
    }
    let format_checksum = |column| format!("sum(hashtextextended(ROW({column})::text COLLATE \"C\", 0))::text");
    let checksums = Vec::from_iter(table.generated_columns.iter().map(format_checksum)).join(", ");
    let load_checksums = async |session: &Session, rows: &str| {
        let query = format!("SELECT ARRAY[{checksums}] FROM ONLY {rows}");
        SqlResult::Ok(session.client.query_typed_one(&query, &[]).await?.get::<_, Vec<Option<String>>>(0))
    };
    let (expected, actual) =
        tokio::try_join!(load_checksums(source, &table.original_name), load_checksums(target, copied_rows))?;
    let Some(index) = (0..expected.len()).find(|&index| expected[index] != actual[index]) else { return Ok(()) };
    let (name, column) = (&table.original_name, &table.generated_columns[index]);
    Err(Error::refused(format!("the generated column {name}.{column} {GENERATED_VALUE_PROBLEM}")).into())
}
