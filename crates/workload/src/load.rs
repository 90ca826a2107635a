//! Creates and fills the tables, with parallel binary `COPY`.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use branchline_types::{Error, Result};
use bytes::Bytes;
use futures::SinkExt;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::orders::{Dataset, Item, Order, Value};
use crate::{connect_client, convert_error};

const MAX_CONNECTION_COUNT: usize = 8;
const ORDERS_PER_COPY: i64 = 16_384;
const IDS_PER_MESSAGE: usize = 256;
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: &[u8] = b"\xff\xff";
/// The part of a table's progress that copying stands for. The rest is for its indexes.
const COPY_PROGRESS_SHARE: f64 = 0.6;

/// Receives the newly completed fraction of one table's work.
type ProgressCallback = Arc<dyn Fn(f64) + Send + Sync>;

#[derive(Clone, Copy)]
enum Table {
    OrderLines,
    Orders,
    Shipments,
    Stock,
}

impl Table {
    /// Largest first, so that its indexes are built while the others are copied.
    const LOAD_ORDER: [Self; 4] = [Self::OrderLines, Self::Orders, Self::Shipments, Self::Stock];

    /// A vacuum now keeps autovacuum out of a measurement.
    fn get_finishing_statements(self) -> &'static [&'static str] {
        match self {
            Self::OrderLines => &[
                "ALTER TABLE order_lines ADD PRIMARY KEY (order_id, line_number)",
                "CREATE INDEX ON order_lines (item_id) WHERE item_id IS NOT NULL",
                "VACUUM ANALYZE order_lines",
            ],
            Self::Orders => &[
                "ALTER TABLE orders ADD PRIMARY KEY (id)",
                "CREATE INDEX ON orders (customer_id)",
                "VACUUM ANALYZE orders",
            ],
            Self::Shipments => &[
                "ALTER TABLE shipments ADD PRIMARY KEY (order_id)",
                "CREATE INDEX ON shipments (depot_id)",
                "VACUUM ANALYZE shipments",
            ],
            Self::Stock => &["ALTER TABLE stock ADD PRIMARY KEY (item_id)", "VACUUM ANALYZE stock"],
        }
    }
}

/// Creates the tables and fills them to about `size_bytes`, indexes included. It refuses if one exists.
/// `report_progress` receives the completed fraction.
pub async fn load_orders(
    uri: &str,
    size_bytes: u64,
    report_progress: impl Fn(f64) + Send + Sync + 'static,
) -> Result<()> {
    let client = connect_client(uri).await?;
    let dataset = Dataset::from_size(size_bytes);
    client.batch_execute(include_str!("schema.sql")).await.map_err(|error| match error.code() {
        Some(&SqlState::DUPLICATE_TABLE) => Error::refused(convert_error(error)),
        _ => convert_error(error),
    })?;
    let progress = Mutex::new(0.0);
    let add_progress: ProgressCallback = Arc::new(move |table_fraction| {
        let mut progress = progress.lock();
        *progress += table_fraction / Table::LOAD_ORDER.len() as f64;
        report_progress(*progress);
    });
    let mut tasks = JoinSet::new();
    for table in Table::LOAD_ORDER {
        copy_table(uri, dataset, table, &add_progress).await?;
        let client = connect_client(uri).await?;
        let add_progress = add_progress.clone();
        tasks.spawn(async move {
            let statements = table.get_finishing_statements();
            for statement in statements {
                client.batch_execute(statement).await?;
                add_progress((1.0 - COPY_PROGRESS_SHARE) / statements.len() as f64);
            }
            Ok(())
        });
    }
    join_tasks(tasks).await?;
    let order_count = dataset.get_loaded_order_count();
    client.execute("INSERT INTO order_workload VALUES ($1)", &[&order_count]).await.map(drop).map_err(convert_error)
}

async fn join_tasks(mut tasks: JoinSet<Result<(), tokio_postgres::Error>>) -> Result<()> {
    while let Some(result) = tasks.join_next().await {
        result.map_err(Error::internal)?.map_err(convert_error)?;
    }
    Ok(())
}

async fn copy_table(uri: &str, dataset: Dataset, table: Table, add_progress: &ProgressCallback) -> Result<()> {
    let order_count = dataset.get_loaded_order_count();
    let next_id = Arc::new(AtomicI64::new(0));
    let connection_count = std::thread::available_parallelism()?.get().min(MAX_CONNECTION_COUNT);
    let mut tasks = JoinSet::new();
    for _ in 0..connection_count.min((order_count / ORDERS_PER_COPY) as usize + 1) {
        let client = connect_client(uri).await?;
        let next_id = next_id.clone();
        let add_progress = add_progress.clone();
        tasks.spawn(async move {
            loop {
                let start = next_id.fetch_add(ORDERS_PER_COPY, Ordering::Relaxed);
                let end = order_count.min(start + ORDERS_PER_COPY);
                if start >= end {
                    return Ok(());
                }
                copy_orders(&client, dataset, table, start..end).await?;
                add_progress(COPY_PROGRESS_SHARE * (end - start) as f64 / order_count as f64);
            }
        });
    }
    join_tasks(tasks).await
}

/// Copies `table`'s rows of the orders with `ids`, or the same fraction of the stock.
async fn copy_orders(
    client: &Client,
    dataset: Dataset,
    table: Table,
    ids: Range<i64>,
) -> Result<(), tokio_postgres::Error> {
    let scale_id =
        |id| (id as i128 * dataset.get_item_count() as i128 / dataset.get_loaded_order_count() as i128) as i64;
    let (columns, ids) = match table {
        Table::OrderLines => (Order::LINE_COLUMNS, ids),
        Table::Orders => (Order::ORDER_COLUMNS, ids),
        Table::Shipments => (Order::SHIPMENT_COLUMNS, ids),
        Table::Stock => ("stock", scale_id(ids.start)..scale_id(ids.end)),
    };
    let encode_rows = |id, output: &mut Vec<u8>| match table {
        Table::OrderLines => {
            dataset.build_order(id).get_line_rows().iter().for_each(|row| Value::encode_row(row, output))
        }
        Table::Orders => Value::encode_row(&dataset.build_order(id).get_order_row(), output),
        Table::Shipments => Value::encode_row(&dataset.build_order(id).get_shipment_row(), output),
        Table::Stock => {
            let item = Item::from_id(id);
            let [id, price, shipped_quantity] = [id, item.price_cents, 0].map(Value::Integer);
            Value::encode_row(&[id, price, shipped_quantity, Value::Bytes(&item.description)], output);
        }
    };
    let mut sink = pin!(client.copy_in(&format!("COPY {columns} FROM STDIN (FORMAT binary)")).await?);
    sink.feed(Bytes::from_static(COPY_HEADER)).await?;
    for first_id in ids.clone().step_by(IDS_PER_MESSAGE) {
        let mut output = Vec::new();
        (first_id..ids.end).take(IDS_PER_MESSAGE).for_each(|id| encode_rows(id, &mut output));
        sink.feed(output.into()).await?;
    }
    sink.feed(Bytes::from_static(COPY_TRAILER)).await?;
    sink.finish().await.map(drop)
}
