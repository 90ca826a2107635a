//! Starts stock servers from the files of the two start recipes.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};

use branchline_postgres_format::*;
use branchline_runtime::{StockServer, StopMode, run_command};
use branchline_types::{LogPosition, Lsn, PAGE_SIZE, Result};

use crate::{read_control_file, read_wal, wait_until_true};

const SEGMENT_SIZE: SegmentSize = SegmentSize::DEFAULT;
const SETTINGS: &[(&str, &str)] = &[("fsync", "off"), ("autovacuum", "off"), ("wal_keep_size", "1GB")];
const NOOP: u8 = 0x20;

/// Replaces the server's WAL and control file.
fn install_files(server: &StockServer, files: &[SparseFile]) -> Result<()> {
    let data_directory = server.get_data_directory();
    fs::remove_dir_all(data_directory.join("pg_wal"))?;
    fs::create_dir(data_directory.join("pg_wal"))?;
    for SparseFile { path, length, extents } in files {
        let file = File::create(data_directory.join(path))?;
        file.set_len(*length)?;
        extents.iter().try_for_each(|(offset, bytes)| file.write_all_at(bytes, *offset))?;
    }
    Ok(())
}

/// Returns the position after the last record that the server has written.
fn find_wal_end(server: &StockServer) -> Result<LogPosition> {
    let start_lsn = read_control_file(server)?.checkpoint_lsn;
    let mut decoder = WalDecoder::new(start_lsn, SEGMENT_SIZE);
    let wal = read_wal(server, 1, start_lsn);
    let mut input = wal.as_slice();
    while let Ok(Some(_)) = decoder.decode_record(&mut input) {}
    Ok(decoder.get_position())
}

/// Returns the position of an imagined WAL that continues `position` to `distance` bytes before an aligned LSN.
fn advance_position(identity: WalIdentity, position: LogPosition, alignment: u64, distance: u64) -> LogPosition {
    let target_lsn = Lsn((position.lsn.0 + 2 * PAGE_SIZE as u64).next_multiple_of(alignment) - distance);
    let mut encoder = WalEncoder::new(identity, position);
    while encoder.get_position().lsn < target_lsn {
        // Records of 32 bytes remove the remainder that records of 24 bytes would leave on the last page.
        let remaining_length = target_lsn - encoder.get_position().lsn;
        let is_padded = remaining_length < 1000 && !remaining_length.is_multiple_of(24);
        encoder.append_record(ResourceManager::XLOG, NOOP, 0, if is_padded { &[0] } else { &[] });
    }
    assert_eq!(encoder.get_position().lsn, target_lsn);
    encoder.get_position()
}

#[test]
fn primary_continues_the_log_at_page_and_segment_boundaries() -> Result<()> {
    let server = StockServer::start_new(SETTINGS)?;
    server.run_sql("CREATE TABLE starts (id int)")?;
    let mut start_count = 0;
    // The checkpoint starts at a boundary, splits in its header, splits in its body, ends at one, or is clear of it.
    for alignment in [PAGE_SIZE as u64, SEGMENT_SIZE.get_byte_count()] {
        for distance in [0, 8, 64, 120, 4000] {
            server.stop_server(StopMode::Fast)?;
            let control = read_control_file(&server)?;
            let position = advance_position(control.get_wal_identity(), find_wal_end(&server)?, alignment, distance);
            let start = build_primary_start(&control, position)?;
            install_files(&server, &start.files)?;
            server.start_server(SETTINGS)?;
            server.run_sql("INSERT INTO starts VALUES (1)")?;
            start_count += 1;

            let log = [start.wal, read_wal(&server, 1, start.end.lsn)].concat();
            let end = find_last_whole_record(position, SEGMENT_SIZE, &log);
            assert!(end.commit_time > position.commit_time, "the log from {position:?} ends at {end:?}");
            // Crash recovery starts from the synthesized checkpoint.
            server.stop_server(StopMode::Immediate)?;
            server.start_server(SETTINGS)?;
            assert_eq!(server.run_sql("SELECT count(*) FROM starts")?, start_count.to_string());
        }
    }
    Ok(())
}

