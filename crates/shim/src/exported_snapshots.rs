//! The name of an exported snapshot ends with a random ID of its server.
//!
//! PostgreSQL's own name has only a process number and a counter. Servers start alike, so another server of the endpoint, or
//! the server after a swap, would import an unrelated snapshot of that name.
//!
//! PostgreSQL 18.6 exports no running XID of a standby's snapshot whose subtransactions have overflowed. An importer would
//! take open transactions for aborted, and set hint bits that say so, which a promotion makes permanent. So this module adds
//! the XIDs to the file. Its format has them only without the overflow flag, which the importer therefore sets afterwards.

#![allow(unsafe_code)]

use std::ffi::c_char;
use std::io::ErrorKind;
use std::sync::OnceLock;

use branchline_types::{Error, Result};

use crate::errors::{OBJECT_NOT_IN_PREREQUISITE_STATE, describe_storage_error, raise_error};
use crate::interception::builtins::intercept_builtins;
use crate::interception::{Call, Interception, define_interceptions};
use crate::postgres::sys::{self, SnapshotData};
use crate::postgres::{allocate_text, borrow_text};
use crate::server::get_server;
use crate::wal_sender::command::get_command;

static BUILTINS: &[Interception] = define_interceptions!(export_snapshot => [pg_export_snapshot]);
static SUFFIX: OnceLock<String> = OnceLock::new();

/// The number of hyphens in a name of PostgreSQL's.
const STOCK_HYPHEN_COUNT: usize = 2;
const MIN_STOCK_NAME_LENGTH: usize = "00000000-00000000-1".len();
const INCOMPLETE_ENDING: &str = "sof:1\nrec:1\n";
/// PostgreSQL ignores what follows the field `rec`.
const REPAIRED_ENDING: &str = "rec:1\nsof:1\n";

/// Runs in the postmaster.
pub fn install_hooks() -> Result<()> {
    let mut id = [0_u8; 8];
    // SAFETY: the length is the buffer's.
    if !unsafe { sys::pg_strong_random(id.as_mut_ptr().cast(), id.len()) } {
        return Err(Error::unavailable("pg_strong_random has failed"));
    }
    SUFFIX.get_or_init(|| format!("-{}", hex::encode_upper(id)));
    intercept_builtins(BUILTINS)
}

fn get_suffix() -> &'static str {
    SUFFIX.get().expect("the hooks are installed")
}

fn format_path(stock_name: &[u8]) -> String {
    format!("pg_snapshots/{}", String::from_utf8_lossy(stock_name))
}

fn raise_file_error(error: Error) -> ! {
    let (state, message) = describe_storage_error(sys::ERROR, &error);
    drop(error);
    raise_error(sys::ERROR, state, format!("cannot access an exported snapshot: {message}"))
}

/// No importer knows the name yet.
fn add_running_xids(stock_name: &[u8], xids: &[sys::TransactionId]) -> Result<()> {
    let path = format_path(stock_name);
    if let Some(start) = std::fs::read_to_string(&path)?.strip_suffix(INCOMPLETE_ENDING) {
        let lines = String::from_iter(xids.iter().map(|xid| format!("sxp:{xid}\n")));
        std::fs::write(&path, format!("{start}sof:0\nsxcnt:{}\n{lines}{REPAIRED_ENDING}", xids.len()))?;
    }
    Ok(())
}

