//! Runs the same checks on a real etcd and on the in-memory store that simulations use.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use branchline_metadata::migrations::run_required_migrations;
use branchline_metadata::records::{
    ClosedPeriodRecord, ClusterRecord, ComputeRecord, HistoryPosition, HorizonRecord, PeriodRecord,
};
use branchline_metadata::store::etcd::EtcdStore;
use branchline_metadata::store::{Operation, Store};
use branchline_metadata::{Change, EtcdConfig, Metadata, Transaction, format_key};
use branchline_types::{BranchId, ComputeId, DatabaseId, ErrorKind, Lsn, Secret, Timestamp};
use futures::StreamExt;
use rand::prelude::*;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(60);

fn build_horizon(database: u64, branch: u64, lsn: u64) -> HorizonRecord {
    HorizonRecord { branch: BranchId::new(DatabaseId(database), branch), lsn: Lsn(lsn), time: Timestamp(0) }
}

async fn check_store_semantics(metadata: &Metadata) {
    let commit = async |transaction| metadata.commit_transaction(transaction).await.unwrap().is_some();
    let first = build_horizon(1, 1, 8);
    let create_first = Transaction::new().require_absent::<HorizonRecord>(&first.branch).put_record(&first);
    assert!(!commit(Transaction::new().require_present::<HorizonRecord>(&first.branch)).await);
    assert!(commit(create_first.clone()).await);
    assert!(!commit(create_first).await);
    assert!(commit(Transaction::new().require_present::<HorizonRecord>(&first.branch)).await);

    let cache = metadata.watch_table::<HorizonRecord>().await.unwrap();
    let mut changes = cache.subscribe_changes();
    let original = metadata.get_required::<HorizonRecord>(&first.branch).await.unwrap();
    assert!(commit(Transaction::new().require_unchanged(&original).put_record(&build_horizon(1, 1, 16))).await);
    assert!(!commit(Transaction::new().require_unchanged(&original).put_record(&build_horizon(1, 1, 24))).await);
    metadata.put_record(&build_horizon(2, 1, 32)).await.unwrap();
    assert_eq!(metadata.list_records::<HorizonRecord>(&DatabaseId(1)).await.unwrap().len(), 1);
    assert!(commit(Transaction::new().delete_records::<HorizonRecord>(&DatabaseId(1))).await);

    for expected in [("put", 8), ("put", 16), ("put", 32), ("delete", 16)] {
        let actual = match timeout(TIMEOUT, changes.recv()).await.unwrap().unwrap() {
            Change::Put(record) => ("put", record.lsn.0),
            Change::Delete(record) => ("delete", record.lsn.0),
        };
        assert_eq!(actual, expected);
    }
    assert_eq!(cache.list_records(&()).iter().map(|record| record.lsn).collect::<Vec<_>>(), [Lsn(32)]);
}

async fn start_etcd(directory: &Path, ports: &[u16], config: &EtcdConfig, token_type: &str) -> Child {
    let client_url = &config.endpoints[0];
    let peer_url = format!("http://127.0.0.1:{}", ports[1]);
    let child = Command::new(branchline_runtime::install_services().unwrap().etcd)
        .args(["--listen-client-urls", client_url, "--advertise-client-urls", client_url])
        .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
        .args(["--initial-cluster", &format!("default={peer_url}"), "--bcrypt-cost", "4", "--data-dir"])
        .arg(directory.join("etcd"))
        .args(["--auth-token", token_type])
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let wait_for_etcd = async {
        while EtcdStore::new(config.clone(), None).unwrap().enable_authentication().await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait_for_etcd).await.unwrap();
    child
}

#[tokio::test]
async fn memory_store_has_etcd_semantics() {
    check_store_semantics(&Metadata::create_in_memory()).await;
}

