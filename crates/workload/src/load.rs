//! Creates and fills the tables, with parallel binary `COPY`.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use branchline_types::{Error, Result};
use bytes::Bytes;
use futures::SinkExt;
use futures::future::try_join_all;
use tokio::task::JoinSet;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::orders::{Dataset, Item, Order, Value};
use crate::{connect_client, convert_error};

const MAX_CONNECTION_COUNT: usize = 8;
const ORDERS_PER_COPY: i64 = 16_384;
const ROWS_PER_MESSAGE: usize = 256;
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: &[u8] = b"\xff\xff";
/// The part of the progress that copying stands for. The rest is for the indexes.
const COPY_PROGRESS_SHARE: f64 = 0.6;

/// Each list is one table's, and the lists run in parallel. A vacuum now keeps autovacuum out of a measurement.
const FINISHING_STATEMENTS: [&[&str]; 4] = [
    &["ALTER TABLE stock ADD PRIMARY KEY (item_id)", "VACUUM ANALYZE stock"],
    &["ALTER TABLE orders ADD PRIMARY KEY (id)", "CREATE INDEX ON orders (customer_id)", "VACUUM ANALYZE orders"],
    &[
        "ALTER TABLE order_lines ADD PRIMARY KEY (order_id, line_number)",
        "CREATE INDEX ON order_lines (item_id) WHERE item_id IS NOT NULL",
        "VACUUM ANALYZE order_lines",
    ],
    &[
        "ALTER TABLE shipments ADD PRIMARY KEY (order_id)",
        "CREATE INDEX ON shipments (depot_id)",
        "VACUUM ANALYZE shipments",
    ],
];

/// Creates the tables and fills them to about `size_bytes`, indexes included. It refuses if one exists.
/// `report_progress` receives the completed fraction.
pub async fn load_orders(
    uri: &str,
    size_bytes: u64,
    report_progress: impl Fn(f64) + Send + Sync + 'static,
) -> Result<()> {
    let (client, dataset) = (connect_client(uri).await?, Dataset::from_size(size_bytes));
    client.batch_execute(include_str!("schema.sql")).await.map_err(|error| match error.code() {
        Some(&SqlState::DUPLICATE_TABLE) => Error::refused(convert_error(error)),
        _ => convert_error(error),
    })?;

    let order_count = dataset.get_loaded_order_count();
    let (next_id, report_progress) = (Arc::new(AtomicI64::new(0)), Arc::new(report_progress));
    let mut tasks = JoinSet::new();
    let connection_count = std::thread::available_parallelism()?.get().min(MAX_CONNECTION_COUNT);
    for _ in 0..connection_count.min((order_count / ORDERS_PER_COPY) as usize + 1) {
        let (uri, next_id, report_progress) = (uri.to_owned(), next_id.clone(), report_progress.clone());
        tasks.spawn(async move {
            let client = connect_client(&uri).await?;
            loop {
                let start = next_id.fetch_add(ORDERS_PER_COPY, Ordering::Relaxed);
                if start >= order_count {
                    return Ok::<(), Error>(());
                }
                report_progress(COPY_PROGRESS_SHARE * start as f64 / order_count as f64);
                let ids = start..order_count.min(start + ORDERS_PER_COPY);
                copy_orders(&client, dataset, ids).await.map_err(convert_error)?;
            }
        });
    }
    while let Some(result) = tasks.join_next().await {
        result.map_err(Error::internal)??;
    }

    let (finished_count, total_count) = (AtomicI64::new(0), FINISHING_STATEMENTS.concat().len() as f64);
    let finish_table = async |statements: &[&str]| {
        let client = connect_client(uri).await?;
        for statement in statements {
            client.batch_execute(statement).await.map_err(convert_error)?;
            let fraction = (finished_count.fetch_add(1, Ordering::Relaxed) + 1) as f64 / total_count;
            report_progress(COPY_PROGRESS_SHARE + (1.0 - COPY_PROGRESS_SHARE) * fraction);
        }
        Ok::<(), Error>(())
    };
    try_join_all(FINISHING_STATEMENTS.map(&finish_table)).await?;
    client.execute("INSERT INTO order_workload VALUES ($1)", &[&order_count]).await.map(drop).map_err(convert_error)
}

/// Copies the orders with `ids`, and the same fraction of the stock.
async fn copy_orders(client: &Client, dataset: Dataset, ids: Range<i64>) -> Result<(), tokio_postgres::Error> {
    let scale_id =
        |id| (id as i128 * dataset.get_item_count() as i128 / dataset.get_loaded_order_count() as i128) as i64;
    let items: Vec<_> = (scale_id(ids.start)..scale_id(ids.end)).map(|id| (id, Item::from_id(id))).collect();
    let orders: Vec<_> = ids.map(|id| dataset.build_order(id)).collect();
    let encode_item = |(id, item): &(i64, Item), output: &mut Vec<u8>| {
        let [id, price, shipped_quantity] = [*id, item.price_cents, 0].map(Value::Integer);
        Value::encode_row(&[id, price, shipped_quantity, Value::Bytes(&item.description)], output);
    };
    let encode_order = |order: &Order, output: &mut _| Value::encode_row(&order.get_order_row(), output);
    let encode_lines =
        |order: &Order, output: &mut _| order.get_line_rows().iter().for_each(|row| Value::encode_row(row, output));
    let encode_shipment = |order: &Order, output: &mut _| Value::encode_row(&order.get_shipment_row(), output);
    copy_rows(client, "stock", &items, encode_item).await?;
    copy_rows(client, Order::ORDER_COLUMNS, &orders, encode_order).await?;
    copy_rows(client, Order::LINE_COLUMNS, &orders, encode_lines).await?;
    copy_rows(client, Order::SHIPMENT_COLUMNS, &orders, encode_shipment).await
}

async fn copy_rows<T>(
    client: &Client,
    columns: &str,
    sources: &[T],
    encode: impl Fn(&T, &mut Vec<u8>),
) -> Result<(), tokio_postgres::Error> {
    let mut sink = pin!(client.copy_in(&format!("COPY {columns} FROM STDIN (FORMAT binary)")).await?);
    sink.feed(Bytes::from_static(COPY_HEADER)).await?;
    for chunk in sources.chunks(ROWS_PER_MESSAGE) {
        let mut output = Vec::new();
        chunk.iter().for_each(|source| encode(source, &mut output));
        sink.feed(output.into()).await?;
    }
    sink.feed(Bytes::from_static(COPY_TRAILER)).await?;
    sink.finish().await.map(drop)
}
