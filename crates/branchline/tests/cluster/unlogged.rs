//! Unlogged relations survive every swap and clean stop whole, with the counters that they depend on.

use std::cell::Cell;

use futures::future::join_all;
use object_store::ObjectStoreExt;
use tokio_postgres::Client;

use crate::harness::{TestCluster, connect_to_uri, wait_until};

const POINTS_SETUP: &str =
    "CREATE UNLOGGED TABLE points (id serial PRIMARY KEY, location point, tags int[], note text);
    CREATE INDEX ON points USING gist (location); CREATE INDEX ON points USING gin (tags);
    CREATE INDEX ON points USING hash (id); CREATE UNLOGGED TABLE empty_rows (id int PRIMARY KEY);
    CREATE EXTENSION amcheck";
const INSERT_POINTS: &str = "INSERT INTO points (location, tags, note)
    SELECT point(random(), random()), ARRAY[1, n], md5(n::text) FROM generate_series(1, 10000) n";
/// One more row gives the GiST root a new LSN, and each index must then find each row once.
const COUNT_POINTS: &str = "INSERT INTO points (location, tags) VALUES (point(nextval('points_id_seq'), 2), '{1}');
    DO $$ BEGIN PERFORM bt_index_check('points_pkey', true); END $$; SET enable_seqscan = off;
    SELECT count(*) FROM points WHERE tags @> '{1}'; SET enable_bitmapscan = off;
    SELECT count(*) FROM points WHERE location <@ box '(0,0),(1e9,2)'";

async fn check_point_count(cluster: &TestCluster, branch: &str, expected_count: u32) {
    assert_eq!(cluster.run_sql(branch, COUNT_POINTS).await, format!("{expected_count}\n{expected_count}"));
}

async fn start_with_idle_timeout() -> TestCluster {
    let cluster = TestCluster::start_with_arguments(&["--set", "controller.idle_timeout_seconds=1"]).await;
    cluster.create_database("shop", &["--set", "track_commit_timestamp=on"]).await;
    cluster.run_json(&["branch", "create", "shop/test"]).await;
    cluster.run_sql("shop/test", &format!("{POINTS_SETUP}; {INSERT_POINTS}")).await;
    cluster
}

async fn wait_for_stop(cluster: &TestCluster) {
    wait_until("the idle server has stopped", async || cluster.get_compute("shop/test").await.is_none()).await;
}

fn has_agent_logged(cluster: &TestCluster, text: &str) -> bool {
    let agents = cluster.list_nodes().into_iter().filter(|node| node.name.starts_with("compute-agent"));
    agents.map(|node| std::fs::read_to_string(node.log_file).unwrap()).any(|log| log.contains(text))
}

#[tokio::test]
async fn control_file_survives_stops_and_swaps() {
    // The other fields are positions, times and counters that every start advances.
    let read_fields = "CHECKPOINT; SELECT system_identifier, catalog_version_no, initial, next_multixact_id,
        next_multi_offset, oldest_xid, oldest_xid_dbid, oldest_multi_xid, oldest_multi_dbid, oldest_commit_ts_xid,
        full_page_writes, (SELECT pg_xact_commit_timestamp(xmin) FROM points WHERE id = 1)
        FROM pg_control_system(), pg_control_init() initial, pg_control_checkpoint()";
    let create_multixact = "BEGIN; SELECT FROM points WHERE id = 1 FOR SHARE; SAVEPOINT nested;
        UPDATE points SET note = '' WHERE id = 1; COMMIT";
    let cluster = start_with_idle_timeout().await;
    let expected_fields = cluster.run_sql("shop/test", &format!("{create_multixact}; {read_fields}")).await;
    for (step, is_swap) in (1..).zip([false, true, true, false]) {
        if is_swap {
            cluster.run_json(&["swap", "shop/test"]).await;
        } else {
            wait_for_stop(&cluster).await;
        }
        check_point_count(&cluster, "shop/test", 10_001 * step).await;
        assert_eq!(cluster.run_sql("shop/test", &format!("{INSERT_POINTS}; {read_fields}")).await, expected_fields);
    }
}

