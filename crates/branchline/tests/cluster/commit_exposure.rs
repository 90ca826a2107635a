//! Nothing shows a commit before a quorum of log servers has it, with one flush in flight or with many.
//!
//! Each session sends everything first, and waits in the server until a file appears. Without a quorum the lease would lapse,
//! and the server would take no more snapshots. So the tests extend it in shared memory, however long an observation takes.

use std::path::Path;
use std::time::Duration;

use branchline_local_cluster::Role;
use branchline_runtime::create_postgres_temp_directory;
use futures::future::{join_all, join3};
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::admission::build_wait_loop;
use crate::fencing::open_shared_server;
use crate::harness::{Signal, TIMEOUT, TestCluster, connect_to_uri, wait_until};
use crate::server_library::compile_server_library;

const FLUSH_WAIT_EVENTS: &str = "'WalSync', 'WALWrite'";
const PIPELINED_WAIT_EVENTS: &str = "'SyncRep'";
const VISIBLE_STATE: &str = "concat_ws(' ', (SELECT count(*) FROM orders), (SELECT count(*) FROM drafts), (SELECT count(*) FROM pg_prepared_xacts))";
const DESCRIBE_PROCESSES: &str =
    "string_agg(concat_ws(' ', pid, backend_type, state, wait_event, right(query, 60)), '; ') FROM pg_stat_activity";

pub struct Session {
    pub client: Client,
    pub pid: i32,
}

pub async fn open_session(cluster: &TestCluster) -> Session {
    let client = connect_to_uri(&cluster.get_compute("shop").await.unwrap().direct_uri).await.unwrap();
    Session { pid: client.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0), client }
}

async fn start_with_tables(setting: &str) -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_database("shop", &["--set", setting]).await;
    cluster.run_sql("shop", "CREATE TABLE orders (id int); CREATE UNLOGGED TABLE drafts (id int)").await;
    cluster
}

pub fn build_wait_for_event(session: &Session, wait_events: &str) -> String {
    let pid = session.pid;
    build_wait_loop(&format!(
        "EXISTS (SELECT FROM pg_stat_activity WHERE pid = {pid} AND wait_event IN ({wait_events}))"
    ))
}

async fn query_last_value(client: &Client, sql: &str) -> String {
    match &client.simple_query(sql).await.unwrap()[..] {
        [.., SimpleQueryMessage::Row(row), _] => row.get(0).unwrap().to_owned(),
        messages => panic!("{sql} returned {messages:?}"),
    }
}

/// Pauses two log servers and runs `statements`. Another session runs `observer_sql` and evaluates `expression`, and
/// then the servers resume. Returns that value, and whether each statement succeeded.
pub async fn observe_without_quorum(
    cluster: &TestCluster,
    statements: &[(&Session, &str)],
    observer_sql: &str,
    expression: &str,
) -> (String, Vec<bool>) {
    let observer = open_session(cluster).await;
    let monitor = open_session(cluster).await.client;
    let reporter = open_session(cluster).await.client;
    let server = open_shared_server(&monitor, cluster.get_compute("shop").await.unwrap().pid).await;
    let signal_two_log_servers = |signal| {
        for name in &cluster.list_node_names(Role::LogServer)[1..] {
            cluster.signal_node(name, signal);
        }
    };
    let gate_directory = create_postgres_temp_directory().unwrap();
    let [gate_path, report_path] = ["open", "report"].map(|name| gate_directory.path().join(name));
    let [wait_for_gate, wait_for_report] = [&gate_path, &report_path]
        .map(|path| build_wait_loop(&format!("pg_stat_file('{}', true) IS DISTINCT FROM NULL", path.display())));
    // After a timeout, this tells what each process awaits.
    let report_sql = format!("{wait_for_report}; SELECT {DESCRIBE_PROCESSES}");
    let report = tokio::spawn(async move { query_last_value(&reporter, &report_sql).await });
    let run_statement = async |(session, sql): &(&Session, &str)| {
        if sql.starts_with("COMMIT PREPARED") {
            // It needs a request of its own. The client sends both in one write, and the server reads them together.
            let client = &session.client;
            tokio::try_join!(biased; client.batch_execute(&wait_for_gate), client.batch_execute(sql)).is_ok()
        } else {
            session.client.batch_execute(&format!("{wait_for_gate}; {sql}")).await.is_ok()
        }
    };
    let observation = async {
        let sql = format!("SET update_process_title = on; {wait_for_gate}; {observer_sql}; SELECT {expression}");
        query_last_value(&observer.client, &sql).await
    };
    let pause_quorum = async {
        let session_count = statements.len() + 2;
        let all_wait =
            format!("(SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep') = {session_count}");
        monitor.batch_execute(&build_wait_loop(&all_wait)).await.unwrap();
        signal_two_log_servers(Signal::STOP);
        std::fs::write(&gate_path, "").unwrap();
        // After an early commit the observer's reply waits for the quorum, but its process title does not.
        let read_title = || std::fs::read_to_string(format!("/proc/{}/cmdline", observer.pid)).unwrap();
        let has_result = async || {
            // The agent overwrites the value at each reply of a log server.
            server.set_lease_expiry(u64::MAX);
            read_title().contains(" idle")
        };
        wait_until("the observer has its result", has_result).await;
        signal_two_log_servers(Signal::CONT);
    };
    let sessions = join3(join_all(statements.iter().map(run_statement)), observation, pause_quorum);
    let outcome = timeout(TIMEOUT, sessions).await;
    std::fs::write(&report_path, "").unwrap();
    let Ok((results, value, ())) = outcome else {
        sleep(Duration::from_secs(5)).await;
        signal_two_log_servers(Signal::CONT);
        panic!("{observer_sql} timed out: {:?}", timeout(TIMEOUT, report).await);
    };
    report.await.unwrap();
    (value, results)
}

