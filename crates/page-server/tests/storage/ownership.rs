//! Restarts, moves, splits and cleanup keep every retained version.

use branchline_metadata::Transaction;
use branchline_metadata::records::{
    BranchRecord, EndpointRecord, HorizonRecord, LogRecord, NodeRole, RepairRecord, ShardMapRecord,
};
use branchline_node::{NodeContext, check_not_replaced};
use branchline_page_protocol::PageConnection;
use branchline_rpc::calls::page_server::{
    CleanUpDatabase, FlushDatabase, GetIngestStatus, GetReplicaLsn, PreloadShard,
};
use branchline_types::*;
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt};

use crate::harness::{DATABASE, ROOT, Storage, wait_until};
use crate::reads::{ImageWriter, read_markers};

const BLOCK_COUNT: u32 = 40;

/// What each (branch, LSN) must read.
#[derive(Default)]
struct WrittenVersions(Vec<(BranchId, Lsn, u8)>);

impl WrittenVersions {
    fn write_version(&mut self, writer: &mut ImageWriter, branch: BranchId) -> LogPosition {
        let marker = self.0.len() as u8 + 1;
        let position = writer.commit_images(0..BLOCK_COUNT, marker);
        self.0.push((branch, position.lsn, marker));
        position
    }

    fn check_versions(&self, storage: &Storage) {
        for &(branch, lsn, marker) in &self.0 {
            assert_eq!(
                read_markers(storage, branch, lsn, BLOCK_COUNT),
                Ok(vec![marker; BLOCK_COUNT as usize]),
                "{branch} at {lsn}"
            );
            storage.fetch_state(branch, lsn).unwrap();
        }
    }
}

fn list_layer_objects(storage: &Storage) -> Vec<ObjectMeta> {
    let objects: Vec<_> = storage.runtime.block_on(storage.context.objects.list(None).try_collect()).unwrap();
    objects.into_iter().filter(|object| object.location.as_ref().contains("/layers/")).collect()
}

fn count_layer_bytes(storage: &Storage) -> u64 {
    list_layer_objects(storage).iter().map(|object| object.size).sum()
}

#[test]
fn restarted_server_ingests_a_chain_of_stopped_ancestors() {
    let storage = Storage::start(2);
    let mut history = WrittenVersions::default();
    let mut writer = ImageWriter::start_root(&storage);
    let mut branch = ROOT;
    for _ in 0..3 {
        let position = history.write_version(&mut writer, branch);
        writer.writer.close_log();
        branch = storage.create_branch(branch, position);
        history.0.push((branch, position.lsn, history.0.len() as u8));
        writer = ImageWriter::open_branch(&storage, branch);
    }
    ["pages-0", "pages-1"].iter().for_each(|name| storage.start_page_server(name));
    history.0.reverse();
    history.check_versions(&storage);
}

#[test]
fn shard_flushes_after_much_wal_although_its_own_changes_are_few() {
    let mut config = branchline_page_server::Config::default();
    config.tuning.memory_layer_age = std::time::Duration::from_secs(3600);
    let storage = Storage::start_with_config(3, config);
    let mut writer = ImageWriter::start_root(&storage);
    let start_lsn = writer.writer.position.lsn;
    while writer.commit_images(0..500, 1).lsn - start_lsn < 170 << 20 {}
    let get_durable_lsn = || storage.send_call("pages-1", &GetIngestStatus { branch: ROOT }).unwrap()[0].durable_lsn;
    wait_until("the shard has flushed", || (get_durable_lsn() > start_lsn).then_some(()));
}

#[test]
fn moved_and_split_shards_keep_history_and_branches() {
    let storage = Storage::start(1);
    let mut history = WrittenVersions::default();
    let mut parent = ImageWriter::start_root(&storage);
    let child = storage.create_branch(ROOT, history.write_version(&mut parent, ROOT));
    let mut child_writer = ImageWriter::open_branch(&storage, child);
    storage.start_page_server("pages-1");
    for round in 0..6 {
        history.write_version(&mut parent, ROOT);
        if round % 3 == 0 {
            storage.broadcast_call(&FlushDatabase { database: DATABASE });
        }
        history.write_version(&mut child_writer, child);
        let node = NodeName(format!("pages-{}", (round + 1) % 2));
        storage.update_shard_map(|map| match round % 2 {
            0 => map.split_shard(round / 2 % map.shards.len(), node.clone()),
            _ => map.shards.iter_mut().step_by(2).for_each(|shard| shard.assign_to(node.clone())),
        });
        history.check_versions(&storage);
    }
    storage.broadcast_call(&CleanUpDatabase { database: DATABASE });
    ["pages-0", "pages-1"].iter().for_each(|name| storage.start_page_server(name));
    history.check_versions(&storage);
}

