//! `DATABASE` alone means the branch that `writes` points to.

use branchline_gateway::RouteName;

use crate::harness::{TestCluster, connect_to_uri, get_text, wait_until};

const USAGE: i32 = 2;
const REFUSED: i32 = 3;

#[tokio::test]
async fn database_alone_follows_the_writes_endpoint_in_every_command_and_route() {
    let cluster = TestCluster::start_with_arguments(&["--set=controller.idle_timeout_seconds=1"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_json(&["restore", "shop", "--at=now", "--name=current", "--route=reads,writes"]).await;
    cluster.run_sql("shop", "CREATE TABLE orders AS SELECT 7 AS id").await;
    assert_eq!(cluster.get_uri("shop").await, cluster.get_uri("shop/current").await);
    for command in [&["branch", "show"][..], &["branch", "protect"], &["branch", "unprotect"], &["swap"]] {
        assert_eq!(cluster.run_json(&[command, &["shop"]].concat()).await["name"], "current", "{command:?}");
    }
    for command in [
        &["branch", "create", "shop/first"][..],
        &["branch", "create", "shop/second", "--from=shop"],
        &["restore", "shop", "--at=now"],
    ] {
        assert_eq!(cluster.run_json(command).await["parent"], "current", "{command:?}");
    }
    let history = cluster.run_json(&["history", "shop", "--table=orders"]).await;
    assert_eq!(history["transactions"].as_array().unwrap().len(), 1);
    assert!(cluster.expect_failure(REFUSED, &["branch", "delete", "shop"]).await.contains("shop/current"));
    cluster.expect_failure(USAGE, &["uri", "shop/main", "--endpoint=reads"]).await;

    let main_uri = cluster.get_uri("shop/main").await;
    let main_query = RouteName::Branch { database: "shop".into(), branch: "main".into() }.format_uri_query();
    for uri in [
        main_uri.replace("shop%2Fmain", "shop"),
        main_uri.replace(&main_query, "application_name=test").replace("//postgres:", "//postgres%40shop:"),
    ] {
        connect_to_uri(&uri).await.unwrap().batch_execute("INSERT INTO orders VALUES (8)").await.unwrap();
    }
    wait_until("the abandoned branch has no server", async || cluster.get_compute("shop/main").await.is_none()).await;
}

#[tokio::test]
async fn uri_names_any_database_and_role() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", r#"CREATE DATABASE "a/b?c é"; CREATE ROLE "app:@1" LOGIN PASSWORD 'secret'"#).await;
    let get_identity = async |uri: &str| {
        let client = connect_to_uri(uri).await.unwrap();
        client
            .query_typed_one("SELECT session_user || ' in ' || current_database()", &[])
            .await
            .unwrap()
            .get::<_, String>(0)
    };
    let uri = get_text(&cluster.run_json(&["uri", "shop", "--database=a/b?c é", "--role=postgres"]).await["uri"]);
    assert_eq!(get_identity(&uri).await, "postgres in a/b?c é");
    let uri = get_text(&cluster.run_json(&["uri", "shop", "--endpoint=reads", "--role=app:@1"]).await["uri"]);
    assert!(uri.starts_with("postgresql://app%3A%401@"), "{uri}");
    assert_eq!(get_identity(&uri.replace('@', ":secret@")).await, "app:@1 in postgres");
}