/// Each commit must block in one of `wait_events`, and stay invisible after a cancel or a termination.
async fn check_commits_without_quorum(cluster: &TestCluster, wait_events: &str) {
    let commits = [
        ("cancel", "SET synchronous_commit = on; INSERT INTO orders VALUES (1)"),
        ("terminate", "INSERT INTO orders VALUES (2)"),
        ("cancel", "SET synchronous_commit = off; INSERT INTO orders VALUES (3)"),
        ("cancel", "SET synchronous_commit = local; INSERT INTO orders VALUES (4)"),
        ("cancel", "BEGIN; INSERT INTO orders VALUES (5); SET LOCAL synchronous_commit = off; COMMIT"),
        ("cancel", "INSERT INTO drafts VALUES (1)"),
        ("cancel", "BEGIN; INSERT INTO orders VALUES (6); SET LOCAL synchronous_commit = off; PREPARE TRANSACTION 'a'"),
        ("cancel", "COMMIT PREPARED 'a'"),
    ];
    let reader = open_session(cluster).await.client;
    let read_state =
        async || reader.query_one(&format!("SELECT {VISIBLE_STATE}"), &[]).await.unwrap().get::<_, String>(0);
    for (interruption, commit) in commits {
        let (writer, expected_state) = (open_session(cluster).await, read_state().await);
        let wait_events = match commit {
            _ if commit.contains("PREPARE") => FLUSH_WAIT_EVENTS,
            // The transaction has no WAL of its own unless it prunes a catalog page.
            _ if commit.contains("drafts") => &format!("{FLUSH_WAIT_EVENTS}, {wait_events}"),
            _ => wait_events,
        };
        let wait_for_flush = build_wait_for_event(&writer, wait_events);
        let observer_sql = format!("{wait_for_flush}; SELECT pg_{interruption}_backend({}), pg_sleep(0.1)", writer.pid);
        let (state, results) =
            observe_without_quorum(cluster, &[(&writer, commit)], &observer_sql, VISIBLE_STATE).await;
        assert_eq!(state, expected_state, "{commit}");
        assert!(results[0] || interruption == "terminate", "{commit}");
        wait_until("the commit is visible", async || read_state().await != expected_state).await;
    }
}

#[tokio::test]
async fn no_setting_or_interruption_exposes_a_commit_with_one_flush_in_flight() {
    let cluster = start_with_tables("branchline.pipelined_commit=off").await;
    check_commits_without_quorum(&cluster, FLUSH_WAIT_EVENTS).await;
}

#[tokio::test]
async fn no_setting_or_interruption_exposes_a_pipelined_commit() {
    let cluster = start_with_tables("wal_level=logical").await;
    check_commits_without_quorum(&cluster, PIPELINED_WAIT_EVENTS).await;

    // While a process that has decoded WAL lives, the flush position is never ahead of the quorum.
    let decoder = cluster.connect_to_branch("shop").await;
    decoder.batch_execute("SELECT pg_create_logical_replication_slot('changes', 'test_decoding', true)").await.unwrap();
    check_commits_without_quorum(&cluster, FLUSH_WAIT_EVENTS).await;
}