#[test]
fn halves_of_a_split_shard_finish_its_repair() {
    let storage = Storage::start(1);
    ImageWriter::start_root(&storage).commit_images(0..BLOCK_COUNT, 1);
    storage.broadcast_call(&FlushDatabase { database: DATABASE });
    storage.start_page_server("pages-1");
    storage.stop_node("pages-1");
    storage.put_record(&RepairRecord::new(ROOT, ShardId(0)));
    storage.update_shard_map(|map| map.split_shard(0, "pages-1".into()));
    let list_repairs =
        || storage.runtime.block_on(storage.context.metadata.list_records::<RepairRecord>(&ROOT)).unwrap();
    let expected = RepairRecord { finished_shards: vec![ShardId(1)], ..RepairRecord::new(ROOT, ShardId(0)) };
    wait_until("one half has finished", || {
        matches!(&list_repairs()[..], [repair] if repair.value == expected).then_some(())
    });
    storage.start_page_server("pages-1");
    wait_until("both halves have finished", || list_repairs().is_empty().then_some(()));
}

#[test]
fn replaced_process_attaches_no_new_generation() {
    let storage = Storage::start(1);
    let old_context = storage.start_node("pages-0", NodeRole::PageServer, storage.context.objects.clone());
    ImageWriter::start_root(&storage).commit_images(0..BLOCK_COUNT, 1);
    let new_context = NodeContext { data_directory: storage.context.data_directory.clone(), ..old_context.clone() };
    storage.runtime.block_on(new_context.claim_name()).unwrap();
    storage.update_shard_map(|map| map.shards[0].assign_to("pages-0".into()));
    wait_until("the old process has ended", || check_not_replaced(&old_context.data_directory).err());
    wait_until("its port is closed", || std::net::TcpStream::connect(&old_context.control_address).err());
}

/// Such a server can still hold WAL that a forced recovery has discarded.
#[test]
fn server_with_an_older_shard_map_than_its_client_refuses_it() {
    let storage = Storage::start(2);
    ImageWriter::start_root(&storage).commit_images(0..BLOCK_COUNT, 1);
    let advance_generations =
        |map: &mut ShardMapRecord| map.shards.iter_mut().for_each(|shard| shard.assign_to(shard.node.clone()));
    let mut map: ShardMapRecord = storage.get_record(&DATABASE);
    advance_generations(&mut map);
    let mut credential = storage.issue_credential(ROOT);
    credential.min_generation = Some((DATABASE, map.get_min_generation()));
    let connect = || PageConnection::connect(&storage.get_routes().shards[0].address, &credential);
    assert_eq!(connect().err().map(|error| error.kind), Some(ErrorKind::Unavailable));
    storage.update_shard_map(advance_generations);
    wait_until("the server accepts the client", || connect().ok());
}

#[test]
fn preloaded_server_reads_no_layer_from_the_object_store_after_a_move() {
    let storage = Storage::start(1);
    let mut history = WrittenVersions::default();
    let mut writer = ImageWriter::start_root(&storage);
    history.write_version(&mut writer, ROOT);
    storage.broadcast_call(&FlushDatabase { database: DATABASE });
    storage.stop_node("pages-0");
    storage.start_page_server("pages-1");
    storage.send_call("pages-1", &PreloadShard { database: DATABASE, shard: ShardId(0) }).unwrap();
    for object in list_layer_objects(&storage).iter().filter(|object| object.location.extension() == Some("layer")) {
        storage.runtime.block_on(storage.context.objects.delete(&object.location)).unwrap();
    }
    storage.update_shard_map(|map| map.shards[0].assign_to("pages-1".into()));
    history.check_versions(&storage);
}

/// A forced recovery of the log relies on this to discard lost WAL.
/// A secondary follows only the branches that endpoints point to.
fn create_root_endpoint(storage: &Storage) {
    storage.put_record(&EndpointRecord {
        name: "writes".into(),
        branch: ROOT,
        is_read_only: false,
        version: 1,
        unfenced_branches: Vec::new(),
        read_only_branches: Vec::new(),
        last_move_version: 0,
        commit_deadline: None,
        must_disable_subscriptions: false,
        transfer: None,
    });
}

