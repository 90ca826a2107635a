//! Examples of state that must move unchanged, or else end the connection. `random_sessions` combines them.

use branchline_rpc::calls::gateway::*;
use branchline_types::ComputeId;
use tokio_postgres::error::SqlState;

use crate::harness::*;

/// Moves the connections to new backends of the first server, and returns the reasons for those that end instead.
async fn swap_backends(setup: &Setup) -> Vec<String> {
    let server = ServerAddress { compute: ComputeId(rand::random()), ..setup.get_address(0) };
    setup.send_call(PrepareSwap { branch: MAIN, replacement: server.clone(), expires_after: TIMEOUT }).await;
    let report = setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await;
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(server), terminated: None }).await;
    report.unmovable.into_iter().map(|connection| connection.reason).collect()
}

async fn connect_as_app(setup: &Setup) -> Connection {
    Connection::open(setup.build_config(WRITES_OPTION).user("app")).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn swap_changes_no_result() {
    let setup = Setup::start().await;
    let schema = "create schema other; create table other.orders (id serial); grant all on schema other to app;
        grant all on other.orders, other.orders_id_seq to app; alter role app set timezone = 'Asia/Tokyo';
        create function enter() returns text security definer return set_config('log_statement', 'ddl', false)";
    setup.servers[0].run_sql(schema).unwrap();
    let connection = connect_as_app(&setup).await;
    let all_columns = connection.client.prepare("select * from items").await.unwrap();
    connection
        .run_sql("set transaction_context.tenant_id = 7; reset app.region; select enter(); insert into other.orders default values")
        .await;
    connection.run_sql("set local search_path = other; prepare find as select id from orders").await;
    let changes = "alter role app set timezone = 'UTC'; alter role app set search_path = other;
        alter role app set app.region = north; alter table items add name text";
    setup.servers[0].run_sql(changes).unwrap();
    for _ in 0..2 {
        let pid = connection.query_text("select pg_backend_pid()").await;
        assert_eq!(swap_backends(&setup).await, [""; 0]);
        for (sql, expected) in [
            ("show transaction_context.tenant_id", "7"),
            ("show app.region", ""),
            ("show log_statement", "ddl"),
            ("select currval('other.orders_id_seq') + lastval()", "2"),
            ("reset timezone; show timezone", "Asia/Tokyo"),
            ("show search_path", "\"$user\", public"),
            ("set local search_path = other; execute find", "1"),
            (&format!("select pg_backend_pid() = {pid}"), "f"),
        ] {
            assert_eq!(connection.query_text(sql).await, expected, "{sql}");
        }
        let error = connection.client.query(&all_columns, &[]).await.unwrap_err();
        assert_error(&error, &SqlState::FEATURE_NOT_SUPPORTED, "must not change result type");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn swap_lists_exactly_the_connections_that_it_ends() {
    let setup = Setup::start().await;
    // To the shim, a copy of PL/pgSQL is an unknown language like PL/Python, which the test installation lacks.
    let library = setup.library_directory.path().join("plcopy.so");
    std::fs::copy(setup.servers[0].get_installation().get_prefix().join("lib/plpgsql.so"), &library).unwrap();
    let schema = format!(
        "create function handle() returns language_handler as '{0}', 'plpgsql_call_handler' language c;
         create language plcopy handler handle; create extension dblink; select pg_replication_origin_create('source');
         set check_function_bodies = off; create function remember() returns void language plcopy as 'begin end';
         create function define() returns void security definer language plcopy as 'begin end'",
        library.display()
    );
    setup.servers[0].run_sql(&schema).unwrap();
    let connect_remotely = format!("select dblink_connect('{}')", setup.servers[0].get_uri());
    let mut connections = Vec::new();
    for (sql, reason) in [
        ("select remember()", Some("\"plcopy\"")),
        ("select define()", Some("\"plcopy\"")),
        ("set branchline.stateless_libraries = 'other, plcopy'; select remember()", None),
        (&connect_remotely, Some("\"dblink\"")),
        ("select pg_replication_origin_session_setup('source'), pg_replication_origin_session_reset()", None),
        ("select pg_replication_origin_session_setup('source')", Some("replication origin")),
        ("select pg_create_physical_replication_slot('temporary', false, true)", Some("replication slot")),
        ("select pg_create_physical_replication_slot('permanent')", None),
        ("select pg_backup_start('backup', true)", Some("backup")),
        ("begin; set local seed = 0; rollback", Some("seed")),
    ] {
        let connection = setup.connect().await;
        connection.run_sql(sql).await;
        connections.push((connection, reason));
    }
    let demoted = connect_as_app(&setup).await;
    demoted.run_sql("set role reader").await;
    setup.servers[0].run_sql("revoke reader from app").unwrap();
    connections.push((demoted, Some("permission denied to set role")));

    let mut listed_reasons = swap_backends(&setup).await;
    for (mut connection, reason) in connections {
        let Some(reason) = reason else {
            connection.run_sql("select").await;
            continue;
        };
        listed_reasons.remove(listed_reasons.iter().position(|listed| listed.contains(reason)).expect(reason));
        connection.assert_ended(reason).await;
    }
    assert_eq!(listed_reasons, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn request_behind_a_failed_restoration_does_not_run() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    setup.send_call(PrepareSwap { branch: MAIN, replacement: setup.get_address(1), expires_after: TIMEOUT }).await;
    connection.run_sql("create role restricted; set role restricted").await;
    setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await;
    let resume =
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None });
    let (result, ()) = tokio::join!(biased; connection.client.batch_execute("insert into items values (1)"), resume);
    assert_error(&result.unwrap_err(), &SqlState::ADMIN_SHUTDOWN, "\"restricted\" does not exist");
    assert_eq!(setup.servers[1].run_sql("select count(*) from items").unwrap(), "0");
}

/// The lock on `pg_attribute` stops the restoration between two catalog rows of the sequence.
#[tokio::test(flavor = "multi_thread")]
async fn move_survives_a_concurrent_drop_of_the_last_sequence() {
    let setup = Setup::start().await;
    let administrator = Connection::open(&setup.servers[0].get_uri().parse().unwrap()).await.unwrap();
    administrator.run_sql("create sequence numbers").await;
    let connection = setup.connect().await;
    let server = ServerAddress { compute: ComputeId(rand::random()), ..setup.get_address(0) };
    setup.send_call(PrepareSwap { branch: MAIN, replacement: server.clone(), expires_after: TIMEOUT }).await;
    connection.run_sql("select nextval('numbers')").await;
    administrator.run_sql("begin; drop sequence numbers; lock pg_attribute").await;
    setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await;
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(server), terminated: None }).await;
    let wait_for_restoration = "set local statement_timeout = '60s'; do $$ begin
        while not exists (select from pg_locks where not granted and relation = 'pg_attribute'::regclass) loop
            perform pg_sleep(0.01);
        end loop; end $$; commit";
    administrator.run_sql(wait_for_restoration).await;
    let error = connection.client.batch_execute("select lastval()").await.unwrap_err();
    assert_error(&error, &SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, "lastval is not yet defined");
}

#[tokio::test(flavor = "multi_thread")]
async fn restoration_with_a_wrong_key_is_refused() {
    use branchline_session_protocol::{RESTORE_QUERY, Restoration, SessionKey, encode_message};

    let setup = Setup::start().await;
    let mut client = crate::raw_client::RawClient::connect(&setup).await;
    let key = SessionKey::derive_for_branch(&setup.gateway.cluster_secret, MAIN).derive_report_token();
    let restoration =
        encode_message(&Restoration { key: Some(key), must_wait_for_promotion: false, changes: Vec::new() });
    assert_eq!(
        client.exchange_batch(&[(b'Q', &[RESTORE_QUERY, b"\0"].concat()), (b'd', &restoration)]).await,
        "E0A000"
    );
    assert_eq!(setup.connect().await.query_text("show branchline.report_token").await, "");
}
