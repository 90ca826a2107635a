//! The calls of a planned swap, with a streaming standby as the replacement.

use std::time::Duration;

use branchline_gateway::Config;
use branchline_rpc::calls::gateway::*;
use tokio::io::AsyncWriteExt;
use tokio_postgres::AsyncMessage;
use tokio_postgres::error::SqlState;

use crate::harness::*;
use crate::raw_client::{RawClient, encode_message, receive_message};

const LONG_TRANSACTION_LIMITS: HoldLimits = HoldLimits {
    switch_delay: Duration::ZERO,
    min_held_duration: Duration::from_millis(20),
    open_fraction: None,
    is_switch_distant: false,
    must_hold_suspects: false,
    must_roll_back: false,
};
const GATEWAY_BACKENDS: &str = "pg_stat_activity where client_addr is not null";

async fn start_with_standby() -> Setup {
    Setup::start_with(Config::default(), &["--write-recovery-conf"]).await
}

fn build_preparation(setup: &Setup) -> PrepareSwap {
    PrepareSwap { branch: MAIN, replacement: setup.get_address(1), expires_after: TIMEOUT }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_switch_to_their_prepared_backends_and_miss_no_notification() {
    let setup = start_with_standby().await;
    let writer = setup.connect().await;
    let mut listener = setup.connect().await;
    let mut unmovable = setup.connect().await;
    writer.run_sql("set work_mem = '5MB'; set jit = off; prepare gone as select").await;
    let insert =
        writer.client.prepare("insert into items values ($1) returning pg_notify('A b', 'after')").await.unwrap();
    listener.run_sql("listen \"A b\"").await;
    unmovable.run_sql("select pg_advisory_lock(1)").await;

    let report = setup.send_call(build_preparation(&setup)).await;
    assert_eq!((report.connection_count, report.listener_count, report.unmovable.len()), (3, 1, 1), "{report:?}");
    let prepared_pids = setup.servers[1].run_sql(&format!("select pid from {GATEWAY_BACKENDS}")).unwrap();
    writer.run_sql("set work_mem = '7MB'; reset jit; deallocate gone; notify \"A b\", 'before'").await;
    assert!(setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await.blockers.is_empty());

    let switch = async {
        setup.servers[1].run_sql("select pg_promote()").unwrap();
        setup.send_call(AttachListeners { branch: MAIN, server: setup.get_address(1), terminated: None }).await;
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    };
    let (inserted, ()) = tokio::join!(biased; writer.client.execute(&insert, &[&1]), switch);
    assert_eq!(inserted.unwrap(), 1);
    assert_eq!(setup.servers.each_ref().map(|server| server.run_sql("table items").unwrap()), ["", "1"]);
    let pid = writer.query_text("select pg_backend_pid()").await;
    assert!(prepared_pids.lines().any(|prepared| prepared == pid), "{pid} is not in {prepared_pids}");
    let state =
        "select concat(current_setting('work_mem'), current_setting('jit'), count(*)) from pg_prepared_statements";
    assert_eq!(writer.query_text(state).await, "7MBon1");
    for expected in ["before", "after"] {
        let Ok(AsyncMessage::Notification(notification)) = listener.receive_event().await else { panic!("{expected}") };
        assert_eq!(notification.payload(), expected);
    }
    unmovable.assert_ended("advisory locks").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn long_transaction_is_named_and_does_not_stall_the_others() {
    let setup = start_with_standby().await;
    let mut long = setup.connect().await;
    let short = setup.connect().await;
    let pid = long.query_text("begin; select pg_backend_pid() from pg_sleep(0.05)").await;
    let report = setup.send_call(build_hold(LONG_TRANSACTION_LIMITS, Duration::from_millis(10))).await;
    assert_eq!(report.blockers.iter().map(|blocker| blocker.backend_pid.to_string()).collect::<Vec<_>>(), [pid]);
    assert_eq!(setup.find_server(&short).await, 0);

    let report = setup.send_call(build_hold(HoldLimits::default(), Duration::from_millis(10))).await;
    assert!(report.blockers.iter().any(|blocker| blocker.reason.contains("has been open")), "{report:?}");
    assert_eq!(setup.find_server(&long).await, 0);
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    long.assert_ended("rolled back").await;
    assert_eq!(setup.find_server(&short).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_with_usually_long_transactions_is_held_first() {
    let setup = start_with_standby().await;
    let long = setup.connect().await;
    let long_query = "select inet_server_port() from pg_sleep(0.1)";
    for _ in 0..2 {
        long.run_sql(long_query).await;
    }
    let deadline = std::time::Instant::now() + TIMEOUT;
    while setup.send_call(build_hold(LONG_TRANSACTION_LIMITS, Duration::ZERO)).await.blocker_count > 0 {
        assert!(std::time::Instant::now() < deadline, "an idle connection is reported as a blocker");
    }
    let switch = async {
        assert_eq!(setup.find_server(&setup.connect().await).await, 0);
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    };
    let (port, ()) = tokio::join!(biased; long.query_text(long_query), switch);
    assert_eq!(port, setup.servers[1].get_port().to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_swap_expires() {
    let setup = start_with_standby().await;
    let connection = setup.connect().await;
    setup.send_call(build_preparation(&setup)).await;
    setup.wait_for_sql(1, &format!("count(*) = 1 from {GATEWAY_BACKENDS}")).await;
    let expires_after = Duration::from_millis(300);
    setup.send_call(PrepareSwap { expires_after, ..build_preparation(&setup) }).await;
    setup.send_call(HoldConnections { expires_after, ..build_hold(HoldLimits::default(), TIMEOUT) }).await;
    assert_eq!(setup.find_server(&connection).await, 0);
    setup.wait_for_sql(1, &format!("count(*) = 0 from {GATEWAY_BACKENDS}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn state_that_a_standby_refuses_is_restored_after_the_promotion() {
    let setup = start_with_standby().await;
    let connection = setup.connect().await;
    connection.run_sql("set default_transaction_isolation = serializable; prepare answer as select 42").await;
    setup.send_call(build_preparation(&setup)).await;
    assert!(setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await.unmovable.is_empty());
    setup.servers[1].run_sql("select pg_promote()").unwrap();
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    assert_eq!(connection.query_text("show transaction_isolation").await, "serializable");
    assert_eq!(connection.query_text("execute answer").await, "42");
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_whose_password_has_changed_is_reported() {
    let setup = Setup::start().await;
    let mut connection = setup.connect().await;
    setup.servers[1].run_sql("alter role postgres password 'new'").unwrap();
    let report = setup.send_call(build_preparation(&setup)).await;
    assert!(report.unmovable[0].reason.contains("password was changed"), "{report:?}");
    setup.assign_main(1).await;
    connection.assert_ended("password was changed").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_that_was_prepared_without_sync_does_not_block() {
    let setup = Setup::start().await;
    let mut client = RawClient::connect(&setup).await;
    let requests = [(b'P', &b"port\0show port\0\0\0"[..]), (b'D', b"Sport\0"), (b'H', b"")];
    client.0.write_all(&requests.map(|(tag, body)| encode_message(tag, body)).concat()).await.unwrap();
    for expected_tag in "1tT".chars() {
        assert_eq!(receive_message(&mut client.0).await.unwrap().0, expected_tag);
    }
    assert!(setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await.is_drained());
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    assert_eq!(client.exchange_batch(&[(b'B', b"\0port\0\0\0\0\0\0\0"), (b'E', &[0; 5])]).await, "2DCZ");
    setup.wait_for_sql(1, "count(*) = 1 from pg_stat_activity where query = 'show port'").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_waits_for_short_lived_state_and_admits_its_release() {
    for (create, release) in [
        ("create temp table scratch ()", "drop table scratch"),
        ("select pg_advisory_lock(1)", "select pg_advisory_unlock(1)"),
        ("declare rows cursor with hold for select 1", "close rows"),
    ] {
        let setup = Setup::start().await;
        let connection = setup.connect().await;
        connection.run_sql(create).await;
        let report = setup.send_call(build_hold(HoldLimits::default(), Duration::from_millis(10))).await;
        assert_eq!(report.blocker_count, 1, "{create}");
        connection.run_sql(release).await;
        let report = setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await;
        assert!(report.is_drained() && report.unmovable.is_empty(), "{report:?}");
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
        assert_eq!(setup.find_server(&connection).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forced_drain_rolls_back_with_a_serialization_failure_and_keeps_the_connections() {
    let setup = Setup::start().await;
    let mut connections = Vec::new();
    for (id, next_request) in
        ["commit", "insert into items values (9)", "rollback to step", "table created"].into_iter().enumerate()
    {
        let connection = setup.connect().await;
        connection.run_sql("set work_mem = '7MB'").await;
        let transaction = format!("begin; set work_mem = '9MB'; insert into items values ({id}); savepoint step");
        connection.run_sql(&format!("{transaction}; prepare answer as select 42")).await;
        connections.push((connection, next_request));
    }
    let running = setup.connect().await;
    running.run_sql("begin; insert into items values (8)").await;
    let force_swap = async {
        setup.wait_for_sql(0, IS_SLEEPING).await;
        setup.send_call(build_preparation(&setup)).await;
        let report =
            setup.send_call(build_hold(HoldLimits { must_roll_back: true, ..Default::default() }, TIMEOUT)).await;
        assert!(report.is_drained() && report.unmovable.is_empty(), "{report:?}");
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    };
    let (result, ()) = tokio::join!(running.client.batch_execute("select pg_sleep(600)"), force_swap);
    assert_error(&result.unwrap_err(), &SqlState::T_R_SERIALIZATION_FAILURE, "forced swap");
    running.run_sql("rollback").await;
    assert_eq!(setup.find_server(&running).await, 1);
    for (connection, next_request) in connections {
        let error = connection.client.batch_execute(next_request).await.unwrap_err();
        assert_error(&error, &SqlState::T_R_SERIALIZATION_FAILURE, "forced swap");
        if next_request != "commit" {
            let error = connection.client.batch_execute("insert into items values (9)").await.unwrap_err();
            assert_error(&error, &SqlState::IN_FAILED_SQL_TRANSACTION, "aborted");
            connection.run_sql("rollback").await;
        }
        assert_eq!(connection.query_text("show work_mem").await, "7MB");
        assert_eq!(connection.query_text("execute answer").await, "42");
        assert_eq!(setup.find_server(&connection).await, 1);
    }
    assert_eq!(setup.servers.each_ref().map(|server| server.run_sql("table items").unwrap()), ["", ""]);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_reads_with_a_fixed_snapshot_finish_on_the_old_server() {
    let setup = Setup::start().await;
    let config = setup.build_config("-c branchline.endpoint=shop/reads");
    let statement = Connection::open(&config).await.unwrap();
    let repeatable = Connection::open(&config).await.unwrap();
    let committed = Connection::open(&config).await.unwrap();
    let locker = Connection::open(&setup.servers[0].get_uri().parse().unwrap()).await.unwrap();
    locker.run_sql("begin; insert into items values (1); lock items").await;
    repeatable.run_sql("begin isolation level repeatable read read only; select 1").await;
    committed.run_sql("begin read only; select pg_advisory_xact_lock(1)").await;
    let swap_servers = async {
        setup.wait_for_sql(0, "exists (select from pg_locks where not granted)").await;
        let mut report = SwapReport::default();
        let deadline = std::time::Instant::now() + TIMEOUT;
        while report.reader_pids.len() < 2 {
            assert!(std::time::Instant::now() < deadline, "expected two readers: {report:?}");
            report = setup.send_call(build_hold(HoldLimits::default(), Duration::from_millis(100))).await;
        }
        assert_eq!((report.reader_pids.len(), report.blocker_count), (2, 1));
        committed.run_sql("commit").await;
        assert!(setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await.is_drained());
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
        // This outlasts the timeout for the other requests on a replaced server.
        locker.run_sql("select pg_sleep(1.5); commit").await;
    };
    assert_eq!(tokio::join!(statement.query_text("table items"), swap_servers).0, "1");
    assert_eq!(setup.find_server(&repeatable).await, 0);
    repeatable.run_sql("commit").await;
    for connection in [statement, repeatable, committed] {
        assert_eq!(setup.find_server(&connection).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn read_committed_report_moves_with_its_table_locks() {
    let setup = Setup::start().await;
    let config = setup.build_config("-c branchline.endpoint=shop/reads");
    let unlocked = Connection::open(&config).await.unwrap();
    let locking = Connection::open(&config).await.unwrap();
    locking.run_sql("begin read only; table items").await;
    let start_time =
        unlocked.query_text("begin read only; prepare start_time as select now(); execute start_time").await;
    let report = setup.send_call(build_hold(HoldLimits::default(), Duration::from_secs(2))).await;
    assert!(report.is_drained() && report.lock_transfer_count == 1, "{report:?}");
    let resume =
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None });
    assert_eq!(tokio::join!(biased; setup.find_server(&unlocked), resume).0, 1);
    assert_eq!(unlocked.query_text("execute start_time").await, start_time);
    assert_ne!(unlocked.query_text("commit; execute start_time").await, start_time);
    assert_eq!(setup.find_server(&locking).await, 1);
    setup.servers[1].run_sql("begin; lock items nowait").unwrap_err();
    locking.run_sql("commit").await;
    setup.servers[1].run_sql("begin; lock items nowait").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_return_to_a_primary_that_restarts_after_a_failed_promotion() {
    let setup = Setup::start().await;
    let connection = setup.connect().await;
    setup.send_call(build_preparation(&setup)).await;
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    assert_eq!(setup.find_server(&connection).await, 1);
    assign_server(&setup.metadata, MAIN, ServerAddress { pid: 1, ..setup.get_address(0) }).await;
    let wait_for_return = async { while setup.find_server(&connection).await != 0 {} };
    tokio::time::timeout(TIMEOUT, wait_for_return).await.unwrap();
    // This call arrives late.
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    assert_eq!(setup.find_server(&connection).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_continues_on_the_new_server_only_if_it_has_had_no_effect() {
    let setup = Setup::start().await;
    let mut blockers = Vec::new();
    for statement in [
        "select from items for share",
        "notify events",
        "select pg_notify('events', '')",
        "lock items in row share mode",
        "update items set id = 0 where false",
        "select pg_advisory_xact_lock(1)",
        "select set_config('app.tenant', 'a', true)",
        "set constraints all deferred",
        "set transaction isolation level repeatable read; select 1",
        "savepoint step; set jit = off",
        "set jit = off; set local jit = default",
        "declare rows cursor for select 1",
        "commit; begin read only; select set_config('jit', 'off', false), set_config('jit', null, true)",
    ] {
        let connection = setup.connect().await;
        connection.run_sql(&format!("begin; {statement}")).await;
        blockers.push(connection);
    }
    let connection = setup.connect().await;
    let start_time = connection.query_text("begin; select now()").await;
    setup.send_call(build_preparation(&setup)).await;
    let hold = build_hold(HoldLimits::default(), Duration::from_millis(100));
    assert_eq!(setup.send_call(hold).await.blocker_count, blockers.len());
    for blocker in blockers {
        assert_eq!(setup.find_server(&blocker).await, 0);
        blocker.run_sql("commit").await;
    }
    let swap_servers = async {
        assert!(setup.send_call(build_hold(HoldLimits::default(), TIMEOUT)).await.is_drained());
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)), terminated: None }).await;
    };
    assert_eq!(
        tokio::join!(connection.query_text("insert into items values (1) returning now()"), swap_servers).0,
        start_time
    );
    assert_eq!(setup.servers[1].run_sql("table items").unwrap(), "");
    connection.run_sql("commit").await;
    assert_eq!(setup.servers.each_ref().map(|server| server.run_sql("table items").unwrap()), ["", "1"]);
}