#[tokio::test]
async fn etcd_requires_credentials_and_clients_survive_its_restart() {
    let directory = tempfile::tempdir().unwrap();
    let ports = branchline_runtime::reserve_ports(directory.path(), 2).unwrap();
    let endpoints = vec![format!("http://127.0.0.1:{}", ports[0])];
    let config = EtcdConfig { endpoints, user: "root".into(), password: Secret::new("correct") };
    let mut etcd = start_etcd(directory.path(), &ports, &config, "simple").await;
    let metadata = Metadata::connect_to_etcd(config.clone(), None).unwrap();
    check_store_semantics(&metadata).await;

    let unauthenticated_client =
        Metadata::connect_to_etcd(EtcdConfig { password: Secret::new("wrong"), ..config.clone() }, None).unwrap();
    let error = unauthenticated_client.list_records::<HorizonRecord>(&()).await.unwrap_err();
    assert!(error.message.contains("authentication failed"), "{error}");

    let cache = metadata.watch_table::<HorizonRecord>().await.unwrap();
    etcd.kill().await.unwrap();
    assert!(metadata.list_records::<HorizonRecord>(&()).await.unwrap_err().is_retryable());
    assert_eq!(cache.list_records(&()).len(), 1);
    let _etcd = start_etcd(directory.path(), &ports, &config, "simple").await;
    let record = build_horizon(3, 1, 40);
    Metadata::connect_to_etcd(config, None).unwrap().put_record(&record).await.unwrap();
    timeout(TIMEOUT, cache.wait_until(|cache| cache.get_record(&record.branch))).await.unwrap();
    assert_eq!(metadata.list_records::<HorizonRecord>(&()).await.unwrap().len(), 2);
}

#[tokio::test]
async fn requests_and_watches_renew_a_jwt_after_a_user_is_added() {
    let directory = tempfile::tempdir().unwrap();
    let ports = branchline_runtime::reserve_ports(directory.path(), 2).unwrap();
    let endpoint = format!("http://127.0.0.1:{}", ports[0]);
    let config =
        EtcdConfig { endpoints: vec![endpoint.clone()], user: "root".into(), password: Secret::new("correct") };
    let key_path = directory.path().join("jwt.key");
    std::fs::write(&key_path, "signing key").unwrap();
    let token_type = format!("jwt,priv-key={},sign-method=HS256", key_path.display());
    let _etcd = start_etcd(directory.path(), &ports, &config, &token_type).await;
    let add_user = async |name| {
        let mut command = Command::new(branchline_runtime::install_services().unwrap().etcd.with_file_name("etcdctl"));
        command.env_clear().args([
            "--endpoints",
            &endpoint,
            "--user=root:correct",
            "user",
            "add",
            "--no-password",
            name,
        ]);
        assert!(command.status().await.unwrap().success());
    };
    let metadata = Metadata::connect_to_etcd(config.clone(), None).unwrap();
    let store = EtcdStore::new(config, None).unwrap();
    assert_eq!(metadata.list_records::<HorizonRecord>(&()).await.unwrap().len(), 0);
    let (_, revision) = store.list_entries("branchline/").await.unwrap();

    add_user("monitor").await;
    metadata.put_record(&build_horizon(1, 1, 8)).await.unwrap();
    let mut batches = store.watch_entries(&format_key::<HorizonRecord>(&()), revision + 1).await.unwrap();
    assert_eq!(timeout(TIMEOUT, batches.next()).await.unwrap().unwrap().unwrap().len(), 1);
}

