//! Connections whose socket is lent to their backend.

use branchline_rpc::calls::gateway::HoldLimits;
use branchline_runtime::StopMode;
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncWriteExt;
use tokio_postgres::error::SqlState;

use crate::harness::*;
use crate::raw_client::{RawClient, encode_message, receive_message};

/// Returns a connection whose socket is lent, and its backend.
async fn connect_with_loan(setup: &Setup) -> (Connection, Pid) {
    let loan_count = setup.get_counter("socket_loans");
    let connection = setup.connect().await;
    let pid = connection.query_text("select pg_backend_pid()").await.parse().unwrap();
    setup.wait_for_counter("socket_loans", loan_count + 1).await;
    (connection, Pid::from_raw(pid).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn state_that_was_created_during_a_loan_survives_a_crash() {
    let setup = Setup::start_with_frequent_loans().await;
    let (connection, _) = connect_with_loan(&setup).await;
    let statement = connection.client.prepare("select current_setting('work_mem')").await.unwrap();
    connection.run_sql("set work_mem = '7MB'").await;
    assert_eq!(setup.get_counter("socket_loans"), 1);
    setup.servers[0].stop_server(StopMode::Immediate).unwrap();
    setup.wait_for_counter("direct_transfers", 4).await;
    setup.assign_main(1).await;
    assert_eq!(connection.client.query_one(&statement, &[]).await.unwrap().get::<_, &str>(0), "7MB");
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_backend_loses_the_socket_and_reads_nothing_after_it_continues() {
    let setup = Setup::start_with_frequent_loans().await;
    let (connection, pid) = connect_with_loan(&setup).await;
    connection.run_sql("set work_mem = '7MB'").await;
    setup.wait_for_sql(0, &format!("wait_event = 'ClientRead' from pg_stat_activity where pid = {pid}")).await;
    kill_process(pid, Signal::STOP).unwrap();
    setup.route_writes(COPY).await;
    let setting = connection.query_text("show work_mem").await;
    kill_process(pid, Signal::CONT).unwrap();
    assert_eq!(setting, "7MB");
    for _ in 0..100 {
        assert_eq!(setup.find_server(&connection).await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn request_that_the_gateway_never_saw_blocks_a_drain_and_has_an_unknown_outcome_after_a_kill() {
    let setup = Setup::start_with_frequent_loans().await;
    let (connection, pid) = connect_with_loan(&setup).await;
    let kill_backend = async {
        setup.wait_for_sql(0, &format!("{IS_SLEEPING} and pg_sleep(0.2) is not null")).await;
        let report = setup.send_call(build_hold(HoldLimits::default(), TIMEOUT / 60)).await;
        assert_eq!(setup.get_counter("direct_transfers"), 1);
        assert!(report.blocker_count == 1 && report.oldest_age.as_millis() >= 1200, "{report:?}");
        kill_process(pid, Signal::KILL).unwrap();
    };
    let (result, ()) = tokio::join!(connection.client.batch_execute("select pg_sleep(60)"), kill_backend);
    assert_error(&result.unwrap_err(), &SqlState::TRANSACTION_RESOLUTION_UNKNOWN, "outcome");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_request_runs_once_while_loans_end_at_arbitrary_moments() {
    let setup = Setup::start_with_frequent_loans().await;
    let run_client = async |client_index: usize| {
        let connection = setup.connect().await;
        for id in client_index * 1000..(client_index + 1) * 1000 {
            let text = "x".repeat(if id % 20 == 0 { 1 << rand::random_range(0..18) } else { 1 });
            let sql = format!("insert into items values ({id}) returning id || '{text}'");
            assert!(connection.query_text(&sql).await == format!("{id}{text}"));
            if id % 50 == 0 {
                let error = connection.client.batch_execute(&sql).await.unwrap_err();
                assert_error(&error, &SqlState::UNIQUE_VIOLATION, "items_pkey");
            }
        }
    };
    let end_loans = async {
        loop {
            let limits = HoldLimits { min_held_duration: TIMEOUT, ..Default::default() };
            setup.send_call(build_hold(limits, Default::default())).await;
            setup.send_call(branchline_rpc::calls::gateway::CancelSwap { branch: MAIN }).await;
            tokio::time::sleep(TIMEOUT / 20_000).await;
        }
    };
    tokio::select! {
        results = tokio::time::timeout(TIMEOUT, join_all((0..8).map(run_client))) => drop(results.unwrap()),
        () = end_loans => {}
    }
    assert_eq!(setup.servers[0].run_sql("select count(*) from items").unwrap(), "8000");
    assert!(setup.get_counter("direct_transfers") > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn client_that_reads_late_gets_every_row_and_its_closure_ends_the_backend() {
    let setup = Setup::start_with_frequent_loans().await;
    let mut client = RawClient::connect(&setup).await;
    client.exchange_batch(&[]).await;
    setup.wait_for_counter("socket_loans", 1).await;
    let query = b"select lpad(n::text, 1000) from generate_series(1, 30000) n\0";
    client.0.write_all(&encode_message(b'Q', query)).await.unwrap();
    setup.wait_for_sql(0, "exists (select from pg_stat_activity where wait_event = 'ClientWrite')").await;
    assert!(setup.get_counter("direct_transfers") > 2);
    assert_eq!(receive_message(&mut client.0).await.unwrap().0, 'T');
    for number in 1..=30000 {
        assert!(receive_message(&mut client.0).await.unwrap().1.ends_with(&format!("{number:1000}")));
    }
    setup.wait_for_counter("socket_loans", 2).await;
    drop(client);
    setup.wait_for_sql(0, "count(*) = 1 from pg_stat_activity where backend_type = 'client backend'").await;
}
