//! The transactions of writers and readers, and the checks of their answers.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use branchline_types::Timestamp;

use crate::connection::{Connection, Statement};
use crate::orders::{Item, Order, Value};
use crate::traffic::SharedState;
use crate::{ClientMode, Failure, FailureKind, Outcome, ReadRecord, ServerUri, WriteRecord};

const RETRY_DELAY: Duration = Duration::from_millis(20);
const LONG_TRANSACTION_DURATION: Duration = Duration::from_secs(3);
const LONG_TRANSACTION_GAP: Duration = Duration::from_secs(1);
const MAX_FAILURES_PER_CLIENT: usize = 1000;

/// One transaction, then its rollback. The stock row comes last, so the hottest one stays locked only for the commit.
const WRITE_STATEMENTS: [Statement; 7] = [
    Statement { name: "begin", text: "BEGIN" },
    Statement {
        name: "order",
        text: "INSERT INTO orders (id, customer_id, address) VALUES ($1, $2, $3) RETURNING pg_current_xact_id()",
    },
    Statement { name: "lines", text: "INSERT INTO order_lines VALUES ($1, $2, $3, $4, $5), ($6, $7, $8, $9, $10)" },
    Statement { name: "shipment", text: "INSERT INTO shipments VALUES ($1, $2, $3)" },
    Statement {
        name: "stock",
        text: "UPDATE stock SET shipped_quantity = shipped_quantity + $2 WHERE item_id = $1 RETURNING price_cents",
    },
    Statement { name: "commit", text: "COMMIT" },
    Statement { name: "rollback", text: "ROLLBACK" },
];
const ORDER_INDEX: usize = 1;
const COMMIT_INDEX: usize = 5;
const ROLLBACK_INDEX: usize = 6;
const TAGS_BEFORE_COMMIT: &[u8] = b"BEGIN\0INSERT 0 1\0INSERT 0 2\0INSERT 0 1\0UPDATE 1\0";
/// A row of one 8-byte value: the column count, the length and the value.
const SINGLE_VALUE_ROW_BYTES: usize = 14;

const READ_STATEMENTS: [Statement; 1] = [Statement {
    name: "read",
    text: "SELECT customer_id, address, note, price_cents FROM orders JOIN order_lines ON order_id = id \
           LEFT JOIN stock USING (item_id) WHERE id = $1 ORDER BY line_number",
}];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ClientRole {
    Writer,
    LongWriter,
    Reader,
}

#[derive(Default)]
pub struct ClientRecords {
    pub writes: Vec<WriteRecord>,
    pub reads: Vec<ReadRecord>,
    pub failures: Vec<Failure>,
}

pub struct Client {
    shared: Arc<SharedState>,
    index: usize,
    role: ClientRole,
    uri: ServerUri,
    unused_order_ids: Range<i64>,
    records: ClientRecords,
    /// The rows and the command tags of the current transaction, and the rows that it should return.
    rows: Vec<u8>,
    tags: Vec<u8>,
    expected_rows: Vec<u8>,
}

impl Client {
    pub fn new(
        shared: Arc<SharedState>,
        index: usize,
        role: ClientRole,
        uri: ServerUri,
        unused_order_ids: Range<i64>,
    ) -> Self {
        let (records, rows, tags, expected_rows) = Default::default();
        Self { shared, index, role, uri, unused_order_ids, records, rows, tags, expected_rows }
    }

    pub fn open_connection(&self) -> io::Result<Connection> {
        let statements = if self.role == ClientRole::Reader { &READ_STATEMENTS[..] } else { &WRITE_STATEMENTS };
        let connection = Connection::open(&self.uri, statements)?;
        *self.shared.sockets[self.index].lock() = Some(connection.clone_socket()?);
        Ok(connection)
    }

    pub fn run_until_stopped(mut self, mut connection: Option<Connection>) -> ClientRecords {
        self.shared.origin.wait();
        loop {
            match connection.as_mut().map(|connection| self.run_transactions(connection)) {
                Some(Ok(())) => break,
                Some(Err(error)) => self.record_failure(FailureKind::Disconnect, error),
                None if !self.shared.sleep_until(Instant::now()) => break,
                None => {}
            }
            self.shared.sockets[self.index].lock().take();
            connection = self.open_connection().map_err(|error| self.record_failure(FailureKind::Error, error)).ok();
        }
        self.shared.sockets[self.index].lock().take();
        self.records
    }

    /// It also pauses the client, so that a failing server is not flooded.
    fn record_failure(&mut self, kind: FailureKind, message: impl ToString) {
        let counter = match kind {
            FailureKind::Error => &self.shared.counters.error_count,
            FailureKind::Disconnect => &self.shared.counters.disconnect_count,
            FailureKind::WrongAnswer => &self.shared.counters.wrong_answer_count,
        };
        counter.fetch_add(1, Ordering::Relaxed);
        if self.records.failures.len() < MAX_FAILURES_PER_CLIENT {
            let time = Timestamp::now();
            let is_write = self.role != ClientRole::Reader;
            self.records.failures.push(Failure { time, kind, is_write, message: message.to_string() });
        }
        self.shared.sleep_until(Instant::now() + RETRY_DELAY);
    }

    /// Returns when the traffic stops, or with the error that ended the connection.
    fn run_transactions(&mut self, connection: &mut Connection) -> io::Result<()> {
        let shared = self.shared.clone();
        loop {
            let scheduled_at = match self.role {
                ClientRole::Writer => shared.wait_for_start_time(&shared.write_schedule),
                ClientRole::Reader => shared.wait_for_start_time(&shared.read_schedule),
                ClientRole::LongWriter => {
                    let gap = LONG_TRANSACTION_GAP.mul_f64(rand::random_range(0.5..1.5));
                    shared.sleep_until(Instant::now() + gap).then(Timestamp::now)
                }
            };
            match (scheduled_at, self.role) {
                (None, _) => return Ok(()),
                (Some(time), ClientRole::Reader) => self.read_order(connection, time)?,
                (Some(time), _) => self.write_order(connection, time)?,
            }
        }
    }

