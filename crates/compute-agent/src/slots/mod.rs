//! Restores replication slots from the log, in which the shim versions them (journal/durable-slots.md).
//!
//! A primary starts with the slots in `pg_replslot`. A standby keeps their state in staging files until its promotion:
//! PostgreSQL reads slot files only at its start, and replay would invalidate a slot that does not advance.

pub mod pin;

use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use branchline_compute_shared::{
    FILL_WAL_PAGE_SQL, MappingFile, SharedServer, SlotChange, SlotLog, format_restore_slot_sql,
};
use branchline_page_protocol::{SLOT_LOG_PREFIX, SmallFile};
use branchline_postgres_format::{SLOT_DIRECTORY, SlotState};
use branchline_types::{BranchId, ErrorKind, Result};
use tokio_postgres::Client;
use tokio_postgres::error::Severity;

use crate::admin::{AdminSessions, convert_sql_error};
use crate::directory::ServerDirectory;

const STAGING_DIRECTORY: &str = "pg_logical";
const STAGING_SUFFIX: &str = ".slot";

/// The slots of a branch at a server's start.
pub struct LoggedSlots {
    slot_log: SlotLog,
    files: Vec<SmallFile>,
}

impl LoggedSlots {
    /// Removes the slots of all branches from `files`.
    pub fn take_from(files: &mut Vec<SmallFile>, branch: BranchId) -> Self {
        let files = files.extract_if(.., |file| file.path.starts_with(SLOT_LOG_PREFIX)).collect();
        Self { slot_log: SlotLog(branch), files }
    }

    fn iterate_changes(&self) -> impl Iterator<Item = SlotChange<'_>> {
        self.files.iter().filter_map(|file| self.slot_log.decode_change(&file.path, Some(&file.contents)))
    }

    pub fn list_states(&self) -> Result<Vec<SlotState>> {
        let mut slots = Vec::new();
        for change in self.iterate_changes() {
            if let SlotChange::SaveSlot { contents, .. } = change {
                slots.extend(SlotState::parse_file(contents)?);
            }
        }
        Ok(slots)
    }

    pub fn write_files(&self, server: &SharedServer, directory: &ServerDirectory, is_standby: bool) -> Result<()> {
        self.iterate_changes().try_for_each(|change| match change {
            SlotChange::SaveSlot { name, contents } if !is_standby => {
                directory.create_directory(&format!("{SLOT_DIRECTORY}/{name}"))?;
                directory.write_file(&SlotState::format_path(name), contents)
            }
            change => stage_change(server, directory, change),
        })
    }
}

/// Applies a change from the log to a standby's directory.
pub fn stage_change(server: &SharedServer, directory: &ServerDirectory, change: SlotChange) -> Result<()> {
    let format_staging_path = |name| format!("{STAGING_DIRECTORY}/{name}{STAGING_SUFFIX}");
    match change {
        SlotChange::SaveSlot { name, contents } => directory.write_file(&format_staging_path(name), contents),
        SlotChange::DropSlot { name } => directory.remove_file_if_present(&format_staging_path(name)),
        SlotChange::WriteChunk { path, offset, contents } => {
            let file = directory.open_for_update(path)?;
            file.write_all_at(contents, offset)?;
            // PostgreSQL verifies a snapshot itself.
            let Some(mapping) = MappingFile::parse(path) else { return Ok(()) };
            Ok(server.record_mapping_bytes(mapping, file.as_fd(), offset, contents)?)
        }
    }
}

/// Gives a standby its staged slots. Call it after the end of replay, and before the promotion lets it remove rows.
pub async fn install_slots(directory: &ServerDirectory, admin: &AdminSessions, session: &Client) -> Result<()> {
    let mut statements = Vec::new();
    for name in directory.list_file_names(STAGING_DIRECTORY)?.iter().filter(|name| name.ends_with(STAGING_SUFFIX)) {
        let path = format!("{STAGING_DIRECTORY}/{name}");
        let slot = SlotState::parse_file(&directory.read_file(&path)?)?;
        statements.extend(slot.map(|slot| format_restore_slot_sql(&hex::encode(slot.get_data()))));
        directory.remove_file_if_present(&path)?;
    }
    if statements.is_empty() {
        return Ok(());
    }
    let statements = statements.join(";");
    match session.batch_execute(&statements).await {
        // Replay has ended the session, for example at the drop of its database.
        Err(error) if error.as_db_error().is_none_or(|error| error.parsed_severity() == Some(Severity::Fatal)) => {
            admin.execute_statements(&statements).await
        }
        result => result.map_err(convert_sql_error),
    }
}

/// Call it on the primary after its replacement has started.
pub async fn prepare_switch(admin: &AdminSessions) -> Result<()> {
    // The replacement's first WAL page is partly fabricated. If it were promoted there, it would load that page into its
    // WAL buffers, from which WAL senders read. This statement also opens the session that the pause uses.
    admin.run_task(FILL_WAL_PAGE_SQL).await
}

pub fn has_slots(directory: &ServerDirectory) -> Result<bool> {
    Ok(!directory.list_file_names(SLOT_DIRECTORY)?.is_empty())
}

/// Returns the name and the state file of each of a primary's slots.
fn read_state_files(directory: &ServerDirectory) -> Result<Vec<(String, Vec<u8>)>> {
    let mut files = Vec::new();
    // A name with a suffix is a slot that is being created or dropped.
    for name in directory.list_file_names(SLOT_DIRECTORY)?.into_iter().filter(|name| !name.contains('.')) {
        files.extend(directory.read_file_if_present(&SlotState::format_path(&name))?.map(|contents| (name, contents)));
    }
    Ok(files)
}

/// Returns the main data of the `XLOG_NOOP` records that log the slots as the shutdown checkpoint saved them.
pub fn encode_final_states(directory: &ServerDirectory, branch: BranchId) -> Result<Vec<Vec<u8>>> {
    let mut records = Vec::new();
    for (name, contents) in read_state_files(directory)? {
        match SlotLog(branch)
            .encode_slot_change(&name, None, Some(&contents), |path| directory.read_file_if_present(path))
        {
            Err(error) if error.kind == ErrorKind::Corruption => {
                tracing::warn!(slot = name, %error, "the slot keeps its previously logged position");
            }
            result => records.extend(result?),
        }
    }
    Ok(records)
}
