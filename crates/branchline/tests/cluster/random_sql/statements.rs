//! Random SQL whose results depend only on the tables' contents, never on row order, plans or XIDs.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

const TABLE_COUNT: u32 = 3;
const MAX_ID: u32 = 12_000;
const INDEX_DEFINITIONS: [(&str, &str); 8] = [
    ("btree", "USING btree (bucket)"),
    ("covering", "USING btree (label) INCLUDE (id)"),
    ("hash", "USING hash (label)"),
    ("gin", "USING gin (tags)"),
    ("gist", "USING gist (span)"),
    ("spgist", "USING spgist (label)"),
    ("brin", "USING brin (id) WITH (pages_per_range = 2)"),
    ("partial", "USING btree (id) WHERE bucket < 10"),
];

/// Reading `ballast` replaces the whole local cache.
pub const SETUP: &str = "
    CREATE EXTENSION amcheck;
    CREATE EXTENSION pg_buffercache;
    CREATE EXTENSION pg_visibility;
    CREATE TABLE ballast WITH (fillfactor = 10) AS SELECT repeat('x', 800) FROM generate_series(1, 1500);
    CREATE FUNCTION generate_text(seed int, hash_count int) RETURNS text IMMUTABLE
        RETURN (SELECT string_agg(md5(seed || '/' || n), '' ORDER BY n) FROM generate_series(1, hash_count) n)";
pub const EVICTION: &str = "SELECT FROM pg_buffercache_evict_all(); SELECT count(*) FROM ballast";

/// Each returns no row unless a heap, a B-tree or a visibility map is damaged.
pub const STRUCTURE_CHECKS: [&str; 3] = [
    "SELECT relname, problem FROM pg_class, verify_heapam(oid, check_toast => true) problem WHERE relkind = 'r'",
    "SELECT relname, tuple FROM pg_class, LATERAL (SELECT pg_check_visible(oid) UNION ALL SELECT pg_check_frozen(oid)) tuple
        WHERE relkind IN ('r', 't')",
    "WITH btrees AS MATERIALIZED (SELECT indexrelid FROM pg_index JOIN pg_class ON oid = indexrelid
            WHERE relam = 403 AND indisvalid AND relnamespace = 'public'::regnamespace)
        SELECT FROM btrees WHERE bt_index_parent_check(indexrelid, true) IS NULL",
];

pub fn list_tables() -> impl Iterator<Item = String> {
    (0..TABLE_COUNT).map(|number| format!("items_{number}"))
}

/// The first table starts with every kind of index, so that even a short run changes them all.
pub fn list_initial_indexes() -> impl Iterator<Item = String> {
    INDEX_DEFINITIONS.iter().map(|(kind, definition)| format!("CREATE INDEX items_0_{kind} ON items_0 {definition}"))
}

fn format_row_query(first_id: u32, last_id: u32, salt: u32) -> String {
    let label = format_label(salt);
    let body = format_body(salt);
    format!(
        "SELECT id, (id + {salt}) % 50, {label}, ARRAY[id % 50, id + {salt}], int4range(id, id + {salt} % 9), {body} \
         FROM generate_series({first_id}, {last_id}) id"
    )
}

fn format_label(salt: u32) -> String {
    format!("md5(((id + {salt}) % 700)::text)")
}

/// One row in 97 is large enough for TOAST.
fn format_body(salt: u32) -> String {
    format!("generate_text(id + {salt}, CASE WHEN (id + {salt}) % 97 = 0 THEN 200 ELSE 4 END)")
}

pub fn format_table_creation(table: &str) -> String {
    let columns = "id int PRIMARY KEY, bucket int, label text, tags int[], span int4range, body text";
    format!("CREATE TABLE {table} ({columns}); INSERT INTO {table} {}", format_row_query(MAX_ID / 3, MAX_ID / 2, 0))
}

pub fn format_checksum_query(table: &str, condition: &str) -> String {
    format!("SELECT count(*), sum(hashtext({table}::text)) FROM {table} WHERE {condition}")
}

pub struct Generator(pub StdRng);

impl Generator {
    fn choose_table(&mut self) -> String {
        format!("items_{}", self.0.random_range(0..TABLE_COUNT))
    }

