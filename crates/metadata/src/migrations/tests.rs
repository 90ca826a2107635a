//! The runner under crashes and concurrency, and the result of each migration.

use std::sync::Arc;

use async_trait::async_trait;
use branchline_types::{BranchId, ComputeId, DatabaseId, ErrorKind, Timestamp};
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::json;

use super::conversion::format_table_key;
use super::*;
use crate::RecordKey;
use crate::records::{ArchivingRecord, ComputeRecord, WalFile};
use crate::store::{Condition, Entry, EventStream, Operation, Store};

const BRANCH: BranchId = BranchId::new(DatabaseId(1), 1);

async fn put_value(metadata: &Metadata, table: &str, key: &impl RecordKey, value: Value) {
    let put = Operation::Put { key: format_table_key(table, key), value: value.to_string().into_bytes() };
    metadata.get_store().commit_transaction(Vec::new(), vec![put]).await.unwrap();
}

async fn get_value(metadata: &Metadata, table: &str, key: &impl RecordKey) -> Option<Value> {
    let entry = metadata.get_store().get_entry(&format_table_key(table, key)).await.unwrap()?;
    Some(serde_json::from_slice(&entry.value).unwrap())
}

/// Enforces etcd's limits, and loses requests and replies.
struct FaultyStore {
    metadata: Metadata,
    random: Mutex<StdRng>,
}

#[async_trait]
impl Store for FaultyStore {
    async fn get_entry(&self, key: &str) -> Result<Option<Entry>> {
        self.metadata.get_store().get_entry(key).await
    }

    async fn list_entries(&self, prefix: &str) -> Result<(Vec<Entry>, i64)> {
        tokio::task::yield_now().await;
        self.metadata.get_store().list_entries(prefix).await
    }

    async fn commit_transaction(&self, conditions: Vec<Condition>, operations: Vec<Operation>) -> Result<Option<i64>> {
        let get_size = |operation: &Operation| match operation {
            Operation::Put { key, value } => 2 * key.len() + value.len(),
            Operation::DeletePrefix { prefix } => 3 * prefix.len(),
        };
        assert!(conditions.len().max(operations.len()) <= crate::Transaction::MAX_OPERATION_COUNT);
        assert!(operations.iter().map(get_size).sum::<usize>() < 1_500_000);
        tokio::task::yield_now().await;
        let fault = self.random.lock().random_range(0..40);
        if fault == 0 {
            return Err(Error::unavailable("the request was lost"));
        }
        let result = self.metadata.get_store().commit_transaction(conditions, operations).await;
        if fault == 1 { Err(Error::unavailable("the reply was lost")) } else { result }
    }

    async fn watch_entries(&self, prefix: &str, first_revision: i64) -> Result<EventStream> {
        self.metadata.get_store().watch_entries(prefix, first_revision).await
    }
}

fn triple_count(record: &mut Value, _: &mut Conversion) -> Result<()> {
    record["count"] = (record["count"].as_u64().unwrap() * 3).into();
    Ok(())
}

fn increment_and_sum_count(record: &mut Value, conversion: &mut Conversion) -> Result<()> {
    let count = record["count"].as_u64().unwrap() + 1;
    record["count"] = count.into();
    let sum = conversion.get_value("sum", &())?.map_or(0, |sum| sum["count"].as_u64().unwrap());
    conversion.put_value("sum", &(), &json!({"count": sum + count}));
    Ok(())
}

static TEST_MIGRATIONS: [Migration; 2] = [
    Migration { release: Version::new(0, 2, 0), table: "counters", convert_record: triple_count },
    Migration { release: Version::new(0, 10, 0), table: "counters", convert_record: increment_and_sum_count },
];

#[tokio::test(start_paused = true)]
async fn concurrent_and_interrupted_runs_convert_each_record_once() {
    for (seed, record_count) in (0..).zip([10_000, 0, 1, 119, 120, 121, 500, 500, 500, 500]) {
        let metadata = Metadata::create_in_memory();
        for index in 0..record_count {
            let padding = "x".repeat(if seed == 9 && index < 20 { 200_000 } else { 0 });
            put_value(&metadata, "counters", &index, json!({"count": index, "padding": padding})).await;
        }
        put_value(&metadata, "counters", &record_count, json!("not an object")).await;
        let run_node = async |node_index: u64| {
            let random = Mutex::new(StdRng::seed_from_u64(seed * 10 + node_index));
            let client = Metadata::new(Arc::new(FaultyStore { metadata: metadata.clone(), random }));
            while runner::run_migrations(&client, &TEST_MIGRATIONS).await.is_err() {}
            let format = metadata.get_required::<FormatRecord>(&()).await.unwrap();
            assert_eq!(format.value, build_format(&TEST_MIGRATIONS), "seed={seed}");
        };
        futures::future::join_all((0..4).map(run_node)).await;
        for index in 0..record_count {
            assert_eq!(get_value(&metadata, "counters", &index).await.unwrap()["count"], index * 3 + 1, "seed={seed}");
        }
        let sum = get_value(&metadata, "sum", &()).await.map_or(0, |sum| sum["count"].as_u64().unwrap());
        assert_eq!(sum, (0..record_count).map(|index| index * 3 + 1).sum::<u64>(), "seed={seed}");
        assert_eq!(get_value(&metadata, "counters", &record_count).await.unwrap(), "not an object");
    }
}

