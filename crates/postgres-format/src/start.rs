//! The files from which stock PostgreSQL starts at any record boundary, without replaying earlier WAL.
//!
//! Both recipes take a control file whose checkpoint holds the counters and the timeline at that boundary. The caller
//! supplies the rest of the data directory as of the same boundary.

use std::collections::BTreeMap;

use branchline_types::{Error, LogPosition, Lsn, PAGE_SIZE, Result};

use crate::event::RunningTransactionsHeader;
use crate::wal::{MAX_RECORD_LENGTH, standby_opcode, xact_opcode, xlog_opcode};
use crate::{CONTROL_FILE_PATH, CheckPoint, ClusterState, ControlFile, FIRST_NORMAL_XID, Packed, RECORD_HEADER_SIZE};
use crate::{RecordBuilder, ResourceManager, SegmentSize, StandbyLock, WalEncoder, WalIdentity, Xid};
use crate::{align_to_eight, ensure_valid};

/// A file whose bytes outside `extents` are zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SparseFile {
    /// Relative to the data directory.
    pub path: String,
    pub length: u64,
    /// Offsets and contents, ascending and without overlap.
    pub extents: Vec<(u64, Vec<u8>)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrimaryStart {
    /// The control file and WAL segments. The segments' bytes before the start position are fabricated.
    pub files: Vec<SparseFile>,
    /// The stream's bytes from the start position to `end`. They must be appended to the branch's log.
    pub wal: Vec<u8>,
    /// Where the server writes its first record.
    pub end: LogPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunningXid {
    pub xid: Xid,
    /// Set for a subtransaction that the WAL has assigned to its top-level transaction.
    pub top_level_xid: Option<Xid>,
}

/// Continues the WAL with a shutdown checkpoint, so that the server starts read-write without recovery. Transactions
/// that are open at `position` count as aborted, unless they are prepared.
pub fn build_primary_start(control: &ControlFile, position: LogPosition) -> Result<PrimaryStart> {
    validate_position(position, control.segment_size)?;
    let mut encoder = WalEncoder::new(control.get_wal_identity(), position);
    // The server loads an unfinished last page into its WAL buffers, and WAL senders read from those. So the page with
    // the fabricated bytes must be finished.
    let page_remainder = (position.lsn.0.next_multiple_of(PAGE_SIZE as u64) - position.lsn.0) as usize;
    if page_remainder > align_to_eight(encode_checkpoint(&control.checkpoint, xlog_opcode::CHECKPOINT_SHUTDOWN).len()) {
        encoder.append_encoded_record(RecordBuilder::build_noop(page_remainder));
    }
    let checkpoint_lsn = control.segment_size.skip_page_header(encoder.get_position().lsn);
    let checkpoint = derive_checkpoint(control, checkpoint_lsn, 0);
    let end = encoder.append_encoded_record(encode_checkpoint(&checkpoint, xlog_opcode::CHECKPOINT_SHUTDOWN));
    let wal = encoder.take_bytes();
    let mut files = build_segment_files(control.get_wal_identity(), position.lsn, &wal);
    files.push(build_control_file(control, ClusterState::ShutDown, checkpoint, Lsn::ZERO));
    Ok(PrimaryStart { files, wal, end })
}

/// Fabricates WAL that ends at `position`, so that the server starts as a hot standby and then replays the real stream.
///
/// `running_xids` are all unfinished XIDs below the checkpoint's `next_xid`, including subtransactions and XIDs that
/// never appeared in WAL. For those without a `top_level_xid`, the standby has capacity for 65 per process slot.
/// `locks` are their locks. Received WAL overwrites the fabricated records, so the files are good for one start.
pub fn build_standby_start(
    control: &ControlFile,
    position: LogPosition,
    running_xids: &[RunningXid],
    locks: &[StandbyLock],
) -> Result<Vec<SparseFile>> {
    let segment_size = control.segment_size;
    validate_position(position, segment_size)?;
    let next_xid = control.checkpoint.next_xid as Xid;
    let oldest_running_xid = running_xids
        .iter()
        .map(|running| running.xid)
        .max_by_key(|&xid| next_xid.wrapping_sub(xid))
        .unwrap_or(next_xid);
    let mut xids_by_parent = BTreeMap::<_, Vec<_>>::new();
    running_xids.iter().for_each(|running| xids_by_parent.entry(running.top_level_xid).or_default().push(running.xid));
    let unassigned_xids = xids_by_parent.remove(&None).unwrap_or_default();
    // A shutdown checkpoint would make the standby treat the running transactions as aborted.
    let encode_online_checkpoint = |checkpoint| encode_checkpoint(&checkpoint, xlog_opcode::CHECKPOINT_ONLINE);
    let mut records = vec![
        encode_online_checkpoint(control.checkpoint),
        encode_locks(locks),
        encode_running_transactions(next_xid, oldest_running_xid, &unassigned_xids),
    ];
    // Replay stores the parents in `pg_subtrans`, and marks snapshots as overflowed so that they look there. The list of
    // running transactions would reset that mark, so it comes first.
    records.extend(xids_by_parent.into_iter().filter_map(|(parent, xids)| Some(encode_assignment(parent?, &xids))));
    let prefix_length = records.iter().map(|record| align_to_eight(record.len()) as u64).sum();
    let last_record_offset = convert_to_record_offset(position.last_record_lsn, segment_size);
    let checkpoint_lsn =
        last_record_offset.checked_sub(prefix_length).map(|offset| convert_to_lsn(offset, segment_size)).ok_or_else(
            || Error::refused(format!("{prefix_length} bytes of standby state do not fit before {position:?}")),
        )?;
    // A change of this setting would be logged before the record that marks the start of the promoted server's timeline.
    let checkpoint =
        CheckPoint { full_page_writes: false, ..derive_checkpoint(control, checkpoint_lsn, oldest_running_xid) };
    records[0] = encode_online_checkpoint(checkpoint);
    // A stand-in for the last real record, which the next real record links to.
    let last_record_length = convert_to_record_offset(position.lsn, segment_size) - last_record_offset;
    ensure_valid!(last_record_length <= MAX_RECORD_LENGTH as u64, "the last record of {position:?} is too long");
    records.push(RecordBuilder::build_noop(last_record_length as usize));

    let mut encoder = WalEncoder::new(
        control.get_wal_identity(),
        LogPosition { lsn: checkpoint_lsn, last_record_lsn: Lsn::ZERO, ..position },
    );
    for record in records {
        encoder.append_encoded_record(record);
    }
    assert_eq!(encoder.get_position(), position, "fabricated WAL must end at the start position");
    let mut files = build_segment_files(control.get_wal_identity(), checkpoint_lsn, &encoder.take_bytes());
    files.push(build_control_file(control, ClusterState::ShutDownInRecovery, checkpoint, position.lsn));
    files.push(SparseFile { path: "standby.signal".to_owned(), length: 0, extents: Vec::new() });
    Ok(files)
}

fn validate_position(position: LogPosition, segment_size: SegmentSize) -> Result<()> {
    let LogPosition { lsn, last_record_lsn, .. } = position;
    let get_page_offset = |lsn: Lsn| lsn.0 as usize % PAGE_SIZE;
    let is_record_start =
        |lsn: Lsn| lsn.0.is_multiple_of(8) && get_page_offset(lsn) >= segment_size.get_page_header_size(lsn);
    let is_record_end = get_page_offset(lsn) == 0 || is_record_start(lsn) && is_record_start(Lsn(lsn.0 - 8));
    let get_offset = |lsn| convert_to_record_offset(lsn, segment_size);
    ensure_valid!(
        is_record_start(last_record_lsn)
            && is_record_end
            && get_offset(last_record_lsn) + RECORD_HEADER_SIZE as u64 <= get_offset(lsn),
        "lsn={lsn} and last_record_lsn={last_record_lsn} are not the end and the start of a record"
    );
    Ok(())
}

/// Returns the record bytes that fit on a segment's first page, on another page, and in a segment.
fn get_capacities(segment_size: SegmentSize) -> (u64, u64, u64) {
    let get_capacity = |page_lsn| (PAGE_SIZE - segment_size.get_page_header_size(Lsn(page_lsn))) as u64;
    let first_page = get_capacity(0);
    let other_page = get_capacity(PAGE_SIZE as u64);
    (first_page, other_page, first_page + other_page * (segment_size.get_byte_count() / PAGE_SIZE as u64 - 1))
}

/// Returns the number of stream bytes before `lsn` that are not page headers.
fn convert_to_record_offset(lsn: Lsn, segment_size: SegmentSize) -> u64 {
    let (first_page, other_page, segment) = get_capacities(segment_size);
    let page_index = (lsn - segment_size.get_segment_start(lsn)) / PAGE_SIZE as u64;
    let in_earlier_pages =
        page_index.checked_sub(1).map_or(0, |other_page_count| first_page + other_page_count * other_page);
    let in_page = (lsn.0 as usize % PAGE_SIZE).saturating_sub(segment_size.get_page_header_size(lsn));
    lsn.0 / segment_size.get_byte_count() * segment + in_earlier_pages + in_page as u64
}

/// Inverts `convert_to_record_offset`. The result is never inside a page header.
fn convert_to_lsn(record_offset: u64, segment_size: SegmentSize) -> Lsn {
    let (first_page, other_page, segment) = get_capacities(segment_size);
    let in_segment = record_offset % segment;
    let (page_index, in_page) = match in_segment.checked_sub(first_page) {
        Some(rest) => (1 + rest / other_page, rest % other_page),
        None => (0, in_segment),
    };
    let page_lsn = Lsn(record_offset / segment * segment_size.get_byte_count() + page_index * PAGE_SIZE as u64);
    segment_size.skip_page_header(page_lsn) + in_page
}

fn derive_checkpoint(control: &ControlFile, checkpoint_lsn: Lsn, oldest_active_xid: Xid) -> CheckPoint {
    let previous_timeline = control.checkpoint.timeline;
    CheckPoint { redo: checkpoint_lsn, previous_timeline, oldest_active_xid, ..control.checkpoint }
}

fn encode_checkpoint(checkpoint: &CheckPoint, opcode: u8) -> Vec<u8> {
    let mut main_data = Vec::new();
    checkpoint.append_to(&mut main_data);
    RecordBuilder::new(ResourceManager::XLOG, opcode, 0).build(&main_data)
}

fn encode_locks(locks: &[StandbyLock]) -> Vec<u8> {
    let mut main_data = (locks.len() as u32).to_le_bytes().to_vec();
    locks.iter().for_each(|lock| lock.append_to(&mut main_data));
    RecordBuilder::new(ResourceManager::STANDBY, standby_opcode::LOCK, 0).build(&main_data)
}

fn encode_assignment(top_level_xid: Xid, subtransactions: &[Xid]) -> Vec<u8> {
    let header = [top_level_xid, subtransactions.len() as u32];
    let main_data: Vec<u8> = header.iter().chain(subtransactions).flat_map(|word| word.to_le_bytes()).collect();
    RecordBuilder::new(ResourceManager::XACT, xact_opcode::ASSIGNMENT, 0).build(&main_data)
}

fn encode_running_transactions(next_xid: Xid, oldest_running_xid: Xid, running_xids: &[Xid]) -> Vec<u8> {
    let header = RunningTransactionsHeader {
        xid_count: running_xids.len() as u32,
        subtransaction_count: 0,
        has_overflowed: false,
        next_xid,
        oldest_running_xid,
        latest_completed_xid: if next_xid > FIRST_NORMAL_XID { next_xid - 1 } else { Xid::MAX },
    };
    let mut main_data = Vec::new();
    header.append_to(&mut main_data);
    running_xids.iter().for_each(|xid| xid.append_to(&mut main_data));
    RecordBuilder::new(ResourceManager::STANDBY, standby_opcode::RUNNING_TRANSACTIONS, 0).build(&main_data)
}

fn build_control_file(
    template: &ControlFile,
    state: ClusterState,
    checkpoint: CheckPoint,
    min_recovery_lsn: Lsn,
) -> SparseFile {
    let mut control = template.clone();
    (control.state, control.min_recovery_lsn) = (state, min_recovery_lsn);
    (control.checkpoint_lsn, control.checkpoint) = (checkpoint.redo, checkpoint);
    let contents = control.encode();
    SparseFile { path: CONTROL_FILE_PATH.to_owned(), length: contents.len() as u64, extents: vec![(0, contents)] }
}

/// Returns the segments that hold `wal` at `start_lsn`. PostgreSQL also validates the headers of the first segment's
/// first page and of the page that contains `start_lsn`, so those are added.
fn build_segment_files(identity: WalIdentity, start_lsn: Lsn, mut wal: &[u8]) -> Vec<SparseFile> {
    let WalIdentity { segment_size, timeline, .. } = identity;
    let first_segment_lsn = segment_size.get_segment_start(start_lsn);
    let mut page_lsns = vec![first_segment_lsn, Lsn(start_lsn.0 - start_lsn.0 % PAGE_SIZE as u64)];
    page_lsns.dedup();
    let mut extents = Vec::new();
    for page_lsn in page_lsns.into_iter().filter(|&page_lsn| page_lsn < start_lsn) {
        let mut header = Vec::new();
        identity.append_page_header(page_lsn, 0, &mut header);
        extents.push((page_lsn - first_segment_lsn, header));
    }
    let mut files = Vec::new();
    let mut lsn = start_lsn;
    let length = segment_size.get_byte_count();
    while !wal.is_empty() {
        let offset = lsn - segment_size.get_segment_start(lsn);
        let contents;
        (contents, wal) = wal.split_at(wal.len().min((length - offset) as usize));
        extents.push((offset, contents.to_vec()));
        let path = format!("pg_wal/{}", segment_size.format_file_name(timeline, lsn));
        files.push(SparseFile { path, length, extents: std::mem::take(&mut extents) });
        lsn += contents.len() as u64;
    }
    files
}
