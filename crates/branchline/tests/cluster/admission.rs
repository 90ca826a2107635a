//! What a server refuses or delays by itself: stale routes, and statements that cannot take effect.

use std::os::fd::AsFd;

use branchline_local_cluster::Role;
use branchline_metadata::records::EndpointRecord;
use branchline_runtime::create_postgres_temp_directory;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use crate::harness::{TestCluster, connect_to_uri};
use crate::server_library::compile_server_library;

async fn expect_error(client: &Client, sql: &str) -> String {
    let error = client.batch_execute(sql).await.expect_err(sql);
    client.batch_execute("ROLLBACK").await.unwrap_or_else(|error| panic!("after {sql}: {error:?}"));
    error.code().unwrap_or_else(|| panic!("{sql}: {error:?}")).code().to_owned()
}

async fn build_route_config(cluster: &TestCluster, settings: &[&str]) -> tokio_postgres::Config {
    let mut config: tokio_postgres::Config = cluster.get_compute("shop").await.unwrap().direct_uri.parse().unwrap();
    let options: Vec<_> = settings.iter().map(|setting| format!("-c branchline.{setting}")).collect();
    config.options(options.join(" "));
    config
}

/// Connects as a gateway would, but without one, which would hide a stale route by moving the connection.
async fn connect_with_route(cluster: &TestCluster, settings: &[&str]) -> Result<Client, tokio_postgres::Error> {
    let (client, connection) = build_route_config(cluster, settings).await.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn start_with_table() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE orders (id serial); INSERT INTO orders DEFAULT VALUES").await;
    cluster
}

pub fn build_wait_loop(condition: &str) -> String {
    format!(
        "DO $$ BEGIN WHILE NOT ({condition}) LOOP PERFORM pg_sleep(0.005), pg_stat_clear_snapshot(); END LOOP; END $$"
    )
}

#[tokio::test]
async fn read_only_endpoint_refuses_every_kind_of_write() {
    let cluster = start_with_table().await;
    cluster.run_sql("shop", "BEGIN; INSERT INTO orders DEFAULT VALUES; PREPARE TRANSACTION 'order'").await;
    let client = connect_with_route(&cluster, &["read_only=on"]).await.unwrap();
    let statements = [
        "INSERT INTO orders DEFAULT VALUES",
        "BEGIN READ WRITE; DELETE FROM orders",
        "BEGIN; SET transaction_read_only = off; UPDATE orders SET id = 0",
        "SET default_transaction_read_only = off; COMMIT; TRUNCATE orders",
        "DO $$ BEGIN COMMIT; SET TRANSACTION READ WRITE; DELETE FROM orders; END $$",
        "SELECT nextval('orders_id_seq')",
        "SELECT lo_create(0)",
        "SELECT * FROM orders FOR UPDATE",
        "SELECT pg_logical_emit_message(true, 'prefix', 'text')",
        "CREATE TABLE other ()",
        "COMMIT PREPARED 'order'",
        "VACUUM FULL orders",
        "ALTER SYSTEM SET work_mem = '1MB'",
    ];
    for sql in statements {
        assert_eq!(expect_error(&client, sql).await, "25006", "{sql}");
    }
    assert_eq!(expect_error(&client, "SET branchline.read_only = off").await, "55P02");
    assert_eq!(client.query_one("SELECT count(*) FROM orders", &[]).await.unwrap().get::<_, i64>(0), 1);
}

#[tokio::test]
async fn stale_route_starts_no_transaction() {
    let cluster = start_with_table().await;
    let endpoints = cluster.open_metadata().list_records::<EndpointRecord>(&()).await.unwrap();
    let version = endpoints.iter().find(|endpoint| endpoint.name == "reads").unwrap().version;
    let route = ["endpoint=reads", &format!("route_version={version}")];
    let idle = connect_with_route(&cluster, &route).await.unwrap();
    let busy = connect_with_route(&cluster, &route).await.unwrap();
    idle.batch_execute("SELECT 1").await.unwrap();
    busy.batch_execute("BEGIN").await.unwrap();
    cluster.run_json(&["branch", "create", "shop/other"]).await;
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch", "other"]).await;

    busy.batch_execute("SELECT * FROM orders; COMMIT").await.unwrap();
    for (client, sql) in [(&busy, "SELECT 1"), (&idle, "BEGIN"), (&idle, "SELECT * FROM only_on_the_other_branch")] {
        assert_eq!(client.batch_execute(sql).await.unwrap_err().code(), Some(&SqlState::from_code("BL001")), "{sql}");
    }
    idle.batch_execute("/* branchline session state */ SELECT count(*) FROM pg_prepared_statements").await.unwrap();
    let error = connect_with_route(&cluster, &["branch_id=1-2"]).await.err().unwrap();
    assert!(error.as_db_error().unwrap().message().starts_with("this server runs branch"), "{error:?}");
}

