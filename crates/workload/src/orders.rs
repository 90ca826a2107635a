//! The rows of the database, as pure functions of their IDs.

use std::ops::Range;

use branchline_types::{Error, Result};

use crate::convert_error;

/// Tables and indexes for each loaded order, measured on PostgreSQL 18.
const BYTES_PER_ORDER: u64 = 900;
const MIN_ORDER_COUNT: i64 = 4_000;
const ORDERS_PER_ITEM: i64 = 4;
const ORDERS_PER_CUSTOMER: i64 = 8;
const DEPOT_COUNT: u64 = 500;
const HOTTEST_KEY_SHARE: f64 = 0.005;
/// A prime above every key count. Multiplying by it spreads the hot keys over the pages.
const SCATTER_PRIME: u128 = (1 << 61) - 1;

/// An order ID is a run number, a writer index and a sequence number. Loaded orders have run 0.
const RUN_SHIFT: u32 = 40;
const WRITER_SHIFT: u32 = 28;
pub const MAX_WRITER_COUNT: usize = 1 << (RUN_SHIFT - WRITER_SHIFT);
pub const FIRST_WRITTEN_ORDER_ID: i64 = 1 << RUN_SHIFT;

/// Returns the IDs of a new run. They are random, so that runs on related branches do not share any.
pub fn generate_run_ids() -> Range<i64> {
    let start = rand::random_range(1..i64::MAX >> RUN_SHIFT) << RUN_SHIFT;
    start..start + (1 << RUN_SHIFT)
}

pub fn get_writer_ids(run_ids: &Range<i64>, writer_index: usize) -> Range<i64> {
    let start = run_ids.start + ((writer_index as i64) << WRITER_SHIFT);
    start..start + (1 << WRITER_SHIFT)
}

/// SplitMix64. It is written out because stored rows depend on its exact output.
struct Generator(u64);

impl Generator {
    fn from_key(table: u64, id: i64) -> Self {
        Self(Self(id as u64).generate_u64() ^ table)
    }

    fn generate_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ mixed >> 31
    }

    fn generate_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        bytes.as_chunks_mut().0.iter_mut().for_each(|chunk| *chunk = self.generate_u64().to_le_bytes());
        bytes
    }
}

/// Keys in `0..count` whose probability is proportional to `1 / (rank + offset)`.
#[derive(Clone, Copy)]
struct SkewedKeys {
    count: i64,
    offset: i64,
}

impl SkewedKeys {
    fn new(count: i64) -> Self {
        let get_hottest_share = |offset: i64| (1.0 / offset as f64).ln_1p() / (count as f64 / offset as f64).ln_1p();
        let offset = (1..count).find(|&offset| get_hottest_share(offset) <= HOTTEST_KEY_SHARE).unwrap_or(count);
        Self { count, offset }
    }

    /// Inverts the distribution function. It uses `libm`, whose results are the same on every platform.
    fn select_key(self, random: u64) -> i64 {
        let uniform = (random >> 11) as f64 / (1u64 << 53) as f64;
        let offset = self.offset as f64;
        let rank = offset * (libm::pow(1.0 + self.count as f64 / offset, uniform) - 1.0);
        (rank as u128 * SCATTER_PRIME % self.count as u128) as i64
    }
}

/// One column of a row, in PostgreSQL's binary format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value<'a> {
    Null,
    Integer(i64),
    Bytes(&'a [u8]),
}

impl Value<'_> {
    /// Appends the column count and the columns, as `Bind`, `DataRow` and binary `COPY` all encode them.
    pub fn encode_row(row: &[Self], output: &mut Vec<u8>) {
        output.extend((row.len() as u16).to_be_bytes());
        for value in row {
            let mut put_bytes = |bytes: &[u8]| {
                output.extend((bytes.len() as u32).to_be_bytes());
                output.extend(bytes);
            };
            match value {
                Self::Integer(integer) => put_bytes(&integer.to_be_bytes()),
                Self::Bytes(bytes) => put_bytes(bytes),
                Self::Null => output.extend(u32::MAX.to_be_bytes()),
            }
        }
    }
}

pub struct Item {
    pub price_cents: i64,
    pub description: [u8; 120],
}

impl Item {
    pub fn from_id(id: i64) -> Self {
        let mut generator = Generator::from_key(1, id);
        Self { price_cents: 100 + (generator.generate_u64() % 50_000) as i64, description: generator.generate_bytes() }
    }
}