#[tokio::test]
async fn format_advances_once_every_registered_node_has_the_release() {
    let metadata = Metadata::create_in_memory();
    runner::run_migrations(&metadata, &TEST_MIGRATIONS[..1]).await.unwrap();
    for (name, version, expected_number) in [("b", "0.9.0", 1), ("a", "0.10.0", 1), ("b", "", 1), ("b", "0.10.1", 2)] {
        let node = json!({
            "name": name, "role": "gateway", "version": version, "failure_domain": "", "control_address": "",
            "data_address": "", "is_reachable": false, "is_draining": false,
        });
        put_value(&metadata, "nodes", &name.to_owned(), node).await;
        advance_format(&metadata, &TEST_MIGRATIONS).await.unwrap();
        assert_eq!(metadata.get_required::<FormatRecord>(&()).await.unwrap().number, expected_number);
    }
}

#[tokio::test(start_paused = true)]
async fn latest_format_is_in_force_after_removal_of_last_earlier_node() {
    let metadata = Metadata::create_in_memory();
    run_required_migrations(&metadata).await.unwrap();
    for (name, version) in [("earlier", "0.2.0"), ("current", env!("CARGO_PKG_VERSION"))] {
        let node = json!({
            "name": name, "role": "gateway", "version": version, "failure_domain": "", "control_address": "",
            "data_address": "", "is_reachable": false, "is_draining": false,
        });
        put_value(&metadata, "nodes", &name.to_owned(), node).await;
    }
    let check_removal = async {
        tokio::time::sleep(2 * ADVANCE_INTERVAL).await;
        assert!(!metadata.is_latest_format_in_force().await.unwrap());
        metadata
            .commit_transaction(crate::Transaction::new().delete_record::<NodeRecord>(&"earlier".into()))
            .await
            .unwrap();
        tokio::time::sleep(2 * ADVANCE_INTERVAL).await;
        assert!(metadata.is_latest_format_in_force().await.unwrap());
    };
    tokio::select! {
        result = run_rolling_migrations(&metadata) => panic!("{result:?}"),
        () = check_removal => {}
    }
}

#[tokio::test]
async fn format_of_a_later_release_is_refused() {
    assert!(MIGRATIONS.is_sorted_by_key(|migration| &migration.release));
    let metadata = Metadata::create_in_memory();
    let format = FormatRecord { number: MIGRATIONS.len() + 1, minimum_release: "9.0.0".into(), ..Default::default() };
    metadata.put_record(&format).await.unwrap();
    let error = run_required_migrations(&metadata).await.unwrap_err();
    assert!(error.kind == ErrorKind::Refused && error.message.contains("Branchline 9.0.0 or later"), "{error}");
    assert_eq!(run_rolling_migrations(&metadata).await, Err(error));
}

/// Those releases decode every key of the table.
#[tokio::test]
async fn releases_without_a_format_cannot_list_the_nodes() {
    let metadata = Metadata::create_in_memory();
    put_value(&metadata, "cluster", &(), json!({"restore_count": 0})).await;
    run_required_migrations(&metadata).await.unwrap();
    let (entries, _) = metadata.get_store().list_entries("branchline/v1/nodes/").await.unwrap();
    let error = serde_json::from_slice::<NodeRecord>(&entries[0].value).unwrap_err();
    assert!(error.to_string().contains("needs Branchline 0.2.0 or later"), "{error}");
    assert!(metadata.list_records::<NodeRecord>(&()).await.unwrap().is_empty());
}

#[tokio::test]
async fn server_behind_an_alias_is_outdated_and_resends_no_history_file() {
    let metadata = Metadata::create_in_memory();
    let database = BRANCH.get_database();
    let build_file =
        |timeline| json!({"file": {"history": {"timeline": timeline}}, "refusal_count": 0, "backoff_file_count": 0});
    let mut archiving = json!({
        "database": database, "last_timeline": 4, "last_history_timeline": 4, "recovery_timeline": 2,
        "pending_files": [build_file(4), build_file(3)], "claim": {"owner": 1, "version": 2},
    });
    archiving["pending_files"][1]["is_resent"] = true.into();
    put_value(&metadata, "archiving", &database, archiving).await;
    run_required_migrations(&metadata).await.unwrap();
    let record = metadata.get_required::<ArchivingRecord>(&database).await.unwrap();
    let files = Vec::from_iter(record.pending_files.iter().map(|pending| pending.file));
    assert_eq!(files, [WalFile::History { timeline: 4 }]);
    assert!(record.is_outdated_timeline(2) && record.claim.is_none());
}

#[tokio::test]
async fn fixed_server_fields_become_a_list() {
    let metadata = Metadata::create_in_memory();
    let build_spec = |id| json!({"id": ComputeId(id), "node": "agent", "is_test_branch": false});
    let replacement = json!({"spec": build_spec(2), "expires_at": Timestamp(7), "progress": "warming"});
    let compute =
        json!({"branch": BRANCH, "primary": build_spec(1), "replacement": replacement, "standby": build_spec(3)});
    put_value(&metadata, "computes", &BRANCH, compute).await;
    run_required_migrations(&metadata).await.unwrap();
    let record = metadata.get_required::<ComputeRecord>(&BRANCH).await.unwrap();
    let specs = [record.get_primary(), &record.get_replacement().unwrap().spec, record.get_standby().unwrap()];
    assert_eq!(specs.map(|spec| spec.id.0), [1, 2, 3]);
}
