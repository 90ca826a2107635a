//! Connections that change their forwarding thread.

use branchline_gateway::Config;
use futures::future::join_all;

use crate::harness::*;

const MIN_MIGRATION_COUNT: u64 = 50;

#[tokio::test(flavor = "multi_thread")]
async fn responses_stay_whole_while_connections_change_threads() {
    // A bulk response overloads a thread at this limit, and a pause leaves it with capacity, so connections keep moving.
    let forwarding_threads = 4.try_into().unwrap();
    let config =
        Config { forwarding_threads, max_thread_utilization_percent: 1, pin_threads: true, ..Config::default() };
    let setup = Setup::start_with(config, &[]).await;
    let run_client = async |letter: char| {
        let connection = setup.connect().await;
        while setup.get_counter("thread_migrations") < MIN_MIGRATION_COUNT {
            let length = 1 << rand::random_range(0..22);
            let sql = format!("select repeat('{letter}', {length}), pg_sleep(random() / 20)");
            assert!(connection.query_text(&sql).await == letter.to_string().repeat(length));
        }
    };
    tokio::time::timeout(TIMEOUT, join_all(('a'..='h').map(run_client))).await.unwrap();
}
