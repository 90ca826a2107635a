//! The calls of a planned swap, with a streaming standby as the replacement.

use std::time::Duration;

use branchline_gateway::Config;
use branchline_rpc::calls::gateway::*;
use tokio_postgres::AsyncMessage;

use crate::harness::*;

const GATEWAY_BACKENDS: &str = "pg_stat_activity where client_addr is not null";

async fn start_with_standby() -> Setup {
    Setup::start_with(Config::default(), &["--write-recovery-conf"]).await
}

fn build_hold(scope: HoldScope, timeout: Duration) -> HoldConnections {
    HoldConnections { branch: MAIN, scope, pause_budget: Duration::from_millis(20), timeout, expires_after: TIMEOUT }
}

fn build_preparation(setup: &Setup) -> PrepareSwap {
    PrepareSwap { branch: MAIN, replacement: setup.get_address(1), expires_after: TIMEOUT }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_switch_to_their_prepared_backends_and_miss_no_notification() {
    let setup = start_with_standby().await;
    let (writer, mut listener, mut unmovable) = (setup.connect().await, setup.connect().await, setup.connect().await);
    writer.run_sql("set work_mem = '5MB'; set jit = off; prepare gone as select").await;
    let insert =
        writer.client.prepare("insert into items values ($1) returning pg_notify('A b', 'after')").await.unwrap();
    listener.run_sql("listen \"A b\"").await;
    unmovable.run_sql("select pg_advisory_lock(1)").await;

    let report = setup.send_call(build_preparation(&setup)).await;
    assert_eq!((report.connection_count, report.listener_count, report.unmovable.len()), (3, 1, 1), "{report:?}");
    let prepared_pids = setup.servers[1].run_sql(&format!("select pid from {GATEWAY_BACKENDS}")).unwrap();
    writer.run_sql("set work_mem = '7MB'; reset jit; deallocate gone; notify \"A b\", 'before'").await;
    assert!(setup.send_call(build_hold(HoldScope::All, TIMEOUT)).await.blockers.is_empty());

    let switch = async {
        setup.servers[1].run_sql("select pg_promote()").unwrap();
        setup.send_call(AttachListeners { branch: MAIN, server: setup.get_address(1) }).await;
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)) }).await;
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
    let (mut long, short) = (setup.connect().await, setup.connect().await);
    let pid = long.query_text("begin; select pg_backend_pid() from pg_sleep(0.05)").await;
    let report = setup.send_call(build_hold(HoldScope::LongTransactions, Duration::from_millis(10))).await;
    assert_eq!(report.blockers.iter().map(|blocker| blocker.backend_pid.to_string()).collect::<Vec<_>>(), [pid]);
    assert_eq!(setup.find_server(&short).await, 0);

    let report = setup.send_call(build_hold(HoldScope::All, Duration::from_millis(10))).await;
    assert!(report.blockers.iter().any(|blocker| blocker.reason.contains("has been open")), "{report:?}");
    assert_eq!(setup.find_server(&long).await, 0);
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)) }).await;
    long.assert_ended("rolled back").await;
    assert_eq!(setup.find_server(&short).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_with_usually_long_transactions_is_held_first() {
    let setup = start_with_standby().await;
    let long = setup.connect().await;
    for _ in 0..2 {
        long.run_sql("select pg_sleep(0.1)").await;
    }
    assert!(setup.send_call(build_hold(HoldScope::LongTransactions, TIMEOUT)).await.blockers.is_empty());
    let switch = async {
        assert_eq!(setup.find_server(&setup.connect().await).await, 0);
        setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)) }).await;
    };
    assert_eq!(tokio::join!(biased; setup.find_server(&long), switch).0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_swap_expires() {
    let setup = start_with_standby().await;
    let connection = setup.connect().await;
    setup.send_call(build_preparation(&setup)).await;
    setup.wait_for_sql(1, &format!("count(*) = 1 from {GATEWAY_BACKENDS}")).await;
    let expires_after = Duration::from_millis(300);
    setup.send_call(PrepareSwap { expires_after, ..build_preparation(&setup) }).await;
    setup.send_call(HoldConnections { expires_after, ..build_hold(HoldScope::All, TIMEOUT) }).await;
    assert_eq!(setup.find_server(&connection).await, 0);
    setup.wait_for_sql(1, &format!("count(*) = 0 from {GATEWAY_BACKENDS}")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn state_that_a_standby_refuses_is_restored_after_the_promotion() {
    let setup = start_with_standby().await;
    let connection = setup.connect().await;
    connection.run_sql("set default_transaction_isolation = serializable; prepare answer as select 42").await;
    setup.send_call(build_preparation(&setup)).await;
    assert!(setup.send_call(build_hold(HoldScope::All, TIMEOUT)).await.unmovable.is_empty());
    setup.servers[1].run_sql("select pg_promote()").unwrap();
    setup.send_call(ResumeConnections { branch: MAIN, server: Some(setup.get_address(1)) }).await;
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
