//! The conventions of the command line: JSON fields, exit codes, remote access and retries.

use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode};
use branchline_types::Timestamp;
use parking_lot::Mutex;
use serde_json::Value;
use tokio::process::Command;

use crate::harness::{PROGRAM, Signal, TestCluster, capture_output};

fn assert_has_fields(value: &Value, fields: &[&str]) {
    for field in fields {
        assert!(value.get(field).is_some(), "{value} lacks {field}");
    }
}

#[tokio::test]
async fn commands_keep_their_json_fields_and_exit_codes() {
    let cluster = TestCluster::start_with_arguments(&["--controllers", "2"]).await;
    let node = &cluster.run_json(&["cluster", "status"]).await["nodes"][0];
    assert_has_fields(node, &["name", "role", "state", "pid", "data_directory"]);
    cluster.create_database("shop", &["--retention", "2h", "--set", "application_name=it's = text"]).await;
    let database = cluster.run_json(&["database", "show", "shop"]).await;
    assert_has_fields(&database, &["name", "oldest_restorable_time", "logical_bytes", "storage_bytes"]);
    assert_eq!(database["retention_seconds"], 7200);

    let time = cluster.run_sql("shop", "CREATE TABLE orders (); SELECT clock_timestamp(); DROP TABLE orders").await;
    let branch = cluster.run_json(&["restore", "shop", "--at", &time, "--name", "fix", "--route", "reads"]).await;
    assert_has_fields(&branch, &["name", "parent", "parent_lsn", "parent_time"]);
    assert_has_fields(&branch["compute"], &["node", "pid", "direct_uri"]);
    let output = cluster
        .run_command(&["psql", "shop", "--endpoint", "reads", "--", "-XAtc", "SELECT count(*) FROM orders"])
        .await;
    assert_eq!(output.stdout, "0\n");
    cluster.run_json(&["branch", "create", "shop/child", "--from", "fix"]).await;
    let tree = cluster.run_command(&["branch", "list", "shop"]).await.stdout;
    assert!(tree.contains("\n└─ fix") && tree.contains("\n   └─ child"), "{tree}");

    for (exit_code, arguments) in [
        (1, &["database", "show", "absent"][..]),
        (1, &["branch", "show", "shop/absent"]),
        (2, &["restore", "shop"]),
        (2, &["restore", "shop", "--at", "2027-01-06 14:03:07"]),
        (2, &["branch", "create", "shop/two words"]),
        (2, &["branch", "create", "shop/both", "--at", "now", "--at-lsn", "0/0"]),
        (3, &["database", "create", "shop"]),
        (3, &["branch", "create", "shop/fix"]),
        (3, &["branch", "delete", "shop/fix"]),
        (3, &["restore", "shop", "--at", "3h ago"]),
        (3, &["restore", "shop", "--at", "2999-01-01T00:00:00Z"]),
    ] {
        cluster.expect_failure(exit_code, arguments).await;
    }

    let started_before = format!("--started-before={}", Timestamp::now());
    let message = cluster.expect_failure(1, &["swap", "--all", "--max-pause=0s", &started_before]).await;
    assert!(message.contains("1 of 2"), "{message}");
    for expected_count in [1, 0] {
        let swapped = cluster.run_json(&["swap", "--all", &started_before]).await;
        assert_eq!(swapped.as_array().unwrap().len(), expected_count);
    }

    let api = ["controller-1", "controller-2"].map(|name| cluster.get_node(name).url).join(",");
    let token_file = cluster.get_directory().join("api-token").display().to_string();
    cluster.signal_node("controller-1", Signal::STOP);
    let databases = cluster.run_json(&["database", "list", "--api", &api, "--token-file", &token_file]).await;
    assert_eq!(databases[0]["name"], "shop");
}

#[tokio::test]
async fn retries_of_one_request_share_an_idempotency_key() {
    let keys = Arc::new(Mutex::new(Vec::new()));
    let received_keys = keys.clone();
    let fail_first_attempt = async move |headers: HeaderMap| {
        let mut keys = received_keys.lock();
        keys.push(headers["idempotency-key"].clone());
        let status = if keys.len() == 1 { StatusCode::BAD_GATEWAY } else { StatusCode::OK };
        (status, r#"{"name": "shop"}"#)
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let api = format!("http://{}", listener.local_addr().unwrap());
    let routes = axum::Router::new().route("/v1/databases/shop", axum::routing::delete(fail_first_attempt));
    tokio::spawn(axum::serve(listener, routes).into_future());

    for _ in 0..2 {
        let mut command = Command::new(PROGRAM);
        command.args(["database", "delete", "shop", "--api", &api]).env_clear().env("BRANCHLINE_TOKEN", "token");
        assert_eq!(capture_output(&mut command).await.exit_code, Some(0));
    }
    let keys = keys.lock();
    assert!(keys.len() == 3 && keys[0] == keys[1] && keys[1] != keys[2], "{keys:?}");
}