#[tokio::test]
async fn relayed_start_is_no_rollback() {
    let directory = tempfile::tempdir().unwrap();
    let ports = branchline_runtime::reserve_ports(directory.path(), 2).unwrap();
    let endpoints = vec![format!("http://127.0.0.1:{}", ports[0])];
    let config = EtcdConfig { endpoints, user: "root".into(), password: Secret::new("correct") };
    let _etcd = start_etcd(directory.path(), &ports, &config, "simple").await;
    let store = EtcdStore::new(config, None).unwrap();
    let guard = store.get_guard();
    let metadata = Metadata::new(std::sync::Arc::new(store));
    let (cluster, period) = (ClusterRecord::default(), PeriodRecord { number: 1, nonce: 1 });
    let own_start = Transaction::new().put_record(&cluster).put_record(&period);
    let revision = metadata.commit_transaction(own_start).await.unwrap().unwrap();
    guard.require_cluster(cluster, HistoryPosition { period, revision });

    let relayed_start = Transaction::new()
        .put_record(&ClosedPeriodRecord { period, last_revision: Some(revision) })
        .put_record(&PeriodRecord { number: 2, nonce: 2 });
    metadata.commit_transaction(relayed_start).await.unwrap().unwrap();
    metadata.put_record(&build_horizon(1, 1, 8)).await.unwrap();
    assert_eq!(guard.subscribe_position().borrow().period.number, 2);
}

struct TestEtcd {
    process: Child,
    directory: tempfile::TempDir,
    ports: Vec<u16>,
    config: EtcdConfig,
}

impl TestEtcd {
    async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let ports = branchline_runtime::reserve_ports(directory.path(), 2).unwrap();
        let endpoints = vec![format!("http://127.0.0.1:{}", ports[0])];
        let config = EtcdConfig { endpoints, user: "root".into(), password: Secret::new("correct") };
        Self { process: start_etcd(directory.path(), &ports, &config, "simple").await, directory, ports, config }
    }

    fn open_store(&self) -> EtcdStore {
        EtcdStore::new(self.config.clone(), None).unwrap()
    }

    /// Runs `script` in the parent of the data directory `etcd`.
    async fn run_script(&self, script: &str) {
        assert!(
            Command::new("sh").args(["-ec", script]).current_dir(&self.directory).status().await.unwrap().success()
        );
    }

    async fn restart_after(&mut self, script: &str) {
        self.process.kill().await.unwrap();
        self.run_script(script).await;
        self.process = start_etcd(self.directory.path(), &self.ports, &self.config, "simple").await;
    }

    async fn send_signal(&self, signal: &str) {
        self.run_script(&format!("kill -s {signal} {}", self.process.id().unwrap())).await;
    }

    async fn count_logins(&self) -> u64 {
        let mut stream = tokio::net::TcpStream::connect(("127.0.0.1", self.ports[0])).await.unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n").await.unwrap();
        let mut text = String::new();
        stream.read_to_string(&mut text).await.unwrap();
        let line =
            text.lines().find(|line| line.starts_with(r#"grpc_server_started_total{grpc_method="Authenticate""#));
        line.unwrap().rsplit(' ').next().unwrap().parse().unwrap()
    }
}

/// The oracle is the set of clients that have sent a request since the first write that the old disk lacks.
#[tokio::test]
async fn exactly_the_clients_that_saw_lost_writes_refuse_an_old_disk() {
    let check_seed = async |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        let mut etcd = TestEtcd::start().await;
        let (cluster, period) = (ClusterRecord::default(), PeriodRecord { number: 1, nonce: 1 });
        let creation = Transaction::new().put_record(&cluster).put_record(&period);
        let creator = Metadata::connect_to_etcd(etcd.config.clone(), None).unwrap();
        let revision = creator.commit_transaction(creation).await.unwrap().unwrap();
        let clients = [(); 8].map(|()| {
            let store = etcd.open_store();
            store.get_guard().require_cluster(cluster, HistoryPosition { period, revision });
            Metadata::new(std::sync::Arc::new(store))
        });
        let send_request = async |index: usize, is_write: bool| match is_write {
            true => clients[index].put_record(&build_horizon(1, 1, 8)).await,
            false => clients[index].list_records::<HorizonRecord>(&()).await.map(drop),
        };
        for _ in 0..random.random_range(0..60) {
            send_request(random.random_range(0..8), random.random()).await.unwrap();
        }
        // The connections stay open, so the lost writes can continue the old disk's period.
        etcd.send_signal("STOP").await;
        etcd.run_script("cp -a etcd old").await;
        etcd.send_signal("CONT").await;
        let mut has_seen_lost_write = [false; 8];
        for request_index in 0..random.random_range(1..8) {
            let index = random.random_range(1..8);
            send_request(index, request_index == 0 || random.random()).await.unwrap();
            has_seen_lost_write[index] = true;
        }
        let is_rolled_back = seed != 0;
        etcd.restart_after(if is_rolled_back { "rm -r etcd; mv old etcd" } else { "true" }).await;
        for _ in 0..30 {
            send_request(0, true).await.unwrap();
        }
        for (index, has_seen) in has_seen_lost_write.into_iter().enumerate() {
            let error = send_request(index, random.random()).await.err();
            let expected = (is_rolled_back && has_seen).then_some(true);
            assert_eq!(
                error.map(|error| error.message.contains("gone back in time")),
                expected,
                "seed={seed} index={index}"
            );
        }
    };
    futures::future::join_all((0..5).map(check_seed)).await;
}

