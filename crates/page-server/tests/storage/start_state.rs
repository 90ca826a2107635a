//! Counters, SLRUs, running transactions and small files.

use std::fs;

use branchline_page_protocol::{SLOT_LOG_PREFIX, encode_file_change};
use branchline_postgres_format::{ResourceManager, Slru, WalEncoder, build_standby_start};
use branchline_rpc::calls::page_server::{CleanUpDatabase, GetLogicalSize};
use branchline_runtime::StopMode;

use crate::harness::{DATABASE, ROOT, Storage};
use crate::server::{Server, import_postgres, initialize_postgres, list_segment_keys, start_postgres};
use crate::wraparound_fixture::{CREATE_COUNTERS, FREEZE_ALL, build_increments, reset_before_wraparound};

/// Requires that storage has the same segments as the server's data directory, byte for byte, and returns their paths.
fn compare_slrus(storage: &Storage, server: &mut Server) -> Vec<String> {
    server.log_sql("CHECKPOINT");
    let lsn = server.writer.position.lsn;
    let directory = server.postgres.get_data_directory();
    let segments = storage.fetch_state(server.branch, lsn).unwrap().cluster.slru_segments;
    let file_count: usize =
        Slru::ALL.iter().map(|slru| fs::read_dir(directory.join(slru.get_directory())).unwrap().count()).sum();
    assert_eq!(segments.len(), file_count, "{segments:?}");
    for segment in &segments {
        let pages = storage.read_pages(server.branch, lsn, &list_segment_keys(segment)).unwrap();
        let contents: Vec<_> = pages.into_values().flatten().collect();
        assert!(contents == fs::read(directory.join(segment.format_path())).unwrap(), "{segment:?} differs");
    }
    segments.iter().map(|segment| segment.format_path()).collect()
}

#[test]
fn branches_work_on_both_sides_of_wraparound_and_status_truncation() {
    let storage = Storage::start(3);
    let postgres = initialize_postgres();
    reset_before_wraparound(&postgres);
    let mut server = Server::start_root(&storage, postgres);
    server.log_sql(CREATE_COUNTERS);
    let records = server.log_sql(&build_increments(600));
    let paths = compare_slrus(&storage, &mut server);
    assert_eq!(
        paths.iter().filter(|path| path.ends_with("/0000")).count(),
        Slru::ALL.len(),
        "every SLRU has wrapped around: {paths:?}"
    );

    storage.broadcast_call(&CleanUpDatabase { database: DATABASE });
    server.log_sql(FREEZE_ALL);
    let paths = compare_slrus(&storage, &mut server);
    // The last commit timestamp segment nominally extends past 2^32, so PostgreSQL keeps it for longer.
    assert_eq!(paths.iter().filter(|path| !path.ends_with("/0000")).collect::<Vec<_>>(), ["pg_commit_ts/28028"]);

    let commits: Vec<_> = records.iter().filter(|record| record.is_commit).map(|record| record.position).collect();
    // The XID and member counters wrap around near the 150th commit, and the multixact counter near the 200th.
    for (position, sum) in [
        (commits[99], 100),
        (commits[149], 150),
        (commits[199], 200),
        (commits[200], 201),
        (server.writer.position, 600),
    ] {
        let mut child = server.start_child(&storage, position);
        child.log_sql(&build_increments(150));
        compare_slrus(&storage, &mut child);
        let query = "SELECT sum(value), pg_current_xact_id()::text::bigint >> 32, count(pg_xact_commit_timestamp(xmin)) FROM counters";
        assert_eq!(child.start_child_at_head(&storage).run_sql(query), format!("{}|1|10", sum + 150));
    }
}

#[test]
fn standby_start_knows_open_subtransactions_and_their_locks() {
    let storage = Storage::start(2);
    let mut server = Server::start_root(&storage, initialize_postgres());
    server.log_sql("CREATE TABLE events (id int); CREATE TABLE locked ()");
    let records = server.log_sql(
        "DO $$ BEGIN LOCK locked; FOR id IN 1..100 LOOP
            BEGIN INSERT INTO events VALUES (id); EXCEPTION WHEN raise_exception THEN END;
        END LOOP; END $$",
    );
    let commit_index = records.iter().position(|record| record.is_commit).unwrap();
    let position = records[commit_index - 1].position;
    let state = storage.fetch_state(ROOT, position.lsn).unwrap();
    let running_xids = state.list_running_xids().unwrap();
    assert_eq!((running_xids.len(), state.cluster.standby_locks.len()), (101, 1));
    assert_eq!(running_xids.iter().filter(|running| running.top_level_xid == Some(running_xids[0].xid)).count(), 64);

    let files =
        build_standby_start(&state.cluster.control, position, &running_xids, &state.cluster.standby_locks).unwrap();
    let standby = start_postgres(&storage, ROOT, &state, position.lsn, &files);
    let query = format!(
        "SELECT count(*) FROM events; SELECT pg_xact_status('{}'); SELECT mode FROM pg_locks WHERE relation = 'locked'::regclass",
        running_xids[50].xid
    );
    assert_eq!(standby.run_sql(&query).unwrap(), "0\nin progress\nAccessExclusiveLock");

    let mut child = server.start_child(&storage, position);
    child.log_sql("");
    for (branch, lsn) in [(ROOT, records[commit_index].position.lsn), (child.branch, child.writer.position.lsn)] {
        let cluster = storage.fetch_state(branch, lsn).unwrap().cluster;
        assert_eq!((cluster.running_xids, cluster.standby_locks), (vec![], vec![]));
    }
}