/// Logs in directly with route settings, and returns the socket for messages that `tokio_postgres` cannot send.
async fn open_socket_with_route(cluster: &TestCluster, settings: &[&str]) -> TcpStream {
    let config = build_route_config(cluster, settings).await;
    let socket = TcpStream::connect(("127.0.0.1", config.get_ports()[0])).await.unwrap();
    let duplicate = socket.as_fd().try_clone_to_owned().unwrap();
    drop(config.connect_raw(socket, NoTls).await.unwrap());
    TcpStream::from_std(duplicate.into()).unwrap()
}

/// Calls a function with one `oid` argument through the fast path, and returns the SQLSTATE if it fails.
async fn call_function(socket: &mut TcpStream, function: u32, argument: u32) -> Option<String> {
    // One binary format, one argument of four bytes, and a binary result.
    let body =
        [&function.to_be_bytes()[..], &[0, 1, 0, 1, 0, 1, 0, 0, 0, 4], &argument.to_be_bytes(), &[0, 1]].concat();
    socket.write_all(&[b"F", &(body.len() as u32 + 4).to_be_bytes()[..], &body].concat()).await.unwrap();
    let mut sqlstate = None;
    loop {
        let tag = socket.read_u8().await.unwrap();
        let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
        socket.read_exact(&mut body).await.unwrap();
        match tag {
            b'Z' => return sqlstate,
            b'E' => {
                let code = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(b"C")).unwrap();
                sqlstate = Some(code.escape_ascii().to_string());
            }
            _ => {}
        }
    }
}

#[tokio::test]
async fn fast_path_call_obeys_the_route() {
    let cluster = start_with_table().await;
    let oids = "SELECT 'pg_sequence_last_value'::regproc::oid, 'nextval'::regproc::oid, 'orders_id_seq'::regclass::oid";
    let row = cluster.connect_to_branch("shop").await.query_one(oids, &[]).await.unwrap();
    let read_value = row.get(0);
    let advance_value = row.get(1);
    let sequence = row.get(2);
    let mut socket = open_socket_with_route(&cluster, &["endpoint=reads", "route_version=1", "read_only=on"]).await;
    assert_eq!(call_function(&mut socket, read_value, sequence).await, None);
    assert_eq!(call_function(&mut socket, advance_value, sequence).await.as_deref(), Some("25006"));

    cluster.run_json(&["branch", "create", "shop/other"]).await;
    cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch", "other"]).await;
    assert_eq!(call_function(&mut socket, read_value, sequence).await.as_deref(), Some("BL001"));
}

#[tokio::test]
async fn procedure_starts_no_further_transaction_after_its_route_has_moved() {
    let cluster = start_with_table().await;
    cluster.run_json(&["branch", "create", "shop/other"]).await;
    let client = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    let read_until_insert = "DO $$ BEGIN
        WHILE (SELECT count(*) FROM orders) = 1 LOOP PERFORM pg_sleep(0.005); COMMIT; END LOOP; END $$";
    let move_route = async {
        let is_sleeping = "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')";
        cluster.run_sql("shop", &build_wait_loop(is_sleeping)).await;
        cluster.run_json(&["endpoint", "set", "shop", "reads", "--branch", "other"]).await;
        cluster.run_sql("shop", "INSERT INTO orders DEFAULT VALUES").await;
    };
    let (result, ()) = tokio::join!(client.batch_execute(read_until_insert), move_route);
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
    assert_eq!(client.query_one("SELECT count(*) FROM orders", &[]).await.unwrap().get::<_, i64>(0), 1);
}

#[tokio::test]
async fn statements_that_cannot_take_effect_fail_clearly() {
    let cluster = start_with_table().await;
    let client = cluster.connect_to_branch("shop").await;
    let outside_tablespace = format!("CREATE TABLESPACE outside LOCATION '{}'", std::env::temp_dir().display());
    assert_eq!(expect_error(&client, &outside_tablespace).await, "0A000");
    for setting in ["fsync = off", "wal_sync_method = open_datasync", "io_method = worker", "shared_buffers = '1GB'"] {
        assert_eq!(expect_error(&client, &format!("ALTER SYSTEM SET {setting}")).await, "55P02");
    }
    // This reads through a stream, which the shim does not intercept. It must not return the placeholder's zeros.
    assert_eq!(expect_error(&client, "SELECT pg_read_binary_file(pg_relation_filepath('orders'))").await, "42501");
}

#[tokio::test]
async fn read_waits_for_page_servers_and_can_be_cancelled() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--cache-size", "16MB", "--shards", "3"]).await;
    let create_table =
        "CREATE TABLE orders AS SELECT id, repeat(md5(id::text), 20) AS padding FROM generate_series(1, 60000) AS id";
    cluster.run_sql("shop", create_table).await;
    let client = cluster.connect_to_branch("shop").await;
    let statement =
        client.prepare("SELECT count(*) FROM orders WHERE padding = repeat(md5(id::text), 20)").await.unwrap();
    let count_rows = async || client.query_one(&statement, &[]).await.map(|row| row.get::<_, i64>(0));
    assert_eq!(count_rows().await.unwrap(), 60000);

    // Cancels arrive while prefetches are pending, and their replies must not be taken for other pages.
    for timeout_ms in [1, 2, 4, 8] {
        let sql =
            format!("SET LOCAL statement_timeout = {timeout_ms}; SELECT count(*) FROM orders; SELECT pg_sleep(60)");
        assert_eq!(client.batch_execute(&sql).await.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));
        assert_eq!(count_rows().await.unwrap(), 60000);
    }

    let page_servers = cluster.list_node_names(Role::PageServer);
    cluster.kill_nodes(&page_servers).await;
    let error =
        client.batch_execute("SET LOCAL statement_timeout = 100; SELECT count(*) FROM orders").await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::QUERY_CANCELED), "{error:?}");
    let (row_count, ()) = tokio::join!(count_rows(), cluster.start_all_nodes());
    assert_eq!(row_count.unwrap(), 60000);
}