#[tokio::test]
async fn decoding_that_starts_during_a_pipelined_commit_waits_for_the_quorum() {
    let cluster = start_with_tables("wal_level=logical").await;
    let Session { client, pid } = open_session(&cluster).await;
    client.batch_execute("SELECT pg_create_logical_replication_slot('changes', 'test_decoding')").await.unwrap();
    drop(client);
    wait_until("the slot's creator has exited", async || !Path::new(&format!("/proc/{pid}")).exists()).await;

    let (writer, decoder) = (open_session(&cluster).await, open_session(&cluster).await);
    let decoder_sql = format!(
        "{}; DO $$ BEGIN ASSERT EXISTS (SELECT FROM pg_logical_slot_peek_changes('changes', NULL, NULL)
            WHERE data LIKE '%orders: INSERT%'); END $$",
        build_wait_for_event(&writer, PIPELINED_WAIT_EVENTS)
    );
    let decoder_state = format!("(SELECT state FROM pg_stat_activity WHERE pid = {})", decoder.pid);
    let has_started = format!("(SELECT active FROM pg_replication_slots) OR {decoder_state} = 'idle'");
    let observer_sql = format!("{}; SELECT pg_sleep(0.3), pg_stat_clear_snapshot()", build_wait_loop(&has_started));
    let statements = [(&writer, "INSERT INTO orders VALUES (1)"), (&decoder, &decoder_sql)];
    let outcome = observe_without_quorum(&cluster, &statements, &observer_sql, &decoder_state).await;
    assert_eq!(outcome, ("active".to_owned(), vec![true, true]));
}

#[tokio::test]
async fn commit_timestamps_and_flush_position_wait_for_the_quorum() {
    let cluster = start_with_tables("track_commit_timestamp=on").await;
    let (writer, reader) = (open_session(&cluster).await, open_session(&cluster).await);
    writer.client.batch_execute("BEGIN; INSERT INTO orders VALUES (1)").await.unwrap();
    let query = "SELECT pg_current_xact_id()::text, pg_current_wal_insert_lsn()::text";
    let row = writer.client.query_one(query, &[]).await.unwrap();
    let (xid, lsn_before_commit): (String, String) = (row.get(0), row.get(1));
    let exposure = format!(
        "concat_ws(' ', pg_xact_commit_timestamp('{xid}') IS NOT NULL,
            (pg_xact_commit_timestamp_origin('{xid}')).timestamp IS NOT NULL, pg_xact_status('{xid}'),
            pg_current_wal_flush_lsn() > '{lsn_before_commit}', (SELECT state FROM pg_stat_activity WHERE pid = {}))",
        reader.pid
    );
    let wait_for_writer = build_wait_for_event(&writer, PIPELINED_WAIT_EVENTS);
    let reader_sql = format!("{wait_for_writer}; DO $$ BEGIN ASSERT (pg_last_committed_xact()).xid = '{xid}'; END $$");
    let observer_sql = build_wait_for_event(&reader, "'transactionid', 'ClientRead'");
    let statements = [(&writer, "COMMIT"), (&reader, &reader_sql)];
    let outcome = observe_without_quorum(&cluster, &statements, &observer_sql, &exposure).await;
    assert_eq!(outcome, ("f f in progress f active".to_owned(), vec![true, true]));
    assert_eq!(cluster.run_sql("shop", &format!("SELECT {exposure}")).await, "t t committed t idle");
}

#[tokio::test]
async fn flushed_message_waits_for_the_quorum_and_a_query_that_pruned_does_not() {
    let cluster = start_with_tables("autovacuum=off").await;
    cluster.run_sql("shop", "INSERT INTO orders SELECT generate_series(1, 226); DELETE FROM orders").await;
    let (reader, emitter) = (open_session(&cluster).await, open_session(&cluster).await);
    // In a new segment, the header of the reader's record does not span two WAL pages.
    cluster.run_sql("shop", "SELECT pg_switch_wal()").await;
    let build_lock_check = |key| format!("EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = {key})");
    let reader_sql = format!(
        "DO $$ DECLARE start_lsn pg_lsn := pg_current_wal_insert_lsn();
            BEGIN PERFORM FROM orders; ASSERT pg_current_wal_insert_lsn() > start_lsn; END $$;
        SELECT pg_advisory_lock(1); {}; COMMIT; SELECT pg_advisory_lock(2)",
        build_wait_loop("pg_current_wal_lsn() = pg_current_wal_insert_lsn()")
    );
    let emitter_sql = format!(
        "{}; SELECT pg_logical_emit_message(false, 'test', '', flush => true); SELECT pg_advisory_lock(3)",
        build_wait_loop(&build_lock_check(1))
    );
    let observer_sql = format!("{}; SELECT pg_sleep(0.3)", build_wait_loop(&build_lock_check(2)));
    let statements = [(&reader, reader_sql.as_str()), (&emitter, &emitter_sql)];
    let outcome = observe_without_quorum(&cluster, &statements, &observer_sql, &build_lock_check(3)).await;
    assert_eq!(outcome, ("f".to_owned(), vec![true, true]));
}

