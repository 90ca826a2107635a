//! The main job: undo a mistake under load, and move open connections to the result.

use branchline_types::Timestamp;
use branchline_workload::verify_orders;
use tokio::process::Command;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

use crate::harness::{TestCluster, capture_output, connect_to_uri};
use crate::orders::{start_orders, wait_for_commits};

async fn count_rows(client: &Client, table: &str) -> Result<i64, tokio_postgres::Error> {
    Ok(client.query_one(&format!("SELECT count(*) FROM {table}"), &[]).await?.get(0))
}

#[tokio::test]
async fn restore_brings_a_dropped_table_back_on_open_connections() {
    let cluster = TestCluster::start().await;
    let traffic = start_orders(&cluster, "shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE routes AS SELECT generate_series(1, 5000) AS id").await;
    let reader = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    reader.batch_execute("SET statement_timeout = '1234s'").await.unwrap();
    let prepared_count = reader.prepare("SELECT count(*) FROM routes").await.unwrap();

    wait_for_commits(&traffic, 200).await;
    let target = Timestamp::now();
    cluster.run_sql("shop", "DROP TABLE routes").await;
    assert_eq!(count_rows(&reader, "routes").await.unwrap_err().code(), Some(&SqlState::UNDEFINED_TABLE));
    wait_for_commits(&traffic, 200).await;
    let arguments = ["restore", "shop", "--at", &target.to_string(), "--name", "before", "--route", "reads"];
    assert_eq!(cluster.run_json(&arguments).await["parent"], "main");

    assert_eq!(count_rows(&reader, "routes").await.unwrap(), 5000);
    assert_eq!(reader.query_one(&prepared_count, &[]).await.unwrap().get::<_, i64>(0), 5000);
    assert_eq!(reader.query_one("SHOW statement_timeout", &[]).await.unwrap().get::<_, &str>(0), "1234s");
    for write in ["DELETE FROM routes", "BEGIN READ WRITE; DELETE FROM routes; COMMIT"] {
        assert_eq!(reader.batch_execute(write).await.unwrap_err().code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
        reader.batch_execute("ROLLBACK").await.unwrap();
    }

    wait_for_commits(&traffic, 200).await;
    let history = traffic.stop().await;
    assert!(history.failures.is_empty(), "{:?}", history.failures[0].message);
    let restored = verify_orders(&cluster.get_uri("shop/before").await, &history, Some(target)).await.unwrap();
    assert!(restored.required_count >= 500 && restored.forbidden_count >= 300);

    assert_eq!(
        cluster.run_sql("shop/before", "INSERT INTO routes VALUES (0); SELECT count(*) FROM routes").await,
        "5001"
    );
    assert_eq!(cluster.run_sql("shop", "SELECT to_regclass('routes') IS NULL").await, "t");
    verify_orders(&cluster.get_uri("shop").await, &history, None).await.unwrap();
}

#[tokio::test]
async fn branches_taken_during_pgbench_are_balanced() {
    let cluster = TestCluster::start().await;
    cluster.create_database("bank", &[]).await;
    let uri = cluster.get_uri("bank").await;
    let pgbench = branchline_runtime::install_postgres().unwrap().get_program_path("pgbench");
    let run_pgbench = async |arguments: &[&str]| {
        let output = capture_output(Command::new(&pgbench).args(arguments).arg(&uri)).await;
        assert_eq!(output.exit_code, Some(0), "{}", output.stderr);
    };
    run_pgbench(&["--initialize", "--scale=2"]).await;
    let check_branches = async {
        for name in ["bank/a", "bank/b", "bank/c"] {
            cluster.run_json(&["branch", "create", name]).await;
            let distinct_total_count = "SELECT count(DISTINCT total) FROM (
                SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers UNION ALL
                SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT coalesce(sum(delta), 0) FROM pgbench_history
            ) AS totals (total)";
            assert_eq!(cluster.run_sql(name, distinct_total_count).await, "1");
        }
    };
    tokio::join!(run_pgbench(&["--client=4", "--transactions=1000", "--protocol=prepared"]), check_branches);
    assert_eq!(cluster.run_sql("bank", "SELECT count(*) FROM pgbench_history").await, "4000");
}

#[tokio::test]
async fn creating_branches_copies_no_data() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set", "autovacuum=off"]).await;
    cluster
        .run_sql("shop", "CREATE TABLE items AS SELECT id, gen_random_uuid() FROM generate_series(1, 300000) AS id")
        .await;
    let storage_bytes = cluster.run_json(&["gc", "shop"]).await["storage_bytes"].as_u64().unwrap();
    assert!(storage_bytes > 4_800_000, "storage_bytes={storage_bytes} cannot hold the random values");
    for index in 0..20 {
        cluster.run_json(&["branch", "create", &format!("shop/copy-{index}")]).await;
    }
    let database = cluster.run_json(&["database", "show", "shop"]).await;
    // The idle parent still archives a little WAL.
    let growth_bytes = database["storage_bytes"].as_u64().unwrap().saturating_sub(storage_bytes);
    let unarchived_bytes = database["logical_bytes"].as_u64().unwrap();
    assert!(growth_bytes < unarchived_bytes, "20 branches added growth_bytes={growth_bytes}");
    assert_eq!(cluster.run_sql("shop/copy-19", "SELECT count(*) FROM items").await, "300000");
}
