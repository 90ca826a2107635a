//! Compares decoded records with what `pg_waldump` prints for them.

use std::collections::BTreeSet;
use std::fs;

use branchline_postgres_format::*;
use branchline_runtime::{StockServer, StopMode, install_postgres, run_command};
use branchline_types::{Fork, Lsn, RelationFork, Result};

use crate::{read_control_file, read_wal, wait_until_true};

const SETTINGS: &[(&str, &str)] = &[
    ("fsync", "off"),
    ("autovacuum", "off"),
    ("wal_keep_size", "10GB"),
    ("wal_level", "logical"),
    ("track_commit_timestamp", "on"),
    ("max_prepared_transactions", "7"),
];

fn join_items<T>(items: impl IntoIterator<Item = T>, format_item: impl Fn(T) -> String) -> String {
    items.into_iter().map(format_item).collect()
}

fn format_path(relation: branchline_types::RelationId, fork: Fork) -> String {
    RelationPath { file: RelationFork { relation, fork }, segment: 0 }.to_string()
}

fn describe_checkpoint(checkpoint: &CheckPoint, is_shutdown: bool) -> Vec<String> {
    let CheckPoint { timeline, previous_timeline, full_page_writes, next_xid, next_oid, .. } = checkpoint;
    let CheckPoint { next_multixact, next_multixact_offset, oldest_xid, oldest_xid_database, .. } = checkpoint;
    let CheckPoint { oldest_multixact, oldest_multixact_database, oldest_active_xid, redo, .. } = checkpoint;
    vec![
        format!("redo {redo}; tli {timeline}; prev tli {previous_timeline}; fpw {full_page_writes};"),
        format!("xid {}:{}; oid {next_oid};", next_xid >> 32, *next_xid as u32),
        format!("multi {next_multixact}; offset {next_multixact_offset};"),
        format!("oldest xid {oldest_xid} in DB {oldest_xid_database};"),
        format!("oldest multi {oldest_multixact} in DB {oldest_multixact_database};"),
        format!("xid: {}/{};", checkpoint.oldest_commit_timestamp_xid, checkpoint.newest_commit_timestamp_xid),
        format!("running xid {oldest_active_xid}; {}", if is_shutdown { "shutdown" } else { "online" }),
    ]
}

fn describe_completion(completion: &Completion, origin: u16) -> Vec<String> {
    let name = if completion.is_commit { "COMMIT" } else { "ABORT" };
    let name = if completion.is_prepared { format!("{name}_PREPARED {}:", completion.xid) } else { name.to_owned() };
    vec![
        format!("{name} {}", completion.time.to_string().replace('T', " ").replace('Z', "")),
        join_items(completion.dropped_relations, |relation| format!(" {}", format_path(relation, Fork::Main))),
        join_items(completion.subtransactions, |xid| format!(" {xid}")),
        join_items(completion.origin_progress, |progress| format!("origin: node {origin}, lsn {}", progress.lsn)),
    ]
}