#[tokio::test]
async fn no_server_starts_with_a_custom_resource_manager() {
    let source = r#"
        #include "postgres.h"
        #include "access/xlog_internal.h"
        #include "fmgr.h"
        PG_MODULE_MAGIC;
        static const RmgrData manager = {.rm_name = "example"};
        void _PG_init(void) { RegisterCustomRmgr(RM_EXPERIMENTAL_ID, &manager); }"#;
    let directory = create_postgres_temp_directory().unwrap();
    let source_path = directory.path().join("example.c");
    std::fs::write(&source_path, source).unwrap();
    let library = compile_server_library(&source_path, directory.path());
    let setting = format!("--set=shared_preload_libraries={}", library.display());
    let cluster = start_with_table().await;
    let message = cluster.expect_failure(2, &["database", "update", "shop", &setting]).await;
    assert!(message.contains("cannot replay the custom resource manager \"example\""), "{message}");

    // ALTER SYSTEM is not validated, so the next server omits the value.
    cluster.run_sql("shop", &format!("ALTER SYSTEM SET shared_preload_libraries = '{}'", library.display())).await;
    cluster.run_json(&["swap", "shop"]).await;
    let query = "SELECT count(*) FROM pg_get_wal_resource_managers() WHERE NOT rm_builtin";
    assert_eq!(cluster.run_sql("shop", query).await, "0");
}

#[tokio::test]
async fn extension_cannot_change_a_page_through_a_read_only_endpoint() {
    let source = r#"
        #include "postgres.h"
        #include "access/relation.h"
        #include "access/xloginsert.h"
        #include "fmgr.h"
        #include "miscadmin.h"
        #include "storage/bufmgr.h"
        PG_MODULE_MAGIC;
        PG_FUNCTION_INFO_V1(empty_page);
        Datum empty_page(PG_FUNCTION_ARGS) {
            Relation table = relation_open(PG_GETARG_OID(0), AccessShareLock);
            Buffer buffer = ReadBuffer(table, 0);
            switch (PG_GETARG_INT32(1)) {
                case 0: LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE); break;
                case 1: LockBufferForCleanup(buffer); break;
                case 2: while (!ConditionalLockBuffer(buffer)) {} break;
                default: while (!ConditionalLockBufferForCleanup(buffer)) {}
            }
            START_CRIT_SECTION();
            PageInit(BufferGetPage(buffer), BLCKSZ, 0);
            MarkBufferDirty(buffer);
            log_newpage_buffer(buffer, true);
            END_CRIT_SECTION();
            UnlockReleaseBuffer(buffer);
            relation_close(table, AccessShareLock);
            PG_RETURN_VOID();
        }"#;
    let directory = create_postgres_temp_directory().unwrap();
    let source_path = directory.path().join("example.c");
    std::fs::write(&source_path, source).unwrap();
    let library = compile_server_library(&source_path, directory.path());
    let cluster = start_with_table().await;
    let create_function =
        format!("CREATE FUNCTION empty_page(regclass, int) RETURNS void LANGUAGE c AS '{}'", library.display());
    cluster.run_sql("shop", &create_function).await;
    let reader = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    for lock_method in 0..4 {
        let error = reader.batch_execute(&format!("SELECT empty_page('orders', {lock_method})")).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION), "{error:?}");
        assert_eq!(cluster.run_sql("shop", "SELECT count(*) FROM orders").await, "1");
    }
    cluster.run_sql("shop", "SELECT empty_page('orders', 0)").await;
    assert_eq!(cluster.run_sql("shop", "SELECT count(*) FROM orders").await, "0");
}

#[tokio::test]
async fn direct_connection_commits_after_discarding_its_sequences() {
    let cluster = start_with_table().await;
    let client = connect_to_uri(&cluster.get_compute("shop").await.unwrap().direct_uri).await.unwrap();
    client.batch_execute("CREATE SEQUENCE discarded_ids").await.unwrap();
    let advance = "SELECT nextval('discarded_ids')";
    for discard in ["DISCARD SEQUENCES", "DISCARD ALL"] {
        // A commit without an XID reads the session's sequence table, which `discard` frees.
        for statement in [advance, advance, advance, discard, advance, "TABLE discarded_ids", "SELECT 1"] {
            client.batch_execute(statement).await.expect(statement);
        }
    }
}
