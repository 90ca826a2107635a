//! Logical replication between a branch and stock PostgreSQL.

use branchline_runtime::StockServer;

use crate::harness::{TestCluster, wait_until};

#[tokio::test]
async fn branch_publishes_and_subscribes() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--cache-size", "16MB", "--set", "wal_level=logical"]).await;
    let stock = StockServer::start_new(&[("wal_level", "logical")]).unwrap();
    let prepare_publication = |table| {
        format!(
            "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE shipments (LIKE orders INCLUDING ALL);
            INSERT INTO {table} SELECT generate_series(1, 1000); CREATE PUBLICATION changes FOR TABLE {table}"
        )
    };
    cluster.run_sql("shop", &prepare_publication("orders")).await;
    stock.run_sql(&prepare_publication("shipments")).unwrap();
    let create_subscription = |uri| format!("CREATE SUBSCRIPTION changes CONNECTION '{uri}' PUBLICATION changes");
    stock.run_sql(&create_subscription(cluster.get_uri("shop").await)).unwrap();
    cluster.run_sql("shop", &create_subscription(stock.get_uri())).await;

    let change_rows =
        |table| format!("INSERT INTO {table} SELECT generate_series(1001, 5000); DELETE FROM {table} WHERE id % 2 = 0");
    cluster.run_sql("shop", &change_rows("orders")).await;
    stock.run_sql(&change_rows("shipments")).unwrap();
    let sum_rows = "SELECT (SELECT sum(id) FROM orders), (SELECT sum(id) FROM shipments)";
    let expected = "6250000|6250000";
    let has_converged =
        async || stock.run_sql(sum_rows).unwrap() == expected && cluster.run_sql("shop", sum_rows).await == expected;
    wait_until("both servers have all changes", has_converged).await;
}
