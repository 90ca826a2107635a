//! Route changes and lost servers.

use std::cell::Cell;

use branchline_metadata::Transaction;
use branchline_metadata::records::EndpointRecord;
use branchline_rpc::calls::gateway::{HoldLimits, PrepareRoute};
use branchline_runtime::StopMode;
use futures::{StreamExt, stream};
use tokio_postgres::error::SqlState;

use crate::harness::*;
use crate::raw_client::RawClient;

#[tokio::test(flavor = "multi_thread")]
async fn settings_role_and_prepared_statements_move() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    let statement = connection.client.prepare("select $1::int + count(*) from items").await.unwrap();
    connection
        .run_sql(
            "set work_mem = '7MB'; select set_config('search_path', '\"it''s\", public', false); set jit = off; \
             prepare double(int) as select 2 * $1; insert into items values (1); prepare gone as select; \
             set log_statement = 'ddl'; set role reader",
        )
        .await;
    setup.route_writes(COPY).await;
    connection.run_sql("reset jit; deallocate gone; begin; set local work_mem = '9MB'; commit").await;
    assert_eq!(setup.find_server(&connection).await, 1);
    assert_eq!(connection.client.query_one(&statement, &[&5]).await.unwrap().get::<_, i64>(0), 5);

    setup.route_writes(MAIN).await;
    assert_eq!(connection.client.query_one(&statement, &[&5]).await.unwrap().get::<_, i64>(0), 6);
    for (sql, expected) in [
        ("show work_mem", "7MB"),
        ("show search_path", "\"it's\", public"),
        ("show jit", "on"),
        ("show log_statement", "ddl"),
        ("select current_user", "reader"),
        ("execute double(4)", "8"),
        ("select count(*) from pg_prepared_statements", "2"),
        ("show branchline.route_version", "3"),
    ] {
        assert_eq!(connection.query_text(sql).await, expected, "{sql}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn open_transaction_finishes_on_its_server() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    connection.run_sql("begin; insert into items values (1)").await;
    setup.route_writes(COPY).await;
    assert_eq!(setup.find_server(&connection).await, 0);
    connection.run_sql("commit").await;
    assert_eq!(setup.find_server(&connection).await, 1);
    assert_eq!(setup.servers[0].run_sql("select count(*) from items").unwrap(), "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn pipelining_client_that_is_never_idle_moves_and_each_request_runs_once() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    let insert = connection.client.prepare("insert into items values ($1) returning inet_server_port()").await.unwrap();
    let last_port = Cell::new(0);
    let is_done = Cell::new(false);
    let run_insert = async |id: i32| last_port.set(connection.client.query_one(&insert, &[&id]).await.unwrap().get(0));
    let ids = stream::iter((0..).take_while(|_| !is_done.get()));
    let change_routes = async {
        for (index, branch) in [MAIN, COPY].into_iter().enumerate().cycle().take(10) {
            setup.route_writes(branch).await;
            while last_port.get() != i32::from(setup.servers[index].get_port()) {
                tokio::task::yield_now().await;
            }
        }
        is_done.set(true);
    };
    let (sent_count, ()) = tokio::join!(ids.map(&run_insert).buffered(16).count(), change_routes);
    let count_rows = |index: usize| setup.servers[index].run_sql("select count(*) from items").unwrap();
    assert_eq!(count_rows(0).parse::<usize>().unwrap() + count_rows(1).parse::<usize>().unwrap(), sent_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn state_that_cannot_move_ends_the_connection() {
    let setup = Setup::start().await;
    let mut unmovable = Vec::new();
    let movable = setup.connect().await;
    for (create, remove, reason) in [
        ("create temp table scratch ()", "drop table scratch", "temporary objects"),
        ("select pg_advisory_lock_shared(1)", "select pg_advisory_unlock_all()", "advisory locks"),
        ("declare rows cursor with hold for select 1", "close rows", "held cursors"),
    ] {
        let connection = setup.connect().await;
        connection.run_sql(create).await;
        unmovable.push((connection, reason));
        movable.run_sql(create).await;
        movable.run_sql(remove).await;
    }
    setup.route_writes(COPY).await;
    for (mut connection, reason) in unmovable {
        connection.assert_ended(reason).await;
    }
    assert_eq!(setup.find_server(&movable).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_with_other_result_types_fails_when_it_is_used() {
    let setup = Setup::start().await;
    setup.servers[1].run_sql("alter table items alter id type real; insert into items values (1)").unwrap();
    let connection = setup.connect().await;
    let statement = connection.client.prepare("select id from items").await.unwrap();
    setup.route_writes(COPY).await;
    assert_eq!(setup.find_server(&connection).await, 1);
    let error = connection.client.query(&statement, &[]).await.unwrap_err();
    assert_error(&error, &SqlState::FEATURE_NOT_SUPPORTED, "must not change result type");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_idle_connections_with_known_state_survive_their_server() {
    for mode in [StopMode::Fast, StopMode::Immediate] {
        let setup = Setup::start().await;
        let idle = setup.connect().await;
        let mut listener = setup.connect().await;
        idle.run_sql("set work_mem = '7MB'").await;
        listener.run_sql("listen events").await;
        let mut in_transaction = setup.connect().await;
        let busy = setup.connect().await;
        in_transaction.run_sql("begin").await;
        let stop = async {
            setup.wait_for_sql(0, IS_SLEEPING).await;
            setup.servers[0].stop_server(mode).unwrap();
        };
        let (result, ()) = tokio::join!(busy.client.batch_execute("select pg_sleep(600)"), stop);
        let is_immediate = matches!(mode, StopMode::Immediate);
        let code = if is_immediate { SqlState::TRANSACTION_RESOLUTION_UNKNOWN } else { SqlState::ADMIN_SHUTDOWN };
        assert_error(&result.unwrap_err(), &code, "terminating connection");
        while in_transaction.receive_event().await.is_ok() {}
        listener.assert_ended("terminating connection").await;

        let (work_mem, ()) = tokio::join!(idle.query_text("show work_mem"), setup.assign_main(1));
        assert_eq!((work_mem.as_str(), setup.find_server(&idle).await), ("7MB", 1));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn terminated_backend_ends_its_connection() {
    let setup = Setup::start().await;
    let mut connection = setup.connect().await;
    let pid = connection.query_text("select pg_backend_pid()").await;
    setup.servers[0].run_sql(&format!("select pg_terminate_backend({pid})")).unwrap();
    connection.assert_ended("administrator command").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_on_a_replaced_server_that_does_not_answer_has_an_unknown_outcome() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    let replace = async {
        setup.wait_for_sql(0, IS_SLEEPING).await;
        setup.assign_main(1).await;
    };
    let request = connection.client.batch_execute("insert into items values (1); select pg_sleep(600)");
    let (result, ()) = tokio::join!(request, replace);
    assert_error(&result.unwrap_err(), &SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "unknown");
    assert_eq!(setup.servers[1].run_sql("select count(*) from items").unwrap(), "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn application_error_with_the_sqlstate_of_a_refusal_reaches_its_client() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    let sql = "do $$ begin insert into items values (1); commit; raise 'no credit' using errcode = 'BL001'; end $$";
    assert_error(&connection.client.batch_execute(sql).await.unwrap_err(), &SqlState::from_code("BL001"), "no credit");
    setup.route_writes(COPY).await;
    assert_eq!(connection.query_text("select count(*) from items").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_request_that_has_committed_has_an_unknown_outcome() {
    let setup = Setup::start().await;
    let build_request = |id| format!("do 'begin insert into items values ({id}); commit; perform pg_sleep(600); end'");
    let terminate = async {
        setup.wait_for_sql(0, IS_SLEEPING).await;
        let sql = "select pg_terminate_backend(pid, 60000) from pg_stat_activity where wait_event = 'PgSleep'";
        setup.servers[0].run_sql(sql).unwrap();
    };
    let (connection, request) = (setup.connect().await, build_request(1));
    let (result, ()) = tokio::join!(connection.client.batch_execute(&request), terminate);
    assert_error(&result.unwrap_err(), &SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "administrator command");

    let force_swap = async {
        setup.wait_for_sql(0, IS_SLEEPING).await;
        setup.send_call(build_hold(HoldLimits { must_roll_back: true, ..Default::default() }, TIMEOUT)).await;
    };
    let (connection, request) = (setup.connect().await, build_request(2));
    let (result, ()) = tokio::join!(connection.client.batch_execute(&request), force_swap);
    assert_error(&result.unwrap_err(), &SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "forced swap");
    assert_eq!(setup.servers[0].run_sql("select count(*) from items").unwrap(), "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn request_on_a_deleted_endpoint_has_an_unknown_outcome() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    let delete_endpoint = async {
        setup.wait_for_sql(0, IS_SLEEPING).await;
        let deletion = Transaction::new().delete_record::<EndpointRecord>(&(DATABASE, "writes".to_owned()));
        setup.metadata.commit_transaction(deletion).await.unwrap();
    };
    let request = connection.client.batch_execute("insert into items values (1); select pg_sleep(600)");
    let (result, ()) = tokio::join!(request, delete_endpoint);
    assert_error(&result.unwrap_err(), &SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "was deleted");
}

#[tokio::test(flavor = "multi_thread")]
async fn unnamed_statement_moves_only_as_it_was_described() {
    let setup = Setup::start().await;
    setup.servers[1].run_sql("alter table items alter id type real").unwrap();
    for (text, expected) in [("select $1::int", "2DCZ"), ("select from items where id = $1", "E57P01")] {
        setup.route_writes(MAIN).await;
        let mut client = RawClient::connect(&setup).await;
        let parse = [b"\0", text.as_bytes(), b"\0\0\0"].concat();
        assert_eq!(client.exchange_batch(&[(b'P', &parse), (b'D', b"S\0")]).await, "1tTZ");
        setup.route_writes(COPY).await;
        let bind = b"\0\0\0\0\0\x01\0\0\0\x017\0\0";
        assert_eq!(client.exchange_batch(&[(b'B', bind), (b'E', &[0; 5])]).await, expected, "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn text_in_another_client_encoding_moves_unchanged() {
    let setup = Setup::start().await;
    let mut client = RawClient::connect(&setup).await;
    assert_eq!(client.exchange_batch(&[(b'Q', b"set client_encoding = latin1\0")]).await, "CSZZ");
    let create = b"set search_path = '\xe9'; prepare \"\xe9\" as select 1 / (ascii('\xe9') = 233)::int\0";
    assert_eq!(client.exchange_batch(&[(b'Q', create)]).await, "CCSZZ");
    setup.route_writes(COPY).await;
    let check = b"execute \"\xe9\"; select 1 / (current_setting('search_path') = '\"\xe9\"')::int\0";
    assert_eq!(client.exchange_batch(&[(b'Q', check)]).await, "TDCTDCZZ");
}

async fn prepare_route_to_copy(setup: &Setup, is_urgent: bool) {
    let key = (DATABASE, "writes".to_owned());
    let endpoint = setup.metadata.get_required::<EndpointRecord>(&key).await.unwrap();
    let preparation = PrepareRoute {
        endpoint: key.1,
        current_branch: MAIN,
        next_branch: COPY,
        next_version: endpoint.version + 1,
        server: setup.get_address(1),
        is_urgent,
    };
    setup.send_call(preparation).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn urgent_route_change_moves_connections_whose_backends_are_still_starting() {
    let setup = Setup::start().await;
    let mut connections = Vec::new();
    for megabytes in 5..25 {
        let connection = setup.connect().await;
        connection.run_sql(&format!("set work_mem = '{megabytes}MB'")).await;
        connections.push((connection, megabytes));
    }
    prepare_route_to_copy(&setup, true).await;
    setup.route_writes(COPY).await;
    for (connection, megabytes) in &connections {
        assert_eq!(setup.find_server(connection).await, 1);
        assert_eq!(connection.query_text("show work_mem").await, format!("{megabytes}MB"));
    }
    let backend_count = setup.servers[1].run_sql("select count(client_addr) from pg_stat_activity");
    assert_eq!(backend_count.unwrap(), "20");
}

#[tokio::test(flavor = "multi_thread")]
async fn route_change_uses_the_backend_that_was_prepared_for_it() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    connection.run_sql("set work_mem = '5MB'").await;
    prepare_route_to_copy(&setup, false).await;
    let prepared_pid = setup.servers[1].run_sql("select pid from pg_stat_activity where client_addr is not null");
    assert_eq!(setup.find_server(&connection).await, 0);
    connection.run_sql("set work_mem = '7MB'").await;

    setup.route_writes(COPY).await;
    assert_eq!(connection.query_text("select pg_backend_pid()").await, prepared_pid.unwrap());
    assert_eq!(connection.query_text("show work_mem").await, "7MB");
}
