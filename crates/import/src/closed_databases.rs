//! Lists the libraries of a source's database that allows no connections, from the file of its `pg_proc`.
//!
//! A row that cannot be decoded, or that may be dead, is skipped, because the user could not cure its refusal.

use std::collections::HashMap;
use std::time::Duration;

use branchline_postgres_format::{ByteReader, FIRST_NORMAL_XID, Oid, PageHeader, Xid, widen_xid};
use branchline_types::{PAGE_SIZE, Result, Secret};
use tokio::time::timeout;

use crate::connection::{SourceConnection, build_protocol_error, parse_column};
use crate::source::is_branchline_server;

const PG_PROC_OID: Oid = 1255;
const C_LANGUAGE_OID: Oid = 13;
const READ_BYTES: usize = 32 * PAGE_SIZE;
/// After this time the file is read as it is, so that a slow checkpoint cannot fail an import.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(15);

// `HeapTupleHeaderData`.
const INFOMASK_OFFSET: usize = 20;
const HEADER_LENGTH_OFFSET: usize = 22;
const NULL_BITMAP_OFFSET: usize = 23;
const HAS_NULL: u16 = 0x1;
const XMAX_LOCK_ONLY: u16 = 0x80;
const XMIN_COMMITTED: u16 = 0x100;
const XMAX_INVALID: u16 = 0x800;
const XMAX_IS_MULTI: u16 = 0x1000;

// `FormData_pg_proc`. `proargtypes` is the first column of variable length.
const PROLANG_OFFSET: usize = 76;
const PROARGTYPES_OFFSET: usize = 112;
const PROARGTYPES_INDEX: usize = 19;
const PROBIN_INDEX: usize = 26;

/// A version of a C function's row.
struct FunctionRow {
    library: String,
    /// `None` if the insertion is known to have committed.
    inserting_xid: Option<Xid>,
    deleting_xid: Option<Xid>,
}

pub async fn list_libraries(uri: &Secret, database_oid: &str) -> Result<Vec<String>> {
    let connection = &mut SourceConnection::connect(uri).await?;
    // The imported server reports a library that its host lacks.
    if is_branchline_server(connection).await? {
        return Ok(Vec::new());
    }
    flush_recent_changes(uri, database_oid).await?;
    let rows = read_function_rows(connection, database_oid).await?;
    let query = "SELECT pg_snapshot_xmax(pg_current_snapshot())";
    let next_xid: u64 = parse_column(connection.run_command(query).await?.first(), 0)?;
    let mut statuses = HashMap::new();
    let xids: Vec<_> = rows.iter().flat_map(|row| [row.inserting_xid, row.deleting_xid]).flatten().collect();
    for xid in xids {
        let full_xid = widen_xid(xid, next_xid);
        if full_xid < next_xid && !statuses.contains_key(&xid) {
            let [status] = connection.query_row(&format!("SELECT coalesce(pg_xact_status('{full_xid}'), '')")).await?;
            statuses.insert(xid, status);
        }
    }
    let has_status = |xid, expected: &str| statuses.get(&xid).is_some_and(|status| status == expected);
    let is_live = |row: &FunctionRow| {
        row.inserting_xid.is_none_or(|xid| has_status(xid, "committed"))
            && row.deleting_xid.is_none_or(|xid| has_status(xid, "aborted"))
    };
    Ok(rows.into_iter().filter(is_live).map(|row| row.library).collect())
}

/// The changes of a database that was open since the last checkpoint may be only in the source's shared buffers.
async fn flush_recent_changes(uri: &Secret, database_oid: &str) -> Result<()> {
    let mut connection = SourceConnection::connect(uri).await?;
    let query = format!(
        "SELECT datallowconn OR age(xmin) <= age(split_part(next_xid, ':', 2)::xid) \
        FROM pg_database, pg_control_checkpoint() WHERE oid = {database_oid}"
    );
    if connection.query_row(&query).await? == ["t"] {
        timeout(CHECKPOINT_TIMEOUT, connection.run_command("CHECKPOINT")).await.ok().transpose()?;
    }
    Ok(())
}

