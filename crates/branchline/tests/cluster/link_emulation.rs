//! `cluster up --link-delay` and `--link-bandwidth`. The times are lower bounds, which a loaded machine cannot violate.

use std::time::{Duration, Instant};

use crate::harness::*;

#[tokio::test]
async fn links_have_the_configured_delay_and_bandwidth() {
    let cluster = TestCluster::start_with_arguments(&["--link-delay", "1ms", "--tls"]).await;
    cluster.create_database("shop", &[]).await;
    let client = cluster.connect_to_branch("shop").await;
    client.batch_execute("CREATE TABLE items (id int)").await.unwrap();
    cluster.run_json(&["swap", "shop"]).await;

    cluster.run_json(&["cluster", "up", "--link-delay", "30ms", "--link-bandwidth", "10MB"]).await;
    let measure_time = async |sql| {
        let start_time = Instant::now();
        client.simple_query(sql).await.unwrap();
        start_time.elapsed()
    };
    // To the gateway, the server and the log servers.
    assert!(measure_time("INSERT INTO items VALUES (1)").await >= Duration::from_millis(3 * 30));
    assert!(measure_time("SELECT repeat('x', 5 << 20)").await >= Duration::from_millis(500));
}

#[tokio::test]
async fn existing_cluster_without_link_settings_refuses_them() {
    let cluster = TestCluster::start().await;
    assert!(cluster.expect_failure(3, &["cluster", "up", "--link-delay", "1ms"]).await.contains("--link-delay"));
    cluster.expect_failure(2, &["cluster", "up", "--link-bandwidth", "0"]).await;
}