#[tokio::test]
async fn requests_share_one_login_across_their_timeouts() {
    let etcd = TestEtcd::start().await;
    let (store, initial_count) = (etcd.open_store(), etcd.count_logins().await);
    for (signal, expected_count) in [("CONT", 50), ("STOP", 0), ("CONT", 50)] {
        etcd.send_signal(signal).await;
        let results = futures::future::join_all((0..50).map(|_| store.get_entry("key"))).await;
        assert_eq!(results.iter().flatten().count(), expected_count);
    }
    assert_eq!(etcd.count_logins().await - initial_count, 1);
}

#[tokio::test]
async fn large_table_is_migrated_and_listed_as_one_snapshot() {
    const BRANCH_COUNT: u64 = 10_000;
    let etcd = TestEtcd::start().await;
    let metadata = Metadata::connect_to_etcd(etcd.config.clone(), None).unwrap();
    let build_put = |number| {
        let branch = BranchId::new(DatabaseId(1), number);
        let value =
            json!({"branch": branch, "primary": {"id": ComputeId(number), "node": "agent", "is_test_branch": true}});
        Operation::Put { key: format_key::<ComputeRecord>(&branch), value: value.to_string().into_bytes() }
    };
    for first in (0..BRANCH_COUNT).step_by(100) {
        metadata
            .get_store()
            .commit_transaction(Vec::new(), (first..first + 100).map(build_put).collect())
            .await
            .unwrap();
    }
    futures::future::try_join_all((0..3).map(|_| run_required_migrations(&metadata))).await.unwrap();
    let records = metadata.list_records::<ComputeRecord>(&()).await.unwrap();
    assert!(records.iter().map(|record| record.get_primary().id.0).eq(0..BRANCH_COUNT));

    let rewrite = Transaction::new().put_record(&records[0].value).put_record(&records.last().unwrap().value);
    metadata.commit_transaction(rewrite.clone()).await.unwrap();
    let rewrite_repeatedly = async {
        loop {
            metadata.commit_transaction(rewrite.clone()).await.unwrap();
        }
    };
    let records = tokio::select! {
        records = metadata.list_records::<ComputeRecord>(&()) => records.unwrap(),
        never = rewrite_repeatedly => never,
    };
    assert_eq!(records[0].revision, records.last().unwrap().revision);

    let mut command = Command::new(branchline_runtime::install_services().unwrap().etcd.with_file_name("etcdctl"));
    command.env_clear().args(["--endpoints", &etcd.config.endpoints[0], "--user=root:correct", "compact"]);
    assert!(command.arg(records[0].revision.to_string()).status().await.unwrap().success());
    let mut batches = metadata.get_store().watch_entries(&format_key::<ComputeRecord>(&()), 2).await.unwrap();
    assert_eq!(timeout(TIMEOUT, batches.next()).await.unwrap().unwrap().unwrap_err().kind, ErrorKind::NotFound);
}