async fn read_function_rows(connection: &mut SourceConnection, database_oid: &str) -> Result<Vec<FunctionRow>> {
    let map = read_file_part(connection, &format!("base/{database_oid}/pg_filenode.map"), 0).await?;
    let path = format!("base/{database_oid}/{}", find_file_number(&map)?);
    let mut rows = Vec::new();
    for offset in (0..).step_by(READ_BYTES) {
        let bytes = read_file_part(connection, &path, offset).await?;
        for page in bytes.as_chunks::<PAGE_SIZE>().0 {
            rows.extend(
                (1..=page.get_item_count()).filter_map(|number| parse_function_row(page.get_item(number).ok()?)),
            );
        }
        if bytes.len() < READ_BYTES {
            break;
        }
    }
    Ok(rows)
}

async fn read_file_part(connection: &mut SourceConnection, path: &str, offset: usize) -> Result<Vec<u8>> {
    let query = format!("SELECT encode(pg_read_binary_file('{path}', {offset}, {READ_BYTES}), 'hex')");
    let [text] = connection.query_row(&query).await?;
    hex::decode(text).map_err(|_| build_protocol_error(path))
}

/// `map` has a magic number, a count, and then pairs of an OID and a file number.
fn find_file_number(map: &[u8]) -> Result<u32> {
    let mut reader = ByteReader::new(map);
    reader.skip_bytes(8)?;
    loop {
        if let (PG_PROC_OID, file_number) = (reader.read_value()?, reader.read_value()?) {
            return Ok(file_number);
        }
    }
}

/// Returns `None` for a function in another language.
fn parse_function_row(tuple: &[u8]) -> Option<FunctionRow> {
    let read_word = |offset: usize| Some(u32::from_le_bytes(*tuple.get(offset..)?.first_chunk()?));
    let infomask = read_word(INFOMASK_OFFSET)? as u16;
    let header_length = usize::from(*tuple.get(HEADER_LENGTH_OFFSET)?);
    let has_deletion = infomask & (XMAX_INVALID | XMAX_LOCK_ONLY) == 0;
    if read_word(header_length + PROLANG_OFFSET)? != C_LANGUAGE_OID || (has_deletion && infomask & XMAX_IS_MULTI != 0) {
        return None;
    }
    let mut offset = header_length + PROARGTYPES_OFFSET;
    let mut value = None;
    for index in PROARGTYPES_INDEX..=PROBIN_INDEX {
        let is_null = infomask & HAS_NULL != 0 && tuple.get(NULL_BITMAP_OFFSET + index / 8)? >> (index % 8) & 1 == 0;
        (value, offset) = if is_null { (None, offset) } else { parse_varlena(tuple, offset)? };
    }
    Some(FunctionRow {
        library: String::from_utf8(value?.to_vec()).ok()?,
        inserting_xid: read_word(0).filter(|xid| infomask & XMIN_COMMITTED == 0 && *xid >= FIRST_NORMAL_XID),
        deleting_xid: read_word(4).filter(|xid| has_deletion && *xid != 0),
    })
}

/// Returns the value at `offset`, unless it is compressed or in the TOAST table, and the offset of its end.
fn parse_varlena(tuple: &[u8], offset: usize) -> Option<(Option<&[u8]>, usize)> {
    const TOAST_POINTER_BYTES: usize = 18;
    match usize::from(*tuple.get(offset)?) {
        1 => Some((None, offset + TOAST_POINTER_BYTES)),
        header if header & 1 == 1 => {
            let end_offset = offset + (header >> 1);
            Some((tuple.get(offset + 1..end_offset), end_offset))
        }
        _ => {
            let offset = offset.next_multiple_of(4);
            let header = u32::from_le_bytes(*tuple.get(offset..)?.first_chunk()?) as usize;
            let end_offset = offset + (header >> 2);
            Some((tuple.get(offset + 4..end_offset).filter(|_| header & 3 == 0), end_offset))
        }
    }
}