pub struct Order {
    pub id: i64,
    pub customer_id: i64,
    pub item_id: i64,
    pub quantity: i64,
    depot_id: i64,
    pub address: [u8; 160],
    pub notes: [[u8; 80]; 2],
    label: [u8; 160],
}

impl Order {
    pub const ORDER_COLUMNS: &str = "orders (id, customer_id, address)";
    pub const LINE_COLUMNS: &str = "order_lines (order_id, line_number, item_id, quantity, note)";
    pub const SHIPMENT_COLUMNS: &str = "shipments (order_id, depot_id, label)";

    pub fn get_order_row(&self) -> [Value<'_>; 3] {
        [Value::Integer(self.id), Value::Integer(self.customer_id), Value::Bytes(&self.address)]
    }

    pub fn get_line_rows(&self) -> [[Value<'_>; 5]; 2] {
        use Value::*;
        [
            [Integer(self.id), Integer(1), Integer(self.item_id), Integer(self.quantity), Bytes(&self.notes[0])],
            [Integer(self.id), Integer(2), Null, Integer(1), Bytes(&self.notes[1])],
        ]
    }

    pub fn get_shipment_row(&self) -> [Value<'_>; 3] {
        [Value::Integer(self.id), Value::Integer(self.depot_id), Value::Bytes(&self.label)]
    }
}

/// The size of a loaded database, which determines all of its keys.
#[derive(Clone, Copy)]
pub struct Dataset {
    loaded_order_count: i64,
    read_orders: SkewedKeys,
    items: SkewedKeys,
    customers: SkewedKeys,
}

impl Dataset {
    fn from_order_count(order_count: i64) -> Self {
        let [read_orders, items, customers] =
            [1, ORDERS_PER_ITEM, ORDERS_PER_CUSTOMER].map(|divisor| SkewedKeys::new(order_count / divisor));
        Self { loaded_order_count: order_count, read_orders, items, customers }
    }

    /// Restricts `select_loaded_order_id` to the orders of a database of `size_bytes`.
    pub fn limit_reads(self, size_bytes: u64) -> Self {
        Self { read_orders: Self::from_size(size_bytes.min(self.get_size_bytes())).read_orders, ..self }
    }

    pub fn from_size(size_bytes: u64) -> Self {
        Self::from_order_count(((size_bytes / BYTES_PER_ORDER) as i64).clamp(MIN_ORDER_COUNT, FIRST_WRITTEN_ORDER_ID))
    }

    pub async fn read_from(client: &tokio_postgres::Client) -> Result<Self> {
        let rows = client.query("SELECT loaded_order_count FROM order_workload", &[]).await.map_err(convert_error);
        let count = rows
            .and_then(|rows| rows.first().map(|row| row.get(0)).ok_or(Error::not_found("the load was interrupted")));
        count.map(Self::from_order_count).map_err(|error| error.add_context("run `branchline bench load` first"))
    }

    pub fn get_loaded_order_count(&self) -> i64 {
        self.loaded_order_count
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.loaded_order_count as u64 * BYTES_PER_ORDER
    }

    pub fn get_item_count(&self) -> i64 {
        self.items.count
    }

    pub fn select_loaded_order_id(&self) -> i64 {
        self.read_orders.select_key(rand::random())
    }

    pub fn build_order(&self, id: i64) -> Order {
        let mut generator = Generator::from_key(2, id);
        Order {
            id,
            customer_id: self.customers.select_key(generator.generate_u64()),
            item_id: self.items.select_key(generator.generate_u64()),
            quantity: 1 + (generator.generate_u64() % 9) as i64,
            depot_id: (generator.generate_u64() % DEPOT_COUNT) as i64,
            address: generator.generate_bytes(),
            notes: [generator.generate_bytes(), generator.generate_bytes()],
            label: generator.generate_bytes(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    #[test]
    fn hottest_item_gets_half_a_percent_of_orders_at_any_size() {
        for size_bytes in [1 << 20, 1 << 30, 40 << 40] {
            let dataset = Dataset::from_size(size_bytes);
            let mut counts = HashMap::new();
            (0..200_000).for_each(|id| *counts.entry(dataset.build_order(id).item_id).or_insert(0) += 1);
            let hottest_count = counts.values().max().unwrap();
            assert!((850..1150).contains(hottest_count), "{hottest_count} at {size_bytes} bytes");
        }
    }
}