#[tokio::test]
async fn stop_waits_for_the_object_store() {
    let cluster = start_with_idle_timeout().await;
    let client = cluster.connect_to_branch("shop/test").await;
    cluster.kill_nodes(&["object-store-1"]).await;
    drop(client);
    wait_until("an upload has failed", async || has_agent_logged(&cluster, "the stop waits")).await;
    cluster.start_node("object-store-1").await;
    check_point_count(&cluster, "shop/test", 10_001).await;
}

#[tokio::test]
async fn shortened_snapshot_is_reported_and_never_read() {
    let cluster = start_with_idle_timeout().await;
    let file_path = cluster.run_sql("shop/test", "SELECT pg_relation_filepath('points')").await;
    let find_object = async || {
        let mut paths = cluster.list_objects().await.into_iter().map(|object| object.location);
        paths.find(|path| path.as_ref().ends_with(&file_path))
    };
    wait_until("the table is uploaded", async || find_object().await.is_some()).await;
    let objects = cluster.open_object_store();
    let object_path = find_object().await.unwrap();
    let contents = objects.get(&object_path).await.unwrap().bytes().await.unwrap();
    objects.put(&object_path, contents.slice(..50 * 8192).into()).await.unwrap();

    let uri = cluster.get_uri("shop/test").await;
    wait_until("the branch starts", async || connect_to_uri(&uri).await.is_ok()).await;
    assert!(has_agent_logged(&cluster, "the saved unlogged relations are damaged"));
    check_point_count(&cluster, "shop/test", 1).await;
}

/// Commits one row and rolls back another, whose XID the WAL does not have to contain. Returns the committed ID.
async fn insert_event(client: &Client) -> Result<i32, tokio_postgres::Error> {
    client.batch_execute("BEGIN; INSERT INTO events (is_committed) VALUES (false); ROLLBACK").await?;
    let insertion = "WITH counted AS (UPDATE totals SET row_count = row_count + 1)
        INSERT INTO events (is_committed) VALUES (true) RETURNING id";
    Ok(client.query_typed(insertion, &[]).await?[0].get(0))
}

