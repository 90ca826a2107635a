//! Settings with which stock PostgreSQL does not start, or accepts no login.

use branchline_types::Timestamp;

use crate::harness::*;

#[tokio::test]
async fn fatal_database_settings_are_refused() {
    let cluster = TestCluster::start().await;
    let creation = ["database", "create", "shop", "--set", "shared_preload_libraries=absent"];
    assert!(cluster.expect_failure(2, &creation).await.contains("absent"));
    cluster.create_database("shop", &[]).await;
    for (setting, expected_text) in [
        ("shared_preload_libraries=absent", "absent"),
        ("session_preload_libraries=absent", "absent"),
        ("local_preload_libraries=absent", "absent"),
        ("max_connections=1", "superuser_reserved_connections"),
        ("max_worker_processes=262143", "too many server processes"),
        ("unix_socket_group=absent", "socket"),
    ] {
        let message = cluster.expect_failure(2, &["database", "update", "shop", "--set", setting]).await;
        assert!(message.contains(expected_text), "{setting}: {message}");
    }
    let settings = ["--set", "max_connections=1", "--set", "superuser_reserved_connections=0"];
    cluster.run_json(&[&["database", "update", "shop"], &settings[..]].concat()).await;
    cluster.run_json(&["swap", "shop"]).await;
    assert_eq!(cluster.run_sql("shop", "SHOW max_connections").await, "1");
}

#[tokio::test]
async fn servers_start_without_only_the_fatal_alter_system_values() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set", "max_connections=50"]).await;
    let statements = "ALTER SYSTEM SET shared_preload_libraries = absent; ALTER SYSTEM SET work_mem = '7MB';
        ALTER SYSTEM SET max_connections = 1; ALTER SYSTEM SET max_locks_per_transaction = 99;
        ALTER SYSTEM SET session_preload_libraries = absent; CREATE TABLE items ()";
    cluster.run_sql("shop", statements).await;
    cluster.run_json(&["restore", "shop", "--at", &Timestamp::now().to_string(), "--name", "restored"]).await;
    cluster.run_json(&["swap", "shop"]).await;
    for branch in ["shop/restored", "shop"] {
        let query = "SHOW work_mem; SHOW max_connections; SHOW max_locks_per_transaction";
        assert_eq!(cluster.run_sql(branch, query).await, "7MB\n50\n99");
    }
}