/// Returns a stopped standby at the end of `primary`'s WAL. `primary` must be idle since a checkpoint.
fn create_standby(
    primary: &StockServer,
    running_xids: &[RunningXid],
    locks: &[StandbyLock],
) -> Result<(StockServer, LogPosition)> {
    let standby = StockServer::create(primary.get_installation().clone())?;
    let mut copy = Command::new("cp");
    run_command(
        copy.args(["--archive", "--no-target-directory"])
            .arg(primary.get_data_directory())
            .arg(standby.get_data_directory()),
    )?;
    fs::remove_file(standby.get_data_directory().join("postmaster.pid"))?;
    let position = find_wal_end(&standby)?;
    install_files(&standby, &build_standby_start(&read_control_file(&standby)?, position, running_xids, locks)?)?;
    Ok((standby, position))
}

#[test]
fn standby_sees_open_transactions_commit_and_promotes() -> Result<()> {
    // The last record is a checkpoint, a segment switch, or longer than a segment.
    let long_message = "SELECT pg_logical_emit_message(false, 'long', repeat('x', 2 << 20), flush => true)";
    for last_statement in ["", "SELECT pg_switch_wal()", long_message] {
        let primary = StockServer::start_new(SETTINGS)?;
        primary.run_sql("CREATE TABLE items (id int); CREATE TABLE locked_items (id int);")?;
        let first_xid: Xid = primary.run_sql("SELECT pg_current_xact_id()")?.parse::<Xid>().unwrap() + 1;
        let mut session = primary.build_client_command("psql").stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
        let mut session_input = session.stdin.take().unwrap();
        let insertions = "SAVEPOINT step; INSERT INTO items VALUES (1);".repeat(100);
        writeln!(session_input, "BEGIN; LOCK TABLE locked_items; {insertions} SELECT pg_advisory_lock(1);")?;
        wait_until_true(&primary, "SELECT count(*) = 1 FROM pg_locks WHERE locktype = 'advisory'")?;
        let relation = primary.run_sql("SELECT 'locked_items'::regclass::oid")?.parse().unwrap();
        primary.run_sql(&format!("CHECKPOINT; {last_statement}"))?;

        // The primary has logged the assignment of the first 64 subtransactions.
        let build_xid = |index| RunningXid {
            xid: first_xid + index,
            top_level_xid: (1..=64).contains(&index).then_some(first_xid),
        };
        let running_xids: Vec<_> = (0..=100).map(build_xid).collect();
        let (standby, position) =
            create_standby(&primary, &running_xids, &[StandbyLock { xid: first_xid, database: 5, relation }])?;
        let connection =
            format!("host={} port={} user=postgres", primary.get_directory().display(), primary.get_port());
        standby.start_server(&[SETTINGS, &[("primary_conninfo", &connection)]].concat())?;
        assert_eq!(standby.run_sql("SELECT count(*) FROM items")?, "0");
        assert!(
            standby.run_sql("SET lock_timeout = 1; TABLE locked_items").unwrap_err().message.contains("lock timeout")
        );

        writeln!(session_input, "COMMIT;")?;
        drop(session_input);
        assert!(session.wait()?.success());
        wait_until_true(&standby, "SELECT count(*) = 100 FROM items")?;
        standby.run_sql("TABLE locked_items; SELECT pg_promote(wait => false)")?;
        wait_until_true(&standby, "SELECT NOT pg_is_in_recovery()")?;
        standby.run_sql("INSERT INTO items VALUES (2)")?;

        let mut decoder = WalDecoder::resume_at(position, SEGMENT_SIZE);
        let wal = read_wal(&standby, 2, position.lsn);
        let mut input = wal.as_slice();
        while let Some(record) = decoder.decode_record(&mut input)? {
            if let Event::EndOfRecovery { timeline, previous_timeline } = record.decode_event()? {
                assert_eq!((previous_timeline, timeline), (1, 2));
                break;
            }
        }
        assert!(
            find_last_whole_record(decoder.get_position(), SEGMENT_SIZE, input).commit_time
                > decoder.get_position().commit_time
        );
    }
    Ok(())
}
