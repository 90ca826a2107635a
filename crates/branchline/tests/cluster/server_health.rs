//! Servers that are full, hung or killed.

use branchline_local_cluster::{ProcessState, list_process_tree};
use branchline_types::Timestamp;
use tokio_postgres::error::SqlState;

use crate::harness::*;

#[tokio::test]
async fn restore_leaves_a_server_without_free_connections_running() {
    const MAX_CONNECTIONS: usize = 8;
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set", &format!("max_connections={MAX_CONNECTIONS}")]).await;
    let uri = cluster.get_uri("shop").await;
    let mut clients = Vec::new();
    for _ in 0..MAX_CONNECTIONS {
        clients.push(connect_to_uri(&uri).await.unwrap());
    }
    clients[0].batch_execute("CREATE TABLE items AS SELECT 1 AS id").await.unwrap();
    for client in &clients {
        client.batch_execute("BEGIN; INSERT INTO items VALUES (2)").await.unwrap();
    }
    let termination = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity \
        WHERE backend_type = 'client backend' AND client_addr IS NULL";
    clients[0].batch_execute(termination).await.unwrap();
    let pid = cluster.get_compute("shop").await.unwrap().pid;

    let error = connect_to_uri(&uri).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::TOO_MANY_CONNECTIONS), "{error:?}");
    cluster.run_json(&["branch", "create", "shop/copy", "--at", &Timestamp::now().to_string()]).await;
    let target = Timestamp::now().to_string();
    cluster.run_json(&["restore", "shop", "--at", &target, "--name", "restored", "--route", "reads"]).await;

    for client in &clients {
        client.batch_execute("COMMIT").await.unwrap();
    }
    assert_eq!(cluster.get_compute("shop").await.unwrap().pid, pid);
    for branch in ["shop/copy", "shop/restored"] {
        assert_eq!(cluster.run_sql(branch, "TABLE items").await, "1");
    }
}

#[tokio::test]
async fn restore_succeeds_while_a_transaction_locks_the_catalogs() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let client = cluster.connect_to_branch("shop").await;
    client.batch_execute("CREATE TABLE items AS SELECT 1").await.unwrap();
    client.batch_execute("BEGIN; DROP TABLE items; LOCK pg_class, pg_proc").await.unwrap();

    let target = Timestamp::now().to_string();
    cluster.run_json(&["restore", "shop", "--at", &target, "--name", "restored", "--route", "reads"]).await;
    let reader = connect_to_uri(&cluster.get_endpoint_uri("shop", "reads").await).await.unwrap();
    assert_eq!(reader.execute("TABLE items", &[]).await.unwrap(), 1);
    client.batch_execute("COMMIT").await.unwrap();
}

#[tokio::test]
async fn killed_postmaster_leaves_no_system_v_segment() {
    const CREATOR_PID_COLUMN: usize = 4;
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    let pid = cluster.get_compute("shop").await.unwrap().pid;
    let count_segments = || {
        let table = std::fs::read_to_string("/proc/sysvipc/shm").unwrap();
        table.lines().filter(|row| row.split_whitespace().nth(CREATOR_PID_COLUMN) == Some(&pid.to_string())).count()
    };
    let segment_count = count_segments();
    let processes = signal_process_tree(pid as i32, Signal::KILL);
    let have_exited = async || processes.iter().all(|process| process.get_state() == ProcessState::Stopped);
    wait_until("the server has exited", have_exited).await;
    wait_until("the segment is deleted", async || count_segments() < segment_count).await;
}

#[tokio::test]
async fn server_with_hung_backends_and_a_live_postmaster_is_restarted() {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &[]).await;
    cluster.run_sql("shop", "CREATE TABLE items AS SELECT 1").await;
    for stops_background_processes in [true, false] {
        let client = cluster.connect_to_branch("shop").await;
        client.batch_execute("BEGIN; LOCK items").await.unwrap();
        let backend_pid: i32 = client.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
        let postmaster_pid = cluster.get_compute("shop").await.unwrap().pid;
        for process in &list_process_tree(postmaster_pid as i32)[1..] {
            if stops_background_processes || process.pid == backend_pid {
                process.send_signal(Signal::STOP);
            }
        }
        let start_time = std::time::Instant::now();
        client.batch_execute("DELETE FROM items; COMMIT").await.unwrap_err();
        assert_eq!(cluster.run_sql("shop", "TABLE items").await, "1");
        println!("the server answered again after {:?}", start_time.elapsed());
    }
}