#[tokio::test]
async fn swaps_move_unlogged_relations_while_they_are_written() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE UNLOGGED TABLE events (id serial PRIMARY KEY, is_committed bool);
        CREATE TABLE totals AS SELECT 0 row_count; CREATE UNLOGGED TABLE batches (id int PRIMARY KEY);
        CREATE UNLOGGED TABLE large_rows AS SELECT n, repeat(md5(n::text), 30) FROM generate_series(1, 50000) n";
    cluster.run_sql("shop", &format!("{setup}; {POINTS_SETUP}; {INSERT_POINTS}")).await;
    let is_done = Cell::new(false);
    let write_through_gateway = async |_| {
        let client = cluster.connect_to_branch("shop").await;
        let mut ids = Vec::new();
        while !is_done.get() {
            ids.push(insert_event(&client).await.unwrap());
        }
        ids
    };
    let replace_batches = async {
        let client = cluster.connect_to_branch("shop").await;
        while !is_done.get() {
            client.batch_execute("TRUNCATE batches; INSERT INTO batches SELECT generate_series(1, 600)").await.unwrap();
            assert_eq!(client.execute("DELETE FROM batches WHERE id > 100", &[]).await.unwrap(), 500);
            client.batch_execute("VACUUM batches").await.unwrap();
            assert_eq!(client.execute("TABLE batches", &[]).await.unwrap(), 100);
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let swap_servers = async {
        for _ in 0..4 {
            cluster.run_json(&["swap", "shop"]).await;
        }
        is_done.set(true);
    };
    let (ids, (), ()) = tokio::join!(join_all((0..3).map(write_through_gateway)), replace_batches, swap_servers);
    check_events(&cluster, &ids.concat()).await;
    check_point_count(&cluster, "shop", 10_001).await;
    let count_large_rows = "SELECT count(*) FROM large_rows WHERE repeat = repeat(md5(n::text), 30)";
    assert_eq!(cluster.run_sql("shop", count_large_rows).await, "50000");
}

/// The unlogged table must hold exactly the transactions that the logged one counts, with all `acknowledged_ids`.
async fn check_events(cluster: &TestCluster, acknowledged_ids: &[i32]) {
    let query = "SELECT count(*) FILTER (WHERE id IN (SELECT unnest($1::int[]))), bool_and(is_committed),
        count(*) - (TABLE totals), bt_index_check('events_pkey', true)::text FROM events";
    let row = cluster.connect_to_branch("shop").await.query_one(query, &[&acknowledged_ids]).await.unwrap();
    assert_eq!((row.get(0), row.get(1), row.get(2)), (acknowledged_ids.len() as i64, true, 0i64));
}

/// No gateway holds these connections, so they write until the log is released.
#[tokio::test]
async fn swap_keeps_what_direct_connections_commit_up_to_the_switch() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let setup = "CREATE EXTENSION amcheck; CREATE TABLE totals AS SELECT 0 row_count;
        CREATE UNLOGGED TABLE events (id serial PRIMARY KEY, is_committed bool); CREATE UNLOGGED SEQUENCE tickets";
    cluster.run_sql("shop", setup).await;
    let mut ids = Vec::new();
    let mut table_names = Vec::new();
    let mut last_ticket = 0i64;
    for swap_index in 0..3 {
        let uri = cluster.get_compute("shop").await.unwrap().direct_uri;
        let connect_directly = async || connect_to_uri(&uri).await.unwrap();
        let idle_client = connect_directly().await;
        idle_client.batch_execute("BEGIN; INSERT INTO events (is_committed) VALUES (false)").await.unwrap();
        let insert_events = async {
            let client = connect_directly().await;
            while let Ok(id) = insert_event(&client).await {
                ids.push(id);
            }
        };
        let take_tickets = async {
            let client = connect_directly().await;
            while let Ok(rows) = client.query_typed("SELECT nextval('tickets')", &[]).await {
                assert!(rows[0].get::<_, i64>(0) > last_ticket);
                last_ticket = rows[0].get(0);
            }
        };
        let create_tables = async {
            let client = connect_directly().await;
            loop {
                let name = format!("new_{swap_index}_{}", table_names.len());
                let sql = format!("SELECT pg_sleep(0.02); CREATE UNLOGGED TABLE {name} AS SELECT 1");
                if client.batch_execute(&sql).await.is_err() {
                    break;
                }
                table_names.push(name);
            }
        };
        tokio::join!(insert_events, take_tickets, create_tables, cluster.run_json(&["swap", "shop"]));
    }
    check_events(&cluster, &ids).await;
    let read_tables: String = table_names.iter().map(|name| format!("TABLE {name};")).collect();
    assert_eq!(cluster.run_sql("shop", &read_tables).await.lines().count(), table_names.len());
}

#[tokio::test]
async fn forced_swap_ends_an_endless_write_and_keeps_the_committed_rows() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", &format!("{POINTS_SETUP}; {INSERT_POINTS}")).await;
    let client = connect_to_uri(&cluster.get_compute("shop").await.unwrap().direct_uri).await.unwrap();
    let endless_write = "DO $$ BEGIN LOOP
        INSERT INTO points (location, tags) VALUES (point(random(), random()), '{1}'); END LOOP; END $$";
    let (result, _) = tokio::join!(client.batch_execute(endless_write), cluster.run_json(&["swap", "shop", "--force"]));
    assert!(result.is_err());
    cluster.run_sql("shop", &"INSERT INTO empty_rows SELECT count(*) FROM empty_rows;".repeat(20)).await;
    check_point_count(&cluster, "shop", 10_001).await;
}
