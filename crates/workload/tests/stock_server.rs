//! Runs the workload on stock PostgreSQL, and shows that its checks catch each kind of violation.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use branchline_runtime::{StockServer, StopMode};
use branchline_types::{ErrorKind, Timestamp};
use branchline_workload::*;
use clap::{FromArgMatches, Subcommand};

async fn start_loaded_server() -> StockServer {
    let server = StockServer::start_new(&[("fsync", "off")]).unwrap();
    load_orders(&server.get_uri(), 20 << 20, |_| {}).await.unwrap();
    server
}

fn parse_command(arguments: &[&str]) -> Result<BenchCommand, clap::Error> {
    let command = BenchCommand::augment_subcommands(clap::Command::new("bench").no_binary_name(true));
    BenchCommand::from_arg_matches(&command.try_get_matches_from(arguments)?)
}

async fn start_traffic(server: &StockServer, mode: ClientMode) -> Traffic {
    let write_rate = 1000;
    let read_rate = 1000;
    let check_freshness = true;
    let writer_count = 4;
    let long_writer_count = 1;
    let reader_count = 2;
    let config = TrafficConfig {
        write_rate,
        writer_count,
        mode,
        long_writer_count,
        read_rate,
        reader_count,
        check_freshness,
        read_bytes: None,
    };
    Traffic::start(&server.get_uri(), &server.get_uri(), &config).await.unwrap()
}