#[test]
fn lost_first_state_is_restored_from_the_disk_cache_of_the_secondary() {
    let storage = Storage::start(1);
    create_root_endpoint(&storage);
    let mut writer = ImageWriter::start_root(&storage);
    let list_layers = || {
        let objects = list_layer_objects(&storage).into_iter().map(|object| (object.location, object.size));
        Vec::from_iter(objects.filter(|(path, _)| path.extension() == Some("layer")))
    };
    let lost_layers = list_layers();
    assert!(!lost_layers.is_empty());
    let position = writer.commit_images(0..1, 1);
    writer.writer.close_log();
    let metrics = storage.start_node("pages-1", NodeRole::PageServer, storage.context.objects.clone()).metrics;
    wait_until("the secondary has the layers", || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &metrics.lock()).unwrap();
        text.lines()
            .any(|line| !line.starts_with('#') && line.contains("secondary_bytes") && !line.ends_with(" 0"))
            .then_some(())
    });
    storage.stop_node("pages-0");
    for (path, _) in &lost_layers {
        storage.runtime.block_on(storage.context.objects.delete(path)).unwrap();
    }
    storage.start_page_server("pages-0");
    assert_eq!(wait_until("ingest has loaded its state", || read_markers(&storage, ROOT, position.lsn, 1).ok()), [1]);
    // Ingest has read the copies of its blocks, and has not waited for the repair.
    wait_until("the layers are restored", || {
        lost_layers.iter().all(|layer| list_layers().contains(layer)).then_some(())
    });
}

#[test]
fn replica_forgets_its_wal_when_the_owner_takes_a_new_generation() {
    let storage = Storage::start(1);
    storage.start_page_server("pages-1");
    create_root_endpoint(&storage);
    let mut writer = ImageWriter::start_root(&storage);
    let lsn = writer.commit_images(0..BLOCK_COUNT, 1).lsn;
    let get_replica_lsn = || storage.send_call("pages-1", &GetReplicaLsn { branch: ROOT }).unwrap();
    wait_until("the replica has the commit", || (get_replica_lsn() == lsn).then_some(()));
    // A branch without a writer gets no new replica.
    writer.writer.close_log();
    storage.update_shard_map(|map| map.shards[0].assign_to("pages-0".into()));
    wait_until("the replica is gone", || (get_replica_lsn() == Lsn::ZERO).then_some(()));
}