    fn choose_text(&mut self, options: &[&'static str]) -> &'static str {
        options.choose(&mut self.0).unwrap()
    }

    fn generate_id_range(&mut self) -> (u32, u32) {
        let first_id = self.0.random_range(0..MAX_ID);
        (first_id, first_id + [1, 30, 500, 4000].choose(&mut self.0).unwrap())
    }

    /// Each kind of index can serve one of these.
    fn generate_condition(&mut self) -> String {
        let ((first_id, last_id), bucket) = (self.generate_id_range(), self.0.random_range(0..50));
        match self.0.random_range(0..8) {
            0 => format!("bucket = {bucket}"),
            1 => format!("label = md5('{bucket}')"),
            2 => format!("label ^@ '{:x}'", bucket % 16),
            3 => format!("tags @> ARRAY[{bucket}]"),
            4 => format!("span && int4range({first_id}, {last_id})"),
            5 => format!("id > {first_id}"),
            _ => format!("id BETWEEN {first_id} AND {last_id}"),
        }
    }

    pub fn generate_data_change(&mut self) -> String {
        let table = self.choose_table();
        let condition = self.generate_condition();
        let salt = self.0.random_range(0..1000);
        let (first_id, last_id) = self.generate_id_range();
        let rows = format_row_query(first_id, last_id, salt);
        let label = format_label(salt);
        let body = format_body(salt);
        match self.0.random_range(0..12) {
            0..=2 => format!("INSERT INTO {table} {rows} ON CONFLICT DO NOTHING"),
            3 => format!("INSERT INTO {table} {rows} ON CONFLICT (id) DO UPDATE SET body = excluded.body"),
            4 => format!("INSERT INTO {table} {rows}"),
            5 => format!("UPDATE {table} SET body = {body} WHERE {condition}"),
            6 => format!("UPDATE {table} SET bucket = (bucket + {salt}) % 50, label = {label} WHERE {condition}"),
            7 => format!(
                "UPDATE {table} SET tags = ARRAY[{salt} % 50, id], span = int4range(id, id + 3) WHERE {condition}"
            ),
            8 => format!("DELETE FROM {table} WHERE {condition}"),
            9 => format!(
                "MERGE INTO {table} USING generate_series({first_id}, {last_id}) n ON id = n \
                 WHEN MATCHED AND id % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET bucket = {salt} % 50 \
                 WHEN NOT MATCHED THEN INSERT (id) VALUES (n)"
            ),
            // With savepoints, these locks and the later changes of the same rows create multixacts.
            _ => {
                let strength = self.choose_text(&["KEY SHARE", "SHARE", "NO KEY UPDATE"]);
                format!("SELECT count(*) FROM (SELECT FROM {table} WHERE {condition} FOR {strength}) locked")
            }
        }
    }

    pub fn generate_schema_change(&mut self) -> String {
        let table = self.choose_table();
        let (kind, definition) = INDEX_DEFINITIONS.choose(&mut self.0).unwrap();
        let concurrently = self.choose_text(&["", "", "CONCURRENTLY"]);
        match self.0.random_range(0..20) {
            0..=10 => format!("CREATE INDEX {concurrently} {table}_{kind} ON {table} {definition}"),
            11 => format!("DROP INDEX {table}_{kind}"),
            12 => format!("REINDEX TABLE {concurrently} {table}"),
            13 => format!("CLUSTER {table} USING {table}_pkey"),
            14 => format!("TRUNCATE {table}"),
            15 => format!("DROP TABLE {table}; {}", format_table_creation(&table)),
            16 => format!("ALTER TABLE {table} ADD COLUMN extra int DEFAULT 7"),
            17 => format!("ALTER TABLE {table} DROP COLUMN extra"),
            18 => format!("ALTER TABLE {table} ALTER COLUMN bucket TYPE int USING (bucket + 1) % 50"),
            _ => format!("ALTER TABLE {table} SET (fillfactor = {})", self.0.random_range(20..=100)),
        }
    }

    pub fn generate_maintenance(&mut self) -> String {
        let table = self.choose_table();
        match self.0.random_range(0..10) {
            0..=3 => format!("VACUUM (INDEX_CLEANUP on) {table}"),
            4 => format!("VACUUM (FREEZE, ANALYZE) {table}"),
            5 => format!("VACUUM FULL {table}"),
            6 => format!("VACUUM FULL {}", self.choose_text(&["pg_class", "pg_attribute", "pg_database"])),
            7 => "CHECKPOINT".to_owned(),
            _ => EVICTION.to_owned(),
        }
    }

    /// Reads through an index where one exists.
    pub fn generate_query(&mut self) -> String {
        let table = self.choose_table();
        let condition = self.generate_condition();
        let query = match self.0.random_range(0..3) {
            0 => format!("SELECT count(*) FROM {table} WHERE {condition}"),
            _ => format_checksum_query(&table, &condition),
        };
        let disabled_scan = self.choose_text(&["bitmapscan", "indexscan"]);
        format!(
            "SET enable_seqscan = off; SET enable_{disabled_scan} = off; {query}; RESET enable_seqscan; RESET enable_{disabled_scan}"
        )
    }

    /// Returns the statements of a transaction that stays open. Its cursor must not see its later changes.
    pub fn generate_transaction_body(&mut self) -> Vec<String> {
        let mut statements = vec!["BEGIN".to_owned(), self.generate_data_change(), "SAVEPOINT step".to_owned()];
        statements.push(format!("DECLARE earlier CURSOR FOR {}", format_checksum_query(&self.choose_table(), "true")));
        for _ in 0..self.0.random_range(1..8) {
            statements.push("SAVEPOINT step".to_owned());
            statements.push(match self.0.random_range(0..10) {
                0 => self.generate_schema_change(),
                1 => self.generate_query(),
                2 => EVICTION.to_owned(),
                _ => self.generate_data_change(),
            });
            // After an error the release fails, and the rollback recovers the transaction.
            if self.0.random_bool(0.75) {
                statements.push("RELEASE step; SAVEPOINT step".to_owned());
            }
            statements.push("ROLLBACK TO step".to_owned());
        }
        statements.extend([EVICTION, "FETCH earlier", "CLOSE earlier"].map(str::to_owned));
        statements
    }
}
