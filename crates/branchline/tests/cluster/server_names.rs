//! Routing by TLS server name.

use crate::harness::{TestCluster, capture_output};

#[tokio::test]
async fn host_name_selects_the_route() {
    let cluster = TestCluster::start_with_arguments(&["--tls", "--set=gateway.route_domain=db.example"]).await;
    cluster.create_database("shop", &[]).await;
    cluster
        .run_sql(
            "shop",
            "CREATE ROLE \"app@team\" SUPERUSER LOGIN PASSWORD 'secret'; CREATE TABLE origin AS SELECT 'main' AS name",
        )
        .await;
    cluster.run_json(&["branch", "create", "shop/pr-1"]).await;
    cluster.run_sql("shop/pr-1", "UPDATE origin SET name = 'pr-1'").await;
    let port = cluster.get_uri("shop").await.parse::<reqwest::Url>().unwrap().port().unwrap();
    let program = branchline_runtime::install_postgres().unwrap().get_program_path("psql");
    for (host, options, expected) in [
        ("shop.db.example", "", "main|off"),
        ("Shop--Reads.DB.example", "", "main|on"),
        ("shop--branch--pr-1.db.example", "", "pr-1|off"),
        ("shop--reads.db.example", "-c branchline.endpoint=shop/reads", "main|on"),
        ("shop--reads.db.example", "-c branchline.branch=shop", "names endpoint shop/writes and endpoint shop/reads"),
        ("gateway.example", "-c branchline.branch=shop/pr-1", "pr-1|off"),
        ("shopdb.example", "", "team"),
        ("absent.db.example", "", "does not exist"),
    ] {
        let parameters = format!(
            "host={host} hostaddr=127.0.0.1 port={port} sslmode=require user=app@team password=secret dbname=postgres"
        );
        let mut psql = tokio::process::Command::new(&program);
        let query = "SELECT name, current_setting('transaction_read_only') FROM origin";
        let output = capture_output(psql.env("PGOPTIONS", options).args([&parameters, "-XAtc", query])).await;
        assert!(
            output.stdout.trim() == expected || output.stderr.contains(expected),
            "{host}: {} {}",
            output.stdout,
            output.stderr
        );
    }
}