async fn wait_for_counters(traffic: &Traffic, is_reached: impl Fn(Counters) -> bool) {
    let poll = async {
        while !is_reached(traffic.get_counters()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap();
}

async fn wait_for_progress(traffic: &Traffic) {
    let start = traffic.get_counters();
    wait_for_counters(traffic, |now| now.commit_count > start.commit_count + 200 && now.read_count > start.read_count)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn load_reaches_its_size_and_refuses_existing_tables() {
    let server = start_loaded_server().await;
    let size_sql = "select sum(pg_total_relation_size(relid)) / 2^20 from pg_stat_user_tables";
    let megabytes: f64 = server.run_sql(size_sql).unwrap().parse().unwrap();
    assert!((18.0..24.0).contains(&megabytes), "{megabytes}");
    assert_eq!(load_orders(&server.get_uri(), 0, |_| {}).await.unwrap_err().kind, ErrorKind::Refused);
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_reconnect_after_a_restart_and_record_their_transaction_ids() {
    let server = start_loaded_server().await;
    for mode in [ClientMode::Pipelined, ClientMode::Statement] {
        let traffic = start_traffic(&server, mode).await;
        wait_for_progress(&traffic).await;
        server.stop_server(StopMode::Immediate).unwrap();
        server.start_server(&[("fsync", "off")]).unwrap();
        wait_for_progress(&traffic).await;
        let history = traffic.stop().await;
        history.check_answers().unwrap();
        assert!(history.counters.disconnect_count > 0);
        let verification = verify_orders(&server.get_uri(), &history, None).await.unwrap();
        assert_eq!(verification.required_count, history.counters.commit_count);
        let write = history.writes[0];
        let xid = server.run_sql(&format!("select xmin from orders where id = {}", write.order_id)).unwrap();
        assert_eq!(write.xid, xid.parse().ok());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_violation_is_found() {
    let server = start_loaded_server().await;
    let traffic = start_traffic(&server, ClientMode::Pipelined).await;
    wait_for_progress(&traffic).await;
    let middle = Timestamp::now();
    wait_for_progress(&traffic).await;
    let history = traffic.stop().await;
    let find_violations = async |time| verify_orders(&server.get_uri(), &history, time).await.unwrap_err().message;
    assert!(find_violations(Some(middle)).await.contains("a later or aborted order is present"));
    let skew = history.stopped_at.get_duration_since(history.started_at) + Duration::from_secs(60);
    let verification = verify_orders(&server.get_uri(), &history.clone().allow_clock_skew(skew), Some(middle)).await;
    assert_eq!(verification.unwrap().required_count, 0);

    let id = history.writes[0].order_id;
    for (sql, expected) in [
        ("update stock set shipped_quantity = -1 where item_id = 7".to_owned(), "the stock of item 7 differs"),
        (format!("update shipments set label = '' where order_id = {id}"), "a wrong row in shipments"),
        (format!("delete from shipments where order_id = {id}"), "is partial"),
        (format!("delete from orders where id = {id}; delete from order_lines where order_id = {id}"), "is missing"),
    ] {
        server.run_sql(&sql).unwrap();
        let violations = find_violations(None).await;
        assert!(violations.contains(expected), "{violations}");
    }

    server.run_sql("update stock set price_cents = 0").unwrap();
    let traffic = start_traffic(&server, ClientMode::Pipelined).await;
    wait_for_counters(&traffic, |counters| counters.wrong_answer_count > 100).await;
    let history = traffic.stop().await;
    assert!(history.check_answers().is_err() && history.counters.read_count == 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_use_tls_and_verify_the_certificate() {
    let server = start_loaded_server().await;
    server.stop_server(StopMode::Fast).unwrap();
    let directory = server.get_data_directory();
    let [trusted, other] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    let files = [
        ("server.crt", trusted.cert.pem()),
        ("server.key", trusted.signing_key.serialize_pem()),
        ("other.crt", other.cert.pem()),
        ("pg_hba.conf", "local all all trust\nhostssl all all 127.0.0.1/32 scram-sha-256\n".to_owned()),
    ];
    for (name, contents) in files {
        fs::write(directory.join(name), contents).unwrap();
        fs::set_permissions(directory.join(name), Permissions::from_mode(0o600)).unwrap();
    }
    server.start_server(&[("fsync", "off"), ("ssl", "on")]).unwrap();
    let build_uri =
        |root| format!("{}?sslmode=verify-full&sslrootcert={}", server.get_uri(), directory.join(root).display());
    let config = TrafficConfig { write_rate: 1000, writer_count: 2, reader_count: 1, ..Default::default() };

    let uri = build_uri("server.crt");
    let traffic = Traffic::start(&uri, &uri, &config).await.unwrap();
    wait_for_progress(&traffic).await;
    let history = traffic.stop().await;
    history.check_answers().unwrap();
    verify_orders(&uri, &history, None).await.unwrap();
    let arguments = ["run", "--uri", &uri, "--writers=2", "--warmup=0s", "--duration=200ms", "--stock-standbys=2"];
    assert!(parse_command(&arguments).is_err(), "--stock-standbys requires --stock");
    let arguments = [&arguments[..], &["--stock", "--stock-set=shared_buffers=32MB", "--stock-set=fsync=off"]].concat();
    run_bench(parse_command(&arguments).unwrap(), true).await.unwrap();

    let error = Traffic::start(&uri, &build_uri("other.crt"), &config).await.err().unwrap();
    assert!(error.to_string().contains("invalid peer certificate"), "{error}");
    let error = verify_orders(&build_uri("missing.crt"), &history, None).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput);
}

#[tokio::test(flavor = "multi_thread")]
async fn report_reads_a_saved_run_and_refuses_a_window_outside_it() {
    let server = start_loaded_server().await;
    let history_file = server.get_directory().join("run.bin").display().to_string();
    let run_command = async |arguments: &[&str]| {
        run_bench(parse_command(&[arguments, &["--history-file", &history_file]].concat()).unwrap(), true).await
    };
    let uri = server.get_uri();
    run_command(&["run", "--uri", &uri, "--writers", "2", "--warmup", "0s", "--duration", "200ms"]).await.unwrap();
    run_command(&["report"]).await.unwrap();
    let error = run_command(&["report", "--from", &Timestamp::now().to_string()]).await.unwrap_err();
    assert!(error.message.contains("select no part of the run"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn stock_peer_has_two_quorum_standbys_and_reports_a_failed_command() {
    let psql = branchline_runtime::install_postgres().unwrap().get_program_path("psql").display().to_string();
    let query = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'";
    let script = r#"test "$("$0" -XAtc "$1" "$BRANCHLINE_BENCH_BASELINE_URI")" = 2"#;
    let check_standbys = async |option| {
        let arguments =
            ["with-stock", option, "--stock-set=shared_buffers=32MB", "--", "sh", "-c", script, &psql, query];
        run_bench(parse_command(&arguments).unwrap(), false).await
    };
    check_standbys("--stock-standbys=2").await.unwrap();
    let error = check_standbys("--stock-standbys=0").await.unwrap_err();
    assert!(error.message.contains("sh failed with exit status: 1"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn correct_read_query_must_change_from_false_to_true_during_the_event() {
    let server = start_loaded_server().await;
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(directory.path(), Permissions::from_mode(0o755)).unwrap();
    let uri = server.get_uri();
    let marker = directory.path().join("marker").display().to_string();
    let query = format!("--correct-read-query=SELECT pg_read_file('{marker}', true) IS NOT NULL");
    let run_with_event = async |event: &str| {
        let traffic = ["--writers=0", "--readers=1", "--read-size=1MB", "--warmup=0s", "--duration=50ms"];
        let arguments = [&["run", "--uri", &uri, "--no-verify", &query, "--event", event][..], &traffic].concat();
        run_bench(parse_command(&arguments).unwrap(), true).await.map_err(|error| error.kind)
    };
    assert_eq!(run_with_event("true").await, Err(ErrorKind::Corruption));
    assert_eq!(run_with_event(&format!("touch {marker}")).await, Ok(()));
    assert_eq!(run_with_event("true").await, Err(ErrorKind::InvalidInput));
}