#[test]
fn cleanup_keeps_the_horizon_and_fork_points_and_refuses_other_reads() {
    let storage = Storage::start(2);
    let mut history = WrittenVersions::default();
    let mut writer = ImageWriter::start_root(&storage);
    let positions: Vec<_> = (0..30).map(|_| history.write_version(&mut writer, ROOT)).collect();
    let child = storage.create_branch(ROOT, positions[3]);
    storage.broadcast_call(&CleanUpDatabase { database: DATABASE });
    let full_bytes = count_layer_bytes(&storage);

    storage.put_record(&HorizonRecord { branch: ROOT, lsn: positions[27].lsn, time: Timestamp(0) });
    storage.broadcast_call(&CleanUpDatabase { database: DATABASE });
    assert!(count_layer_bytes(&storage) < full_bytes);
    ["pages-0", "pages-1"].iter().for_each(|name| storage.start_page_server(name));
    history.0.drain(..27);
    history.0.push((child, positions[3].lsn, 4));
    history.check_versions(&storage);
    assert_eq!(read_markers(&storage, ROOT, positions[10].lsn, BLOCK_COUNT).unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn cleanup_runs_by_itself_when_the_horizon_advances() {
    let storage = Storage::start(1);
    let mut history = WrittenVersions::default();
    let mut writer = ImageWriter::start_root(&storage);
    let positions: Vec<_> = (0..3).map(|_| history.write_version(&mut writer, ROOT)).collect();
    storage.broadcast_call(&FlushDatabase { database: DATABASE });
    for pair in positions.windows(2) {
        storage.put_record(&HorizonRecord { branch: ROOT, lsn: pair[1].lsn, time: Timestamp(0) });
        let error = wait_until("the old version is refused", || read_markers(&storage, ROOT, pair[0].lsn, 1).err());
        assert_eq!(error.kind, ErrorKind::Refused);
        history.0.remove(0);
        history.check_versions(&storage);
    }
}

#[test]
fn purge_of_a_branch_does_not_fail_a_concurrent_cleanup() {
    let storage = Storage::start(2);
    let position = ImageWriter::start_root(&storage).commit_images(0..BLOCK_COUNT, 1);
    let children = [(); 12].map(|()| storage.create_branch(ROOT, position));
    for child in children {
        let mut writer = ImageWriter::open_branch(&storage, child);
        writer.commit_images(0..BLOCK_COUNT, 2);
        writer.writer.close_log();
    }
    for child in children {
        let purge = Transaction::new().delete_record::<BranchRecord>(&child).delete_record::<LogRecord>(&child);
        std::thread::scope(|scope| {
            scope.spawn(|| storage.broadcast_call(&CleanUpDatabase { database: DATABASE }));
            storage.fetch_state(child, position.lsn).unwrap();
            storage.runtime.block_on(storage.context.metadata.commit_transaction(purge)).unwrap();
        });
        let error = wait_until("the branch is gone", || storage.fetch_state(child, position.lsn).err());
        assert_eq!(error.kind, ErrorKind::NotFound);
    }
}

#[test]
fn damaged_layers_are_never_served_and_are_rebuilt_from_the_log() {
    for is_deleted in [true, false] {
        let storage = Storage::start(1);
        let mut history = WrittenVersions::default();
        let mut writer = ImageWriter::start_root(&storage);
        let imported_objects = list_layer_objects(&storage);
        history.write_version(&mut writer, ROOT);
        let position = history.write_version(&mut writer, ROOT);
        let child = storage.create_branch(ROOT, position);
        history.0.insert(0, (child, position.lsn, 2));
        writer.writer.close_log();
        storage.broadcast_call(&FlushDatabase { database: DATABASE });

        storage.stop_node("pages-0");
        let mut objects = list_layer_objects(&storage);
        objects.retain(|object| !imported_objects.contains(object) && object.location.extension() == Some("layer"));
        assert!(!objects.is_empty());
        for ObjectMeta { location, size, .. } in objects {
            let store = &storage.context.objects;
            let result = match is_deleted {
                true => storage.runtime.block_on(store.delete(&location)),
                false => storage.runtime.block_on(store.put(&location, vec![0x55; size as usize].into())).map(drop),
            };
            result.unwrap();
        }
        storage.start_page_server("pages-0");
        let read_child = || read_markers(&storage, child, position.lsn, BLOCK_COUNT);
        assert_eq!(read_child().unwrap_err().kind, ErrorKind::Corruption);
        wait_until("the shard is rebuilt", || read_child().ok());
        history.check_versions(&storage);

        storage.broadcast_call(&FlushDatabase { database: DATABASE });
        storage.start_page_server("pages-0");
        history.check_versions(&storage);
    }
}

#[test]
fn repair_discards_nothing_while_the_wal_that_it_needs_is_missing() {
    let storage = Storage::start(1);
    let mut history = WrittenVersions::default();
    let mut writer = ImageWriter::start_root(&storage);
    let imported_objects = list_layer_objects(&storage);
    let position = history.write_version(&mut writer, ROOT);
    writer.writer.close_log();
    storage.broadcast_call(&FlushDatabase { database: DATABASE });

    let runtime = &storage.runtime;
    let store = &storage.context.objects;
    // A restarted log server serves no WAL that is archived.
    for index in 0..3 {
        storage.start_node(&format!("log-{index}"), NodeRole::LogServer, store.clone());
    }
    let mut objects: Vec<_> = runtime.block_on(store.list(None).try_collect()).unwrap();
    objects.retain(|object| {
        let is_new_layer = object.location.extension() == Some("layer") && !imported_objects.contains(object);
        is_new_layer || object.location.as_ref().contains("/wal/")
    });
    let get_hidden_path = |object: &ObjectMeta| format!("hidden/{}", object.location).into();
    for object in &objects {
        runtime.block_on(store.rename(&object.location, &get_hidden_path(object))).unwrap();
    }
    let metrics = storage.start_node("pages-0", NodeRole::PageServer, store.clone()).metrics;
    assert_eq!(read_markers(&storage, ROOT, position.lsn, BLOCK_COUNT).unwrap_err().kind, ErrorKind::Corruption);
    wait_until("the repair has failed", || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &metrics.lock()).unwrap();
        assert!(text.contains("repaired_runs_total 0"));
        text.contains("failed_repairs_total 1").then_some(())
    });

    for object in &objects {
        runtime.block_on(store.rename(&get_hidden_path(object), &object.location)).unwrap();
    }
    storage.broadcast_call(&CleanUpDatabase { database: DATABASE });
    history.check_versions(&storage);
}

#[test]
fn lost_first_state_stops_neither_ingest_nor_reads_of_later_pages() {
    let storage = Storage::start(1);
    let mut writer = ImageWriter::start_root(&storage);
    let imported_objects = list_layer_objects(&storage);
    // Ingest copies its state once the log passes a multiple of 64 MB.
    while writer.commit_images(0..BLOCK_COUNT, 1).lsn < Lsn(80 << 20) {}
    storage.broadcast_call(&FlushDatabase { database: DATABASE });
    storage.stop_node("pages-0");
    for object in imported_objects.iter().filter(|object| object.location.extension() == Some("layer")) {
        storage.runtime.block_on(storage.context.objects.delete(&object.location)).unwrap();
    }
    storage.start_page_server("pages-0");
    let position = writer.commit_images(0..BLOCK_COUNT, 2);
    assert_eq!(read_markers(&storage, ROOT, position.lsn, BLOCK_COUNT).unwrap(), vec![2; BLOCK_COUNT as usize]);
}