#[test]
fn import_keeps_prepared_transactions_and_replication_origins() {
    let postgres = initialize_postgres();
    postgres.start_server(&[("max_prepared_transactions", "1")]).unwrap();
    let setup = "
        CREATE TABLE events (id int);
        SELECT pg_replication_origin_create('imported'), pg_replication_origin_create('followed');
        SELECT pg_replication_origin_advance('imported', '1/10');
        BEGIN; SAVEPOINT inner_work; INSERT INTO events VALUES (1); PREPARE TRANSACTION 'pending';";
    postgres.run_sql(setup).unwrap();
    postgres.stop_server(StopMode::Fast).unwrap();
    let storage = Storage::start(2);
    let mut server = Server::start_root(&storage, postgres);
    server.log_sql(
        "SELECT pg_replication_origin_session_setup('followed');
        BEGIN; SELECT pg_replication_origin_xact_setup('2/20', now()); INSERT INTO events VALUES (2); COMMIT",
    );
    let state = storage.fetch_state(ROOT, server.writer.position.lsn).unwrap();
    assert_eq!(state.list_running_xids().unwrap().len(), 2);
    let query = "COMMIT PREPARED 'pending'; SELECT sum(id) FROM events; SELECT remote_lsn FROM pg_replication_origin_status ORDER BY 1";
    assert_eq!(server.start_child_at_head(&storage).run_sql(query), "3\n1/10\n2/20");
}

#[test]
fn small_files_are_versioned() {
    let storage = Storage::start(1);
    let start = import_postgres(&storage, &initialize_postgres());
    let identity = storage.fetch_state(ROOT, start.lsn).unwrap().cluster.control.get_wal_identity();
    let mut writer = storage.open_writer(ROOT);
    let mut encoder = WalEncoder::new(identity, writer.position);
    let large_contents = vec![7; 100_000];
    let changes = [
        ("slots/a/state", Some(&b"first"[..])),
        ("slots/a/state", Some(&large_contents)),
        ("slots/ab", Some(b"other")),
        ("slots/a", None),
    ];
    let lsns = changes.map(|(path, contents)| {
        encoder.append_record(ResourceManager::XLOG, 0x20, 0, &encode_file_change(path, contents).unwrap()).lsn
    });
    writer.commit_wal(&encoder.take_bytes());
    let lengths = lsns.map(|lsn| {
        let files = storage.fetch_state(ROOT, lsn).unwrap().cluster.files;
        files.iter().filter(|file| file.path.starts_with("slots/")).map(|file| file.contents.len()).collect::<Vec<_>>()
    });
    assert_eq!(lengths, [vec![5], vec![100_000], vec![100_000, 5], vec![5]]);
}

#[test]
fn files_exceed_the_limits_of_a_frame_and_a_value_and_a_child_deletes_inherited_slots() {
    const FILE_COUNT: u8 = 10;
    let storage = Storage::start(1);
    let start = import_postgres(&storage, &initialize_postgres());
    let control = storage.fetch_state(ROOT, start.lsn).unwrap().cluster.control;
    let mut writer = storage.open_writer(ROOT);
    let mut encoder = WalEncoder::new(control.get_wal_identity(), writer.position);
    // The last file is small, so it is stored as a change after a snapshot in parts.
    let build_contents = |index| vec![index; if index < FILE_COUNT - 1 { 30 << 20 } else { 5 }];
    for index in 0..FILE_COUNT {
        let path = format!("{SLOT_LOG_PREFIX}{ROOT}/{index}");
        let main_data = encode_file_change(&path, Some(&build_contents(index))).unwrap();
        encoder.append_record(ResourceManager::XLOG, 0x20, 0, &main_data);
        writer.commit_wal(&encoder.take_bytes());
    }
    let read_slot_files = |branch, lsn| {
        let files = storage.fetch_state(branch, lsn).unwrap().cluster.files.into_iter();
        files.filter(|file| file.path.starts_with(SLOT_LOG_PREFIX)).map(|file| file.contents)
    };
    assert!(read_slot_files(ROOT, writer.position.lsn).eq((0..FILE_COUNT).map(build_contents)));

    let child = storage.create_branch(ROOT, writer.position);
    let child_start = branchline_postgres_format::build_primary_start(&control, writer.position).unwrap();
    let child_position = storage.open_writer(child).commit_wal(&child_start.wal);
    assert_eq!(read_slot_files(child, child_position.lsn).count(), 0);
}

#[test]
fn logical_size_follows_growth_and_drops() {
    let storage = Storage::start(3);
    let mut server = Server::start_root(&storage, initialize_postgres());
    let get_size = || storage.send_call("pages-1", &GetLogicalSize { branch: ROOT }).unwrap();
    server.log_sql("CREATE TABLE events AS SELECT generate_series(1, 20000) id");
    // PostgreSQL does not log the empty pages that it adds ahead of a bulk insert.
    let table_size = server.run_sql("SELECT ((max(ctid)::text::point)[0] + 1) * 8192 FROM events");
    let size_with_table = get_size();
    server.log_sql("DROP TABLE events");
    assert_eq!((size_with_table - get_size()).to_string(), table_size);
}
