//! Copies of a branch that leave Branchline and run on stock PostgreSQL.

use branchline_runtime::{StockServer, install_postgres};

use crate::cold_branch::run_client_program;
use crate::harness::TestCluster;

const SUMMARY: &str = "SELECT count(*), sum(id), md5(string_agg(padding, '' ORDER BY id)) FROM orders;
    SELECT count(*) FROM spaced_orders; SELECT bt_index_parent_check('orders_pkey', true)";

#[tokio::test]
async fn base_backup_of_a_cold_branch_starts_on_stock_postgres() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--cache-size", "16MB", "--shards", "2"]).await;
    let load = "CREATE EXTENSION amcheck;
        SET allow_in_place_tablespaces = on;
        CREATE TABLESPACE second_space LOCATION '';
        CREATE TABLE orders (id int PRIMARY KEY, padding text);
        INSERT INTO orders SELECT id, repeat(md5(id::text), 10) FROM generate_series(1, 80000) AS id;
        CREATE TABLE spaced_orders TABLESPACE second_space AS SELECT id FROM orders;
        BEGIN; DELETE FROM orders WHERE id % 7 = 0; ROLLBACK;";
    cluster.run_sql("shop", load).await;
    cluster.run_json(&["branch", "create", "shop/copy"]).await;
    cluster.run_sql("shop/copy", "UPDATE orders SET padding = 'changed' WHERE id < 500").await;

    let stock = StockServer::create(install_postgres().unwrap()).unwrap();
    let target = stock.get_data_directory();
    let uri = cluster.get_uri("shop/copy").await;
    run_client_program(
        "pg_basebackup",
        &["--checkpoint=fast", "--no-sync", "-D", target.to_str().unwrap(), "-d", &uri],
    )
    .await;
    run_client_program("pg_verifybackup", &[target.to_str().unwrap()]).await;
    stock.start_server(&[("allow_in_place_tablespaces", "on")]).unwrap();
    assert_eq!(stock.run_sql(SUMMARY).unwrap(), cluster.run_sql("shop/copy", SUMMARY).await);
}