    fn write_order(&mut self, connection: &mut Connection, scheduled_at: Timestamp) -> io::Result<()> {
        let order_id = self.unused_order_ids.next().expect("a writer has 2^28 order IDs");
        let order = self.shared.dataset.build_order(order_id);
        let commit_sent_at = scheduled_at;
        let finished_at = scheduled_at;
        let mut record =
            WriteRecord { order_id, xid: None, scheduled_at, commit_sent_at, finished_at, outcome: Outcome::Aborted };
        let sent = self.send_transaction(connection, &order, &mut record);
        record.finished_at = Timestamp::now();
        let (xid_row, price_row) = self.rows.split_at_checked(SINGLE_VALUE_ROW_BYTES).unwrap_or_default();
        record.xid = xid_row.last_chunk().map(|bytes| u64::from_be_bytes(*bytes));
        self.expected_rows.clear();
        Value::encode_row(&[Value::Integer(Item::from_id(order.item_id).price_cents)], &mut self.expected_rows);
        let is_correct =
            price_row == self.expected_rows && self.tags.strip_suffix(b"COMMIT\0") == Some(TAGS_BEFORE_COMMIT);
        let error = connection.response.error.take();
        if sent.is_ok() && error.is_none() {
            record.outcome = Outcome::Committed;
            self.shared.counters.commit_count.fetch_add(1, Ordering::Relaxed);
            self.shared.latest_order_id.store(order_id, Ordering::Relaxed);
        } else if connection.response.is_unexecuted || sent.is_ok() && connection.response.is_in_transaction {
            record.outcome = Outcome::Aborted;
        }
        self.records.writes.push(record);
        sent?;
        if connection.response.is_in_transaction {
            connection.put_execution(&WRITE_STATEMENTS[ROLLBACK_INDEX], &[]);
            connection.send_batch()?;
        }
        match error {
            Some(error) => self.record_failure(FailureKind::Error, error),
            None if is_correct => {}
            None => {
                let tags = String::from_utf8_lossy(&self.tags).replace('\0', ";");
                self.record_failure(
                    FailureKind::WrongAnswer,
                    format!("order {order_id} gave wrong rows or tags: {tags}"),
                );
            }
        }
        Ok(())
    }

    /// Stops at the first SQL error, which stays in the connection's response.
    fn send_transaction(
        &mut self,
        connection: &mut Connection,
        order: &Order,
        record: &mut WriteRecord,
    ) -> io::Result<()> {
        let order_row = order.get_order_row();
        let line_rows = order.get_line_rows();
        let shipment_row = order.get_shipment_row();
        let stock_row = [order.item_id, order.quantity].map(Value::Integer);
        let parameter_lists = [&[], &order_row[..], line_rows.as_flattened(), &shipment_row, &stock_row, &[]];
        let is_pipelined = self.role == ClientRole::Writer && self.shared.config.mode == ClientMode::Pipelined;
        self.rows.clear();
        self.tags.clear();
        for (index, parameters) in parameter_lists.into_iter().enumerate() {
            connection.put_execution(&WRITE_STATEMENTS[index], parameters);
            if index == COMMIT_INDEX {
                record.outcome = Outcome::Unknown;
            } else if is_pipelined {
                continue;
            }
            record.commit_sent_at = Timestamp::now();
            connection.send_batch()?;
            self.rows.extend(&connection.response.rows);
            self.tags.extend(&connection.response.tags);
            if connection.response.error.is_some() {
                break;
            }
            if index == ORDER_INDEX && self.role == ClientRole::LongWriter {
                self.shared.sleep_until(Instant::now() + LONG_TRANSACTION_DURATION);
                record.scheduled_at = Timestamp::now();
            }
        }
        Ok(())
    }

    fn read_order(&mut self, connection: &mut Connection, scheduled_at: Timestamp) -> io::Result<()> {
        let order_id = match self.shared.config.check_freshness && rand::random() {
            true => self.shared.latest_order_id.load(Ordering::Relaxed),
            false => self.shared.dataset.select_loaded_order_id(),
        };
        connection.put_execution(&READ_STATEMENTS[0], &[Value::Integer(order_id)]);
        let sent_at = Timestamp::now();
        connection.send_batch()?;
        let finished_at = Timestamp::now();

        let order = self.shared.dataset.build_order(order_id);
        let prices = [Value::Integer(Item::from_id(order.item_id).price_cents), Value::Null];
        self.expected_rows.clear();
        for (note, price) in order.notes.iter().zip(prices) {
            let row = [Value::Integer(order.customer_id), Value::Bytes(&order.address), Value::Bytes(note), price];
            Value::encode_row(&row, &mut self.expected_rows);
        }
        if let Some(error) = connection.response.error.take() {
            self.record_failure(FailureKind::Error, error);
        } else if connection.response.rows == self.expected_rows {
            self.shared.counters.read_count.fetch_add(1, Ordering::Relaxed);
            self.records.reads.push(ReadRecord { scheduled_at, sent_at, finished_at });
        } else {
            let problem = if connection.response.rows.is_empty() { "is missing" } else { "has wrong values" };
            self.record_failure(FailureKind::WrongAnswer, format!("order {order_id} {problem}"));
        }
        Ok(())
    }
}
