//! Compares a database with what the clients were told.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::pin::pin;

use branchline_types::{Error, Result, Timestamp};
use futures::TryStreamExt;
use postgres_protocol::escape::escape_literal;
use tokio::task::JoinSet;
use tokio_postgres::types::{FromSql, Type};
use tokio_postgres::{Client, Row};

use crate::orders::{Dataset, FIRST_WRITTEN_ORDER_ID, Order, Value};
use crate::{Outcome, TrafficHistory, connect_client, convert_error};

const MAX_REPORTED_VIOLATIONS: usize = 5;
/// The order, its two lines and its shipment.
const ROWS_PER_ORDER: usize = 4;

const BEGIN_SQL: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
/// With stale statistics the planner would fetch millions of rows through an index, waiting for each page in turn.
/// Bitmap and sequential scans read ahead.
const PLANNER_SETTINGS_SQL: &str = "SET LOCAL enable_indexscan = off";

/// The loaded orders do not count in the stock, and every written order does.
const FIND_WRONG_STOCK_SQL: &str = "
    SELECT item_id FROM (SELECT item_id, shipped_quantity FROM stock WHERE shipped_quantity <> 0) AS shipped
    FULL JOIN (SELECT item_id, sum(quantity) FROM order_lines WHERE order_id >= $1 AND line_number = 1 GROUP BY 1)
        AS ordered USING (item_id)
    WHERE shipped_quantity IS DISTINCT FROM sum";

#[derive(Debug)]
pub struct Verification {
    /// The history's orders that the database holds.
    pub order_ids: HashSet<i64>,
    /// Orders that had to be present.
    pub required_count: u64,
    /// Orders that had to be absent.
    pub forbidden_count: u64,
}

impl<'a> FromSql<'a> for Value<'a> {
    fn from_sql(column_type: &Type, raw: &'a [u8]) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(if *column_type == Type::INT8 { Self::Integer(i64::from_sql(column_type, raw)?) } else { Self::Bytes(raw) })
    }

    fn from_sql_null(_: &Type) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Self::Null)
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

/// Returns the index of `row` among the order's rows, if it is one of them.
fn match_row(order: &Order, row: &Row) -> Option<usize> {
    let [first_line, second_line] = order.get_line_rows();
    let is_equal =
        |expected: &&[Value<'_>]| (0..row.len()).map(|index| row.get::<_, Value>(index)).eq(expected.iter().copied());
    [&order.get_order_row()[..], &first_line, &second_line, &order.get_shipment_row()].iter().position(is_equal)
}

/// The rows of one table that belong to the history's orders.
#[derive(Default)]
struct TableRows {
    /// For each correct row, its order's ID and its index among that order's rows.
    matches: Vec<(i64, u8)>,
    violations: Vec<String>,
}

async fn read_rows(
    client: Client,
    dataset: Dataset,
    order_ids: Range<i64>,
    (table, id_column): (&str, &str),
) -> Result<TableRows, tokio_postgres::Error> {
    let (table, columns) = table.trim_end_matches(')').split_once(" (").expect("a table and its columns");
    let query = format!("SELECT {columns} FROM {table} WHERE {id_column} >= $1 AND {id_column} < $2");
    let mut rows = pin!(client.query_raw(&query, [order_ids.start, order_ids.end]).await?);
    let mut result = TableRows::default();
    while let Some(row) = rows.try_next().await? {
        let order = dataset.build_order(row.try_get(0)?);
        match match_row(&order, &row) {
            Some(index) => result.matches.push((order.id, index as u8)),
            None => result.violations.push(format!("order {} has a wrong row in {table}", order.id)),
        }
    }
    Ok(result)
}

/// Checks in one snapshot that `uri` holds every order acknowledged by `time`, none whose `COMMIT` was sent after it,
/// none that aborted, and no partial one. `None` is the end of the history. A violation is a `Corruption` error.
pub async fn verify_orders(uri: &str, history: &TrafficHistory, time: Option<Timestamp>) -> Result<Verification> {
    let client = connect_client(uri).await?;
    client.batch_execute(&format!("{BEGIN_SQL}; {PLANNER_SETTINGS_SQL}")).await.map_err(convert_error)?;
    let dataset = Dataset::read_from(&client).await?;
    let snapshot: String = client.query_one("SELECT pg_export_snapshot()", &[]).await.map_err(convert_error)?.get(0);
    let mut tasks = JoinSet::new();
    for table in
        [(Order::ORDER_COLUMNS, "id"), (Order::LINE_COLUMNS, "order_id"), (Order::SHIPMENT_COLUMNS, "order_id")]
    {
        let client = connect_client(uri).await?;
        let snapshot = escape_literal(&snapshot);
        let begin_sql = format!("{BEGIN_SQL}; SET TRANSACTION SNAPSHOT {snapshot}; {PLANNER_SETTINGS_SQL}");
        client.batch_execute(&begin_sql).await.map_err(convert_error)?;
        tasks.spawn(read_rows(client, dataset, history.order_ids.clone(), table));
    }
    let wrong_items = client.query(FIND_WRONG_STOCK_SQL, &[&FIRST_WRITTEN_ORDER_ID]).await.map_err(convert_error)?;
    let mut row_counts = HashMap::new();
    let mut violations = Vec::new();
    while let Some(result) = tasks.join_next().await {
        let rows = result.map_err(Error::internal)?.map_err(convert_error)?;
        violations.extend(rows.violations);
        for (id, index) in rows.matches {
            row_counts.entry(id).or_insert([0u32; ROWS_PER_ORDER])[usize::from(index)] += 1;
        }
    }
    let mut verification = Verification { order_ids: HashSet::new(), required_count: 0, forbidden_count: 0 };
    let time = time.unwrap_or(Timestamp(i64::MAX));
    for write in &history.writes {
        let is_required = write.outcome == Outcome::Committed && write.finished_at <= time;
        let is_forbidden = write.outcome == Outcome::Aborted || write.commit_sent_at > time;
        verification.required_count += u64::from(is_required);
        verification.forbidden_count += u64::from(is_forbidden);
        match row_counts.remove(&write.order_id) {
            None if is_required => violations.push(format!("an acknowledged order is missing: {write:?}")),
            None => {}
            Some(_) if is_forbidden => violations.push(format!("a later or aborted order is present: {write:?}")),
            Some([1, 1, 1, 1]) => drop(verification.order_ids.insert(write.order_id)),
            Some(counts) => violations.push(format!("an order is partial, with row counts {counts:?}: {write:?}")),
        }
    }
    violations.extend(row_counts.keys().map(|id| format!("order {id} is present and was never sent")));
    let describe_item = |row: &Row| format!("the stock of item {} differs from its order lines", row.get::<_, i64>(0));
    violations.extend(wrong_items.iter().map(describe_item));
    match violations.len() {
        0 => Ok(verification),
        count => {
            violations.truncate(MAX_REPORTED_VIOLATIONS);
            Err(Error::corruption(format!("verification found {count} violations:\n{}", violations.join("\n"))))
        }
    }
}