/// Returns texts that `pg_waldump`'s description of the record must contain.
fn describe_event(record: &Record) -> Result<Vec<String>> {
    let join_xids = |xids: PackedArray<Xid>| join_items(xids, |xid| format!(" {xid}"));
    let text = match record.decode_event()? {
        Event::None => String::new(),
        Event::Checkpoint { checkpoint, is_shutdown } => return Ok(describe_checkpoint(&checkpoint, is_shutdown)),
        Event::Completion(completion) => return Ok(describe_completion(&completion, record.origin)),
        Event::NextOid(oid) => format!("NEXTOID {oid}"),
        Event::ParameterChange(parameters) => format!(
            "max_connections={} max_worker_processes={} max_wal_senders={} max_prepared_xacts={} max_locks_per_xact={}",
            parameters.max_connections,
            parameters.max_worker_processes,
            parameters.max_wal_senders,
            parameters.max_prepared_transactions,
            parameters.max_locks_per_transaction
        ),
        Event::EndOfRecovery { timeline, previous_timeline } => {
            format!("tli {timeline}; prev tli {previous_timeline};")
        }
        Event::Prepare(prepare) => {
            assert_eq!((prepare.xid, prepare.subtransactions.len()), (record.header.xid, 1));
            let origin = join_items(prepare.origin_progress, |progress| format!("lsn {}", progress.lsn));
            return Ok(vec![format!("subxacts:{}", join_xids(prepare.subtransactions)), origin]);
        }
        Event::Assignment { top_level_xid, subtransactions } => {
            format!("xtop {top_level_xid}: subxacts:{}", join_xids(subtransactions))
        }
        Event::ZeroSlruPage { slru, page } => match slru {
            Slru::Xact => format!("ZEROPAGE page {page}"),
            Slru::CommitTimestamps => format!("ZEROPAGE {page}"),
            Slru::MultixactOffsets => format!("ZERO_OFF_PAGE {page}"),
            Slru::MultixactMembers => format!("ZERO_MEM_PAGE {page}"),
        },
        Event::TruncateXact { cutoff_page, oldest_xid, .. } => format!("page {cutoff_page}; oldestXact {oldest_xid}"),
        Event::TruncateCommitTimestamps { cutoff_page, oldest_xid } => {
            format!("pageno {cutoff_page}, oldestXid {oldest_xid}")
        }
        Event::CreateMultixact { multixact, offset, members } => {
            let member_list =
                join_items(members, |member| format!("{} ({}) ", member.xid, ["keysh", "sh"][member.status as usize]));
            format!("{multixact} offset {offset} nmembers {}: {member_list}", members.len())
        }
        Event::TruncateMultixacts { multixacts, members, .. } => {
            format!("offsets [{}, {}), members [{}, {})", multixacts.start, multixacts.end, members.start, members.end)
        }
        Event::CreateFork(file) => format!("CREATE {}", format_path(file.relation, file.fork)),
        Event::TruncateRelation(truncation) => {
            format!("{} to {} blocks", format_path(truncation.relation, Fork::Main), truncation.heap_block_count)
        }
        Event::CreateDatabase { directory: DatabaseDirectory { tablespace, database }, copy_from } => match copy_from {
            Some(source) => format!("copy dir {}/{} to {tablespace}/{database}", source.tablespace, source.database),
            None => format!("create dir {tablespace}/{database}"),
        },
        Event::DropDatabase { database, tablespaces } => {
            format!("DROP dir{}", join_items(tablespaces, |tablespace| format!(" {tablespace}/{database}")))
        }
        Event::CreateTablespace { tablespace, path } => format!("CREATE {tablespace} \"{}\"", path.escape_ascii()),
        Event::DropTablespace(tablespace) => format!("DROP {tablespace}"),
        Event::UpdateRelationMap { directory, contents } => {
            format!("database {} tablespace {} size {}", directory.database, directory.tablespace, contents.len())
        }
        Event::AcquireLocks(locks) => {
            join_items(locks, |lock| format!("xid {} db {} rel {} ", lock.xid, lock.database, lock.relation))
        }
        Event::RunningTransactions {
            next_xid,
            oldest_running_xid,
            latest_completed_xid,
            xids,
            subtransactions,
            ..
        } => {
            let counters = format!(
                "nextXid {next_xid} latestCompletedXid {latest_completed_xid} oldestRunningXid {oldest_running_xid}"
            );
            return Ok(vec![counters, join_xids(xids), join_xids(subtransactions)]);
        }
        Event::LogicalMessage { is_transactional, prefix, content, .. } => {
            let kind = if is_transactional { "MESSAGE transactional" } else { "MESSAGE non-transactional" };
            format!("{kind}, prefix \"{}\"; payload ({} bytes)", prefix.escape_ascii(), content.len())
        }
        Event::SetReplicationOrigin { origin, remote_lsn, is_forced } => {
            format!("set {origin}; lsn {remote_lsn}; force: {}", u8::from(is_forced))
        }
        Event::DropReplicationOrigin(origin) => format!("drop {origin}"),
        Event::RewriteMapping { relation, mappings, .. } => {
            const PG_CLASS: Oid = 1259;
            const MAPPING_SIZE: usize = 36;
            assert_eq!((relation, mappings.len() % MAPPING_SIZE), (PG_CLASS, 0));
            "REWRITE".to_owned()
        }
    };
    Ok(vec![text])
}

/// Returns every record type that `decode_event` accepts and that is not an access method's.
fn list_event_record_types() -> BTreeSet<(ResourceManager, u8)> {
    let mut main_data = [0; 128];
    // The prefix length of a logical message.
    main_data[8] = 1;
    let is_accepted = |&(manager, opcode): &(ResourceManager, u8)| {
        let bytes = RecordBuilder::new(manager, opcode, 0).build(&main_data);
        Record::parse(&bytes, Lsn::ZERO, Lsn::ZERO).unwrap().decode_event().is_ok()
    };
    let managers = (0..=8).chain([18, 19, 21]).map(ResourceManager);
    managers
        .flat_map(|manager| (0..16).map(move |index| (manager, manager.get_opcode(index << 4))))
        .filter(is_accepted)
        .collect()
}