/// PostgreSQL reports a missing file itself.
fn has_overflow_flag(stock_name: &[u8]) -> Result<bool> {
    if !stock_name.iter().all(|byte| byte.is_ascii_hexdigit() || *byte == b'-') || stock_name.is_empty() {
        return Ok(false);
    }
    match std::fs::read_to_string(format_path(stock_name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        text => Ok(text?.ends_with(REPAIRED_ENDING)),
    }
}

fn export_snapshot(call: Call) -> usize {
    // SAFETY: the function returns a text.
    unsafe {
        let name = sys::text_to_cstring(std::ptr::with_exposed_provenance(call.run_original()));
        let snapshot = sys::GetActiveSnapshot();
        if SnapshotData::takenDuringRecovery.read_value(snapshot) {
            let xids = match SnapshotData::subxcnt.read_value(snapshot) as usize {
                0 => &[],
                xid_count => std::slice::from_raw_parts(SnapshotData::subxip.read_value(snapshot), xid_count),
            };
            add_running_xids(borrow_text(name), xids).unwrap_or_else(|error| raise_file_error(error));
        }
        let name = allocate_text(&format!("{}{}", String::from_utf8_lossy(borrow_text(name)), get_suffix()));
        sys::cstring_to_text(name).expose_provenance()
    }
}

/// Returns what replaces the `DataRow` with `body`, if that has the name of a new slot's snapshot.
pub fn amend_slot_row(body: &[u8]) -> Option<Vec<u8>> {
    get_command().filter(|command| command.starts_with("CREATE_REPLICATION_SLOT"))?;
    let suffix = SUFFIX.get()?.as_bytes();
    // The column count, the slot's name and its LSN precede the snapshot's name, which can be null.
    let (_, columns) = split_column(body.get(size_of::<u16>()..)?)?;
    let (_, columns) = split_column(columns)?;
    let (name, later_columns) = split_column(columns)?;
    let length = ((name.len() + suffix.len()) as u32).to_be_bytes();
    Some([&body[..body.len() - columns.len()], &length, name, suffix, later_columns].concat())
}

/// Returns the first value of `columns` and the other columns, or `None` if that value is null.
fn split_column(columns: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, rest) = columns.split_first_chunk()?;
    rest.split_at_checked(i32::from_be_bytes(*length).try_into().ok()?)
}

/// Returns the name in a `SET TRANSACTION SNAPSHOT`.
unsafe fn find_imported_name(plan: *mut sys::PlannedStmt) -> Option<*mut c_char> {
    // SAFETY: a node starts with its tag. The grammar gives this statement one string, and only `RESET ALL` no name.
    unsafe {
        let statement = sys::PlannedStmt::utilityStmt.read_value(plan);
        if statement.cast::<sys::NodeTag>().read() != sys::T_VariableSetStmt
            || sys::VariableSetStmt::kind.read_value(statement.cast()) != sys::VAR_SET_MULTI
            || borrow_text(sys::VariableSetStmt::name.read_value(statement.cast())) != b"TRANSACTION SNAPSHOT"
        {
            return None;
        }
        let arguments = sys::VariableSetStmt::args.read_value(statement.cast());
        let constant = sys::List::elements.read_value(arguments).cast::<*mut u8>().read();
        Some(constant.add(sys::CONSTANT_STRING_OFFSET).cast::<*mut c_char>().read())
    }
}

/// Returns the statement to run. An import of this server's snapshot gets PostgreSQL's name, and another server's fails.
///
/// # Safety
/// `plan` is a utility statement.
pub unsafe fn resolve_imported_name(plan: *mut sys::PlannedStmt) -> *mut sys::PlannedStmt {
    // SAFETY: the statement can be cached, so only its copy changes.
    unsafe {
        let Some(name) = find_imported_name(plan).map(|name| borrow_text(name)) else { return plan };
        if let Some(stock_name) = name.strip_suffix(get_suffix().as_bytes()) {
            let copy = sys::copyObjectImpl(plan.cast()).cast();
            find_imported_name(copy).expect("the copy is equal").add(stock_name.len()).write(0);
            return copy;
        }
        // PostgreSQL reports a malformed name itself.
        let hyphen_count = name.iter().filter(|&&byte| byte == b'-').count();
        if get_server().is_replica() || (hyphen_count >= STOCK_HYPHEN_COUNT && name.len() >= MIN_STOCK_NAME_LENGTH) {
            let message = format!(
                "snapshot \"{}\" was not exported by this server: export and import it on an endpoint with at most one \
                 replica, and export it again after a swap or a failover",
                String::from_utf8_lossy(name)
            );
            raise_error(sys::ERROR, OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        plan
    }
}

/// Runs `run_statement`, and completes the snapshot if that imports one.
///
/// # Safety
/// `plan` is a result of `resolve_imported_name`.
pub unsafe fn wrap_utility_statement(plan: *mut sys::PlannedStmt, run_statement: impl FnOnce()) {
    // SAFETY: after an import, the transaction's only snapshot is the imported one.
    unsafe {
        let has_overflowed = find_imported_name(plan)
            .is_some_and(|name| has_overflow_flag(borrow_text(name)).unwrap_or_else(|error| raise_file_error(error)));
        run_statement();
        if has_overflowed {
            SnapshotData::suboverflowed.write_value(sys::GetTransactionSnapshot(), true);
        }
    }
}
