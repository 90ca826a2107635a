//! Index scans of uncached pages share round trips, fetch little that they do not use, and return the same rows.

use branchline_local_cluster::Role;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::harness::*;

const ROW_COUNT: u64 = 14_000;
/// One row on each page, so the table has 110 MB. The indexes grow by splits, which scatters their leaves.
const CREATE_TABLE: &str = "CREATE EXTENSION pg_buffercache;
    CREATE TABLE items (id int PRIMARY KEY WITH (fillfactor = 10),
        rank int, category int, name text, price numeric, version int, padding text)
        WITH (fillfactor = 10, autovacuum_enabled = off);
    CREATE INDEX ON items (rank); CREATE INDEX ON items (category); CREATE INDEX ON items (name); CREATE INDEX ON items (price);
    INSERT INTO items SELECT id, rank, rank / 20, repeat(md5(id::text), 6), rank, 0, repeat('x', 300)
        FROM generate_series(0, 13999) id, LATERAL (SELECT id * 5479 % 14000 AS rank)";
const USE_INDEX_SCANS: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_sort = off;
    SET enable_hashjoin = off; SET jit = off; SET max_parallel_workers_per_gather = 0";
const EVICT_PAGES: &str = "SELECT pg_buffercache_evict_relation(oid) FROM pg_class WHERE relname LIKE 'items%';
    SET branchline.run_task = evict_pages";

struct Fixture {
    cluster: TestCluster,
    /// Its plans use index scans.
    client: Client,
    /// Its plans use no index.
    oracle: Client,
}

#[derive(Debug)]
struct PageCounts {
    /// Without prefetch it equals `fetched`. With it, one page of each reply counts.
    awaited: u64,
    fetched: u64,
}

async fn query_values(client: &Client, sql: &str) -> Vec<String> {
    let get_value = |message| match message {
        SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap().to_owned()),
        _ => None,
    };
    client.simple_query(sql).await.unwrap().into_iter().filter_map(get_value).collect()
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start_with_arguments(&["--compute-agents", "1"]).await;
        cluster.create_database("shop", &["--cache-size", "48MB"]).await;
        let client = cluster.connect_to_branch("shop").await;
        let oracle = cluster.connect_to_branch("shop").await;
        for statements in [CREATE_TABLE, "VACUUM (FREEZE, ANALYZE) items"] {
            oracle.batch_execute(statements).await.unwrap();
        }
        client.batch_execute(USE_INDEX_SCANS).await.unwrap();
        oracle.batch_execute("SET enable_indexscan = off; SET enable_bitmapscan = off").await.unwrap();
        Self { cluster, client, oracle }
    }

    async fn read_counts(&self) -> PageCounts {
        let awaited = self.cluster.read_metric(Role::ComputeAgent, "branchline_branch_cache_misses_total").await as u64;
        PageCounts {
            awaited,
            fetched: self.cluster.read_metric(Role::PageServer, "branchline_page_server_pages_read_total").await as u64,
        }
    }

    async fn measure_query(&self, sql: &str) -> (Vec<String>, PageCounts) {
        let start = self.read_counts().await;
        let values = query_values(&self.client, sql).await;
        let end = self.read_counts().await;
        (values, PageCounts { awaited: end.awaited - start.awaited, fetched: end.fetched - start.fetched })
    }

    /// Runs `sql` with empty caches, and compares its rows with the oracle's. Returns their count too.
    async fn check_cold_query(&self, sql: &str) -> (u64, PageCounts) {
        let expected_values = query_values(&self.oracle, sql).await;
        self.client.batch_execute(&format!("EXPLAIN {sql}; {EVICT_PAGES}")).await.unwrap();
        let (values, counts) = self.measure_query(sql).await;
        assert!(values == expected_values, "{sql} returned other rows");
        (values.len() as u64, counts)
    }
}

#[tokio::test]
async fn scans_share_round_trips_and_fetch_few_unused_pages() {
    let fixture = Fixture::start().await;
    // With each clause comes the percentage of unused pages that it may fetch, which includes the index.
    for (clause, max_excess_percent) in [
        ("ORDER BY id DESC", 5),
        ("ORDER BY rank", 5),
        ("WHERE rank BETWEEN 3000 AND 5000 ORDER BY rank DESC", 5),
        ("WHERE name < '8' ORDER BY name", 15),
        ("WHERE name < '8' ORDER BY name DESC", 15),
        ("WHERE category < 200 ORDER BY category, id", 5),
        ("WHERE price < 6000 ORDER BY price", 15),
        ("WHERE category = ANY (ARRAY(SELECT generate_series(0, 699, 3))) ORDER BY category, id", 5),
    ] {
        let (row_count, counts) = fixture.check_cold_query(&format!("SELECT id + version FROM items {clause}")).await;
        assert!(counts.awaited < row_count / 10, "{clause}: {row_count} rows, {counts:?}");
        let expected_counts = row_count * 9 / 10..row_count * (100 + max_excess_percent) / 100;
        assert!(expected_counts.contains(&counts.fetched), "{clause}: {row_count} rows, {counts:?}");
    }

    let (_, counts) = fixture.check_cold_query("SELECT name FROM items ORDER BY name").await;
    assert!(counts.fetched < ROW_COUNT / 15 && counts.awaited < counts.fetched / 3, "index-only scan: {counts:?}");

    let nested_loop = "SELECT (SELECT sum(id) FROM items WHERE category = number) FROM generate_series(1, 50) number";
    let (_, counts) = fixture.check_cold_query(nested_loop).await;
    assert!(counts.fetched < 1050 && counts.awaited < 200, "nested loop: {counts:?}");

    for (column, key) in [("name", "repeat(md5(number::text), 6)"), ("id", "number * 230::bigint")] {
        for direction in ["ASC", "DESC"] {
            let keys = format!("ARRAY(SELECT {key} FROM generate_series(-3, 60) number UNION SELECT NULL)");
            let sql = format!("SELECT rank FROM items WHERE {column} = ANY ({keys}) ORDER BY {column} {direction}");
            let (row_count, counts) = fixture.check_cold_query(&sql).await;
            assert!(
                counts.fetched < 3 * row_count && counts.awaited < counts.fetched * 2 / 3,
                "{sql}: {row_count} rows, {counts:?}"
            );
        }
    }

    // Planning and the descent read this many pages.
    const MAX_OVERHEAD: u64 = 12;
    for limit in [1, 10, 100] {
        let sql = format!("SELECT id FROM items WHERE rank > 7000 ORDER BY rank LIMIT {limit}");
        let (_, counts) = fixture.check_cold_query(&sql).await;
        assert!(counts.fetched <= 3 * limit + MAX_OVERHEAD, "LIMIT {limit}: {counts:?}");
    }
}