/// Crashes the server so that its last record lacks its continuation.
fn crash_inside_record(server: &StockServer) -> Result<()> {
    let last_segment = server.run_sql(
        "SELECT pg_walfile_name(pg_logical_emit_message(false, 'torn', repeat('x', 2 << 20), flush => true))",
    )?;
    server.stop_server(StopMode::Immediate)?;
    Ok(fs::remove_file(server.get_data_directory().join("pg_wal").join(last_segment))?)
}

#[test]
fn records_and_events_agree_with_pg_waldump() -> Result<()> {
    let server = StockServer::create(install_postgres()?)?;
    server.run_initdb(&[])?;
    // Starts at the second segment of pg_xact, so that the first can be truncated.
    let mut reset_wal = server.get_installation().build_command("pg_resetwal");
    run_command(reset_wal.arg("--next-transaction-id=0x100000").arg(server.get_data_directory()))?;
    let start_lsn = read_control_file(&server)?.checkpoint_lsn;
    server.start_server(SETTINGS)?;
    server.run_sql(include_str!("events.sql"))?;
    wait_until_true(&server, "CHECKPOINT; SELECT NOT full_page_writes FROM pg_control_checkpoint()")?;
    crash_inside_record(&server)?;
    server.start_server(SETTINGS)?;
    server.stop_server(StopMode::Fast)?;
    let last_record_lsn = read_control_file(&server)?.checkpoint_lsn;

    let mut waldump = server.get_installation().build_command("pg_waldump");
    waldump.env("TZ", "UTC").arg("--path").arg(server.get_data_directory());
    let dump = run_command(waldump.args([format!("--start={start_lsn}"), format!("--end={last_record_lsn}")]))?;
    let wal = read_wal(&server, 1, start_lsn);
    let mut decoder = WalDecoder::new(start_lsn, SegmentSize::DEFAULT);
    let mut input = wal.as_slice();
    let mut unseen_types = list_event_record_types();
    for line in dump.lines() {
        let record = decoder.decode_record(&mut input)?.expect("the WAL has every record that pg_waldump prints");
        let RecordHeader { resource_manager, total_length, xid, .. } = record.header;
        let high_lsn = record.start_lsn.0 >> 32;
        let low_lsn = record.start_lsn.0 as u32;
        let mut expected_texts = describe_event(&record)?;
        expected_texts.push(format!("rmgr: {resource_manager} "));
        expected_texts.push(format!("/{total_length:6}, tx: {xid:10}, lsn: {high_lsn:X}/{low_lsn:08X}"));
        expected_texts.extend(record.iterate_blocks().map(|block| {
            let relation = block.file.relation;
            let fork = ["", " fork fsm", " fork vm", " fork init"][block.file.fork as usize];
            format!(
                "#{}: rel {}/{}/{}{fork} blk {}",
                block.id, relation.tablespace, relation.database, relation.number, block.block
            )
        }));
        for text in expected_texts {
            assert!(line.contains(&text), "{line:?} does not contain {text:?}");
        }
        unseen_types.remove(&(resource_manager, record.header.get_opcode()));
    }
    // Only the start recipes write NOOP, and their tests cover END_OF_RECOVERY.
    assert_eq!(Vec::from_iter(unseen_types), [(ResourceManager::XLOG, 0x20), (ResourceManager::XLOG, 0x90)]);
    Ok(())
}

#[test]
fn control_file_round_trips_and_refuses_other_versions() -> Result<()> {
    let server = StockServer::create(install_postgres()?)?;
    server.run_initdb(&["--wal-segsize=4"])?;
    let mut bytes = fs::read(server.get_data_directory().join(CONTROL_FILE_PATH))?;
    let control = ControlFile::parse(&bytes)?;
    assert_eq!(control.encode(), bytes);
    assert_eq!((control.state, control.data_checksum_version), (ClusterState::ShutDown, 1));
    assert_eq!(control.segment_size.get_byte_count(), 4 << 20);
    bytes[100] ^= 1;
    assert!(ControlFile::parse(&bytes).unwrap_err().message.contains("crc"));
    bytes[8..12].copy_from_slice(&1700u32.to_le_bytes());
    assert!(ControlFile::parse(&bytes).unwrap_err().message.contains("version 1700"));
    Ok(())
}