#[tokio::test]
async fn flush_without_an_xid_waits_for_the_quorum_although_a_query_prunes_afterwards() {
    let cluster = start_with_tables("autovacuum=off").await;
    let directory = create_postgres_temp_directory().unwrap();
    let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/extensions/flushing_library.c");
    let library = compile_server_library(&source_path, directory.path());
    let definition = format!("CREATE FUNCTION flush_message(text) RETURNS void LANGUAGE c AS '{}'", library.display());
    cluster.run_sql("shop", &definition).await;
    let mut unsafe_flushes = Vec::new();
    for (flush, transaction_end) in [
        ("SELECT flush_message('XLogFlush')", "COMMIT"),
        ("SELECT flush_message('XLogFlush')", "ROLLBACK"),
        ("SELECT flush_message('LogLogicalMessage')", "COMMIT"),
        ("SELECT flush_message('RequestXLogSwitch')", "COMMIT"),
        ("SELECT flush_message('pg_switch_wal')", "COMMIT"),
        ("SELECT flush_message('RequestCheckpoint')", "COMMIT"),
        ("SELECT flush_message('GetFlushRecPtr')", "COMMIT"),
        ("SELECT flush_message('none'), pg_switch_wal()", "COMMIT"),
        ("SELECT flush_message('none'); CHECKPOINT", "COMMIT"),
    ] {
        let dead_rows = "TRUNCATE orders; INSERT INTO orders SELECT generate_series(1, 226); DELETE FROM orders";
        let start_lsn = cluster.run_sql("shop", &format!("{dead_rows}; SELECT pg_current_wal_insert_lsn()")).await;
        let session = open_session(&cluster).await;
        let pid = session.pid;
        let sql = format!("BEGIN; {flush}; SELECT FROM orders; {transaction_end}; SELECT pg_advisory_lock({pid})");
        let wait_for_write = build_wait_loop(&format!("pg_current_wal_lsn() > '{start_lsn}'"));
        let observer_sql = format!("{wait_for_write}; SELECT pg_sleep(0.3)");
        let has_ended = format!("EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objid = {pid})");
        let (value, results) = observe_without_quorum(&cluster, &[(&session, &sql)], &observer_sql, &has_ended).await;
        assert_eq!(results, [true], "{sql}");
        unsafe_flushes.extend((value != "f").then_some((flush, transaction_end)));
    }
    assert_eq!(unsafe_flushes, []);
}

#[tokio::test]
async fn commit_that_waits_for_the_quorum_is_not_diagnosed_as_a_hang() {
    let cluster = start_with_tables("autovacuum=off").await;
    let writer = open_session(&cluster).await;
    let observer_sql = format!("{}; SELECT pg_sleep(5)", build_wait_for_event(&writer, PIPELINED_WAIT_EVENTS));
    let statements = [(&writer, "INSERT INTO orders VALUES (1)")];
    let outcome = observe_without_quorum(&cluster, &statements, &observer_sql, VISIBLE_STATE).await;
    assert_eq!(outcome, ("0 0 0".to_owned(), vec![true]));
}

#[tokio::test]
async fn query_succeeds_after_a_query_that_pruned_and_a_rollback() {
    let cluster = start_with_tables("autovacuum=off").await;
    cluster.run_sql("shop", "INSERT INTO orders SELECT generate_series(1, 226); DELETE FROM orders").await;
    let session = open_session(&cluster).await;
    let sql = format!(
        "DO $$ DECLARE start_lsn pg_lsn := pg_current_wal_insert_lsn();
            BEGIN PERFORM FROM orders; ASSERT pg_current_wal_insert_lsn() > start_lsn; END $$; COMMIT;
        {}; SELECT pg_sleep(0.1); INSERT INTO orders VALUES (1); ROLLBACK; SELECT pg_advisory_lock(1)",
        build_wait_loop("pg_current_wal_lsn() = pg_current_wal_insert_lsn()")
    );
    let has_lock = "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory')";
    let observer_sql = format!("{}; SELECT pg_sleep(0.3)", build_wait_loop(has_lock));
    let (_, results) = observe_without_quorum(&cluster, &[(&session, &sql)], &observer_sql, has_lock).await;
    assert_eq!(results, [true]);
}
