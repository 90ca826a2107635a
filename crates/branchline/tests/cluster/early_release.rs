//! A contended commit releases its locks before the quorum has it, and no output shows it until then.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use branchline_runtime::create_postgres_temp_directory;
use futures::future::join_all;

use crate::admission::build_wait_loop;
use crate::commit_exposure::{Session, build_wait_for_event, observe_without_quorum, open_session};
use crate::harness::{TestCluster, connect_to_uri, wait_until};

const SCHEMA: &str = "
    CREATE TABLE counter AS SELECT 0 AS value;
    CREATE TABLE unrelated AS SELECT 0 AS value;
    CREATE TABLE orders (id int PRIMARY KEY);
    CREATE TABLE order_lines (order_id int REFERENCES orders);
    CREATE TABLE deferred (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE partitioned (id int PRIMARY KEY) PARTITION BY LIST (id);
    CREATE TABLE first_partition PARTITION OF partitioned DEFAULT;
    CREATE VIEW counter_view AS TABLE counter;
    CREATE TABLE jobs AS SELECT 1 AS id;
    CREATE SEQUENCE copied_value;
    CREATE FUNCTION read_counter() RETURNS int STABLE PARALLEL SAFE LANGUAGE plpgsql
        AS 'BEGIN RETURN (SELECT value FROM counter); END';
    SELECT lo_create(1);
    CREATE EXTENSION pageinspect";
const INCREMENT: &str = "UPDATE counter SET value = value + 1";
const COMMIT_WAIT_EVENTS: &str = "'SyncRep', 'WalSync', 'WALWrite'";

async fn start_with_schema(cluster_arguments: &[&str], database_arguments: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with_arguments(cluster_arguments).await;
    cluster.create_database("shop", &[&["--set=autovacuum=off"], database_arguments].concat()).await;
    let session = open_session(&cluster).await;
    session.client.batch_execute(SCHEMA).await.unwrap();
    close_session(session).await;
    cluster
}

async fn close_session(Session { client, pid }: Session) {
    drop(client);
    wait_until("the backend has exited", async || !std::fs::exists(format!("/proc/{pid}")).unwrap()).await;
}

/// Builds a query of the `pid` of each process that satisfies `condition`.
fn select_processes(condition: &str) -> String {
    format!(
        "SELECT pid FROM pg_stat_get_backend_idset() id, pg_stat_get_backend_pid(id) pid,
            pg_stat_get_backend_wait_event(id) wait_event WHERE {condition}"
    )
}

/// Three transactions on the counter's row: the first rolls back, and the last waits for the commit of the second.
struct LockQueue {
    sessions: [Session; 3],
    scripts: [String; 3],
}

impl LockQueue {
    /// `writer` runs `writer_sql` after its update. The last session passes the row's value on through locks and a sequence.
    async fn prepare(cluster: &TestCluster, writer: Session, writer_sql: &str) -> Self {
        let blocker = open_session(cluster).await;
        let follower = open_session(cluster).await;
        blocker.client.batch_execute(&format!("BEGIN; {INCREMENT}")).await.unwrap();
        let use_value =
            "SELECT pg_advisory_xact_lock(value), setval('copied_value', value) FROM counter, jobs FOR UPDATE";
        let scripts = [
            format!("{}; ROLLBACK", build_wait_for_event(&writer, "'transactionid'")),
            format!("{INCREMENT}; {writer_sql}"),
            format!("{}; {INCREMENT}; {use_value}", build_wait_for_event(&writer, COMMIT_WAIT_EVENTS)),
        ];
        Self { sessions: [blocker, writer, follower], scripts }
    }

    fn list_statements(&self) -> Vec<(&Session, &str)> {
        self.sessions.iter().zip(self.scripts.iter().map(String::as_str)).collect()
    }
}

/// Tells whether a commit that includes `writer_sql` lets the next update run without a quorum.
async fn is_released_early(cluster: &TestCluster, writer_sql: &str, is_expected: bool) -> bool {
    let queue = LockQueue::prepare(cluster, open_session(cluster).await, writer_sql).await;
    let build_event_check = |events: &str| {
        let condition = format!("pid = {} AND wait_event IN ({events})", queue.sessions[2].pid);
        format!("EXISTS ({})", select_processes(&condition))
    };
    let final_events = if is_expected { "'SyncRep'" } else { "'SyncRep', 'transactionid'" };
    let observer_sql = format!("{}; SELECT pg_sleep(0.2)", build_wait_loop(&build_event_check(final_events)));
    let (value, results) =
        observe_without_quorum(cluster, &queue.list_statements(), &observer_sql, &build_event_check("'SyncRep'")).await;
    assert_eq!(results, [true; 3], "{writer_sql}");
    join_all(queue.sessions.map(close_session)).await;
    value == "t"
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum DelayedOutput {
    Reply,
    ErrorReply,
    /// The statement itself does not finish.
    SideEffect,
}

#[tokio::test]
async fn every_kind_of_output_waits_for_an_early_commit() {
    use DelayedOutput::*;

    let cluster = start_with_schema(&[], &[]).await;
    let directory = create_postgres_temp_directory().unwrap();
    let output_directory = directory.path().display();
    let writer = open_session(&cluster).await;
    writer.client.batch_execute("BEGIN; INSERT INTO deferred VALUES (1)").await.unwrap();
    let xid: String = writer.client.query_one("SELECT pg_current_xact_id()::text", &[]).await.unwrap().get(0);
    let writer_sql = "INSERT INTO orders VALUES (1); INSERT INTO first_partition VALUES (1); COMMIT";
    let mut queue = LockQueue::prepare(&cluster, writer, writer_sql).await;
    // The first statement runs before the commit, and the second while it is visible.
    let cases = [
        ("", "SELECT 1 / value FROM counter", Reply),
        ("", "SELECT (SELECT 1 / value FROM counter_view)", Reply),
        ("", "BEGIN; TABLE counter; COMMIT; TABLE unrelated", Reply),
        ("", "BEGIN; DELETE FROM first_partition WHERE id = 2", Reply),
        ("", "DO $$ BEGIN ASSERT read_counter() > 0; END $$", Reply),
        ("", &format!("SELECT 1 / (pg_xact_status('{xid}') = 'committed')::int"), Reply),
        ("", "SELECT pg_current_snapshot()", Reply),
        ("", "TABLE pg_stat_activity", Reply),
        ("", "TABLE pg_locks", Reply),
        ("", "SELECT pg_try_advisory_lock(2)", Reply),
        ("", "TABLE copied_value", Reply),
        ("", "BEGIN; SELECT nextval('copied_value')", Reply),
        ("", "SELECT xmax FROM jobs", Reply),
        ("", "SELECT FROM jobs FOR UPDATE SKIP LOCKED", Reply),
        ("", "SELECT FROM jobs FOR UPDATE NOWAIT", ErrorReply),
        ("", "SET lock_timeout = 1; DELETE FROM jobs", ErrorReply),
        ("PREPARE read AS TABLE counter; EXECUTE read", "EXECUTE read", Reply),
        ("BEGIN; DECLARE rows CURSOR FOR SELECT FROM orders FOR UPDATE", "FETCH rows", Reply),
        ("", "SET debug_parallel_query = on; SELECT 1 / read_counter()", Reply),
        // The driver refuses the data of COPY in a simple query.
        ("", "COPY counter TO STDOUT", ErrorReply),
        ("", "SELECT ('#' || value)::int FROM counter", ErrorReply),
        ("", "INSERT INTO orders VALUES (1)", ErrorReply),
        ("", "INSERT INTO partitioned VALUES (1)", ErrorReply),
        ("BEGIN; INSERT INTO deferred VALUES (1)", "COMMIT", ErrorReply),
        ("", "BEGIN; INSERT INTO order_lines VALUES (1)", Reply),
        ("", &format!("COPY counter TO '{output_directory}/copy'"), SideEffect),
        ("", "COPY counter TO PROGRAM 'cat > /dev/null'", SideEffect),
        ("", &format!("SELECT lo_export(1, '{output_directory}/' || value) FROM counter"), SideEffect),
        ("", "SELECT pg_cancel_backend(value) FROM counter", SideEffect),
        ("", "SELECT get_raw_page('counter', 0)", Reply),
        ("", "LOAD 'dblink'", SideEffect),
        ("RESET log_min_messages", "DO $$ BEGIN RAISE LOG '%', read_counter(); END $$", SideEffect),
        ("", "TABLE unrelated", Reply),
        ("BEGIN; DECLARE rows CURSOR FOR TABLE counter", "FETCH rows", Reply),
        ("BEGIN; INSERT INTO orders VALUES (2)", "TABLE unrelated", Reply),
    ];
    let is_follower_committing = format!("pid = {} AND wait_event = 'SyncRep'", queue.sessions[2].pid);
    let wait_for_follower = build_wait_loop(&format!("EXISTS ({})", select_processes(&is_follower_committing)));
    // A statement with a side effect is followed by a wait for this lock, which shows that it has finished.
    queue.sessions[2].client.batch_execute("SELECT pg_advisory_lock(0)").await.unwrap();
    queue.scripts[2] += "; COMMIT; SELECT pg_advisory_unlock(0)";
    let mut observers = Vec::new();
    for (preparation, sql, outcome) in cases {
        let session = open_session(&cluster).await;
        session.client.batch_execute(&format!("SET log_min_messages = panic; {preparation}")).await.unwrap();
        let final_sql = if outcome == SideEffect { "SELECT pg_advisory_lock_shared(0)" } else { "" };
        observers.push((session, format!("{wait_for_follower}; {sql}; {final_sql}"), outcome));
    }
    let mut statements = queue.list_statements();
    statements.extend(observers.iter().map(|(session, sql, _)| (session, sql.as_str())));
    let pids: Vec<_> = observers.iter().map(|(session, ..)| session.pid).collect();
    let has_replied = format!("pid = ANY(ARRAY{pids:?}) AND wait_event IN ('ClientRead', 'advisory')");
    let settled_processes = select_processes(&format!("wait_event = 'SyncRep' OR {has_replied}"));
    let wait_for_all = build_wait_loop(&format!("(SELECT count(*) FROM ({settled_processes})) >= {}", pids.len() + 2));
    let report = format!("ARRAY({} ORDER BY array_position(ARRAY{pids:?}, pid))", select_processes(&has_replied));
    let (value, results) = observe_without_quorum(&cluster, &statements, &wait_for_all, &report).await;
    assert_eq!(value, "{}", "the cases have the PIDs {pids:?}");
    for ((_, sql, outcome), has_succeeded) in observers.iter().zip(&results[3..]) {
        assert_eq!(*has_succeeded, *outcome != ErrorReply, "{sql}");
    }
    assert_eq!(cluster.run_sql("shop", "TABLE counter").await, "2");
}

#[tokio::test]
async fn only_row_changes_are_released_early_and_only_while_every_library_is_known() {
    let cluster = start_with_schema(&[], &[]).await;
    for (writer_sql, expected) in [
        ("", true),
        ("COMMENT ON TABLE counter IS 'changed'", false),
        ("SELECT lo_create(0)", false),
        ("NOTIFY changes", false),
        ("SET track_counts = off; SELECT lo_create(0)", false),
        ("LOAD 'dblink'", false),
        ("COPY unrelated TO '/dev/null'", false),
        ("LOAD 'pg_trgm'", true),
    ] {
        assert_eq!(is_released_early(&cluster, writer_sql, expected).await, expected, "{writer_sql}");
    }

    let exporter = open_session(&cluster).await;
    let export = "COPY (SELECT pg_advisory_lock(0)) TO '/dev/null'";
    let lock_holder = open_session(&cluster).await.client;
    lock_holder.batch_execute("SELECT pg_advisory_lock(0)").await.unwrap();
    let terminate_export = async {
        lock_holder.batch_execute(&build_wait_for_event(&exporter, "'advisory'")).await.unwrap();
        assert!(!is_released_early(&cluster, "", false).await);
        lock_holder.execute("SELECT pg_terminate_backend($1)", &[&exporter.pid]).await.unwrap();
    };
    tokio::join!(exporter.client.batch_execute(export), terminate_export).0.unwrap_err();
    close_session(exporter).await;
    assert!(is_released_early(&cluster, "", true).await);
}

#[tokio::test]
async fn pipelined_commit_does_not_wait_behind_the_reply_to_its_update() {
    let cluster = start_with_schema(&[], &[]).await;
    let mut queue = LockQueue::prepare(&cluster, open_session(&cluster).await, "").await;
    let session = open_session(&cluster).await;
    // The lock holds the requests back without the wait event that `observe_without_quorum` counts.
    queue.sessions[2].client.batch_execute("SELECT pg_advisory_lock(0)").await.unwrap();
    queue.scripts[2] += "; SELECT pg_advisory_unlock(0)";
    let requests = ["BEGIN", "SELECT pg_advisory_lock(0)", "UPDATE unrelated SET value = 1", "COMMIT"];
    let has_reached_commit = format!("(SELECT query = 'COMMIT' FROM pg_stat_activity WHERE pid = {})", session.pid);
    let observation = async {
        let monitor = open_session(&cluster).await.client;
        monitor.batch_execute(&build_wait_for_event(&session, "'advisory'")).await.unwrap();
        let observer_sql = build_wait_for_event(&session, "'SyncRep'");
        observe_without_quorum(&cluster, &queue.list_statements(), &observer_sql, &has_reached_commit).await
    };
    let (replies, outcome) = tokio::join!(join_all(requests.map(|sql| session.client.batch_execute(sql))), observation);
    assert!(replies.iter().all(Result::is_ok), "{replies:?}");
    assert_eq!(outcome, ("t".to_owned(), vec![true; 3]));
}

#[tokio::test]
async fn setting_or_unknown_preloaded_library_disables_early_release() {
    for setting in ["--set=branchline.early_lock_release=off", "--set=shared_preload_libraries=dblink"] {
        let cluster = start_with_schema(&[], &[setting]).await;
        assert!(!is_released_early(&cluster, "", false).await, "{setting}");
    }
}

#[tokio::test]
async fn swaps_keep_every_update_of_a_hot_row() {
    const WRITER_COUNT: usize = 16;
    let cluster = start_with_schema(&["--link-delay=4ms"], &[]).await;
    let uri = cluster.get_endpoint_uri("shop", "writes").await;
    let have_swaps_ended = AtomicBool::new(false);
    let increment_repeatedly = async |_| {
        let client = connect_to_uri(&uri).await.unwrap();
        let statement = client.prepare(&format!("{INCREMENT} RETURNING value")).await.unwrap();
        let mut values = Vec::new();
        while !have_swaps_ended.load(Relaxed) {
            values.push(client.query_one(&statement, &[]).await.unwrap().get::<_, i32>(0));
        }
        values
    };
    let swap_twice = async {
        wait_until("the row is contended", async || {
            cluster.run_sql("shop", "SELECT value > 200 FROM counter").await == "t"
        })
        .await;
        for _ in 0..2 {
            cluster.run_json(&["swap", "shop"]).await;
        }
        have_swaps_ended.store(true, Relaxed);
    };
    let mut values = tokio::join!(join_all((0..WRITER_COUNT).map(increment_repeatedly)), swap_twice).0.concat();
    values.sort_unstable();
    let final_value = cluster.run_sql("shop", "TABLE counter").await.parse().unwrap();
    assert_eq!(values, Vec::from_iter(1..=final_value));
    assert!(is_released_early(&cluster, "", true).await);
}