#[tokio::test]
async fn long_scan_leaves_the_working_set_cached() {
    let fixture = Fixture::start().await;
    let read_working_set = "SELECT (SELECT id FROM items WHERE rank = number) FROM generate_series(1, 1000) number";
    fixture.client.batch_execute(EVICT_PAGES).await.unwrap();
    let (_, counts) = fixture.measure_query(read_working_set).await;
    assert!(counts.fetched >= 1000, "{counts:?}");
    fixture.measure_query("SELECT id FROM items ORDER BY rank").await;
    let (_, counts) = fixture.measure_query(read_working_set).await;
    assert!(counts.fetched < 300, "{counts:?}");
}

#[tokio::test]
async fn prefetched_pages_never_hide_later_writes() {
    let Fixture { cluster: _cluster, client, oracle } = Fixture::start().await;
    let query = "SELECT (id, version)::text FROM items ORDER BY rank";
    let expected_values = query_values(&oracle, query).await;
    client.batch_execute(&format!("{EVICT_PAGES}; BEGIN; DECLARE scan SCROLL CURSOR FOR {query}")).await.unwrap();
    for start in (0..4000).step_by(1000) {
        assert!(query_values(&client, "FETCH 1200 scan").await == expected_values[start..start + 1200]);
        // The cursor has requested these heap pages and read these leaves, which now change and split.
        let predicate = format!("rank BETWEEN {} AND {}", start + 1200, start + 1700);
        let update = format!("UPDATE items SET version = version + 1, price = price + 1 WHERE {predicate}");
        oracle.batch_execute(&update).await.unwrap();
        let new_rows = format!("SELECT (id, version)::text FROM items WHERE {predicate} ORDER BY rank");
        let expected_new_values = query_values(&oracle, &new_rows).await;
        oracle.batch_execute(EVICT_PAGES).await.unwrap();
        assert!(query_values(&client, &new_rows).await == expected_new_values);
        let values = query_values(&client, "FETCH BACKWARD 200 scan").await;
        assert!(values.iter().rev().eq(&expected_values[start + 999..start + 1199]));
    }
    assert!(query_values(&client, "FETCH ALL scan").await == expected_values[4000..]);

    // The error frees a scan that has pending requests.
    let failing_query = "SAVEPOINT attempt; SELECT id / (rank - 2000) FROM items ORDER BY rank";
    client.batch_execute(failing_query).await.unwrap_err();
    client.batch_execute("ROLLBACK TO attempt").await.unwrap();
    assert!(query_values(&client, query).await == query_values(&oracle, query).await);
}

#[tokio::test]
async fn lookahead_takes_no_predicate_lock_and_calls_no_user_function() {
    let fixture = Fixture::start().await;
    let mut lock_lists = Vec::new();
    for concurrency in [0, 64] {
        let statements = format!(
            "{EVICT_PAGES}; COMMIT; BEGIN ISOLATION LEVEL SERIALIZABLE; SET effective_io_concurrency = {concurrency};
            SELECT id FROM items ORDER BY rank LIMIT 200"
        );
        fixture.client.batch_execute(&statements).await.unwrap();
        let list_locks = "SELECT (locktype, page)::text FROM pg_locks
            WHERE mode = 'SIReadLock' AND relation = 'items_rank_idx'::regclass ORDER BY 1; ROLLBACK";
        lock_lists.push(query_values(&fixture.client, list_locks).await);
    }
    assert!(!lock_lists[0].is_empty());
    assert_eq!(lock_lists[0], lock_lists[1]);

    // The operator fails for each key after the first leaf.
    let create_index = "CREATE FUNCTION is_less(int, int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
            AS 'BEGIN ASSERT $1 < 400; RETURN $1 < $2; END';
        CREATE OPERATOR <<< (LEFTARG = int, RIGHTARG = int, FUNCTION = is_less);
        CREATE OPERATOR CLASS failing_ops FOR TYPE int USING btree AS OPERATOR 1 <<<, OPERATOR 3 =, FUNCTION 1 btint4cmp(int, int);
        CREATE INDEX ON items (rank failing_ops)";
    fixture.client.batch_execute(create_index).await.unwrap();
    fixture.client.batch_execute(EVICT_PAGES).await.unwrap();
    let (values, counts) = fixture.measure_query("SELECT id FROM items WHERE rank <<< 9000 LIMIT 350").await;
    assert!(values.len() == 350 && counts.awaited < 100, "{} rows, {counts:?}", values.len());
}
