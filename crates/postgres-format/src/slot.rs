//! The state file of a replication slot.

use branchline_types::{Error, Lsn, Result};

use crate::bytes::compute_crc32c;

pub const SLOT_DIRECTORY: &str = "pg_replslot";

const STATE_MAGIC: u32 = 0x0105_1CA1;
const SNAPSHOT_MAGIC: u32 = 0x51A1_E001;
/// A state file has this header, and then a `ReplicationSlotPersistentData`, to which the offsets below refer.
const HEADER_BYTES: usize = 16;
const DATA_BYTES: usize = 184;
const DATABASE_OFFSET: usize = 64;
const PERSISTENCY_OFFSET: usize = 68;
const RESTART_LSN_OFFSET: usize = 80;
const INVALIDATION_OFFSET: usize = 88;

#[derive(Clone, Copy)]
pub struct SlotState([u8; DATA_BYTES]);

impl SlotState {
    /// Returns `None` for a slot that ends with its session.
    pub fn parse_file(contents: &[u8]) -> Result<Option<Self>> {
        Ok(Some(Self::parse_any_file(contents)?).filter(Self::is_persistent))
    }

    /// Also returns a temporary slot, and one that is being created.
    pub fn parse_any_file(contents: &[u8]) -> Result<Self> {
        verify_checksum(contents, STATE_MAGIC, "state")?;
        let data = contents.get(HEADER_BYTES..).and_then(|data| data.try_into().ok());
        let build_error = || Error::corruption(format!("a replication slot's file has {} bytes", contents.len()));
        Ok(Self(data.ok_or_else(build_error)?))
    }

    pub fn is_persistent(&self) -> bool {
        self.0[PERSISTENCY_OFFSET] == 0
    }

    /// `contents` are those of the file at [`Self::format_snapshot_path`].
    pub fn verify_snapshot_file(contents: &[u8]) -> Result<()> {
        verify_checksum(contents, SNAPSHOT_MAGIC, "snapshot")
    }

    /// Tells whether `contents` describe a slot that ends with its session. A slot that is being created does not.
    pub fn is_temporary_file(contents: &[u8]) -> bool {
        const TEMPORARY: u8 = 2;
        contents.get(HEADER_BYTES + PERSISTENCY_OFFSET) == Some(&TEMPORARY)
    }

    pub fn format_path(slot_name: &str) -> String {
        format!("{SLOT_DIRECTORY}/{slot_name}/state")
    }

    /// Returns the `ReplicationSlotPersistentData`.
    pub fn get_data(&self) -> &[u8] {
        &self.0
    }

    pub fn is_logical(&self) -> bool {
        self.0[DATABASE_OFFSET..PERSISTENCY_OFFSET] != [0; 4]
    }

    /// Returns `None` if the slot retains no WAL.
    pub fn get_restart_lsn(&self) -> Option<Lsn> {
        let lsn = u64::from_le_bytes(*self.0[RESTART_LSN_OFFSET..].first_chunk().expect("the offset is a field's"));
        (lsn != 0 && self.0[INVALIDATION_OFFSET] == 0).then_some(Lsn(lsn))
    }

    /// Returns the path of the snapshot from which decoding resumes. Without it, decoding would wait for a new
    /// consistent point and skip the commits before that. A slot that has never advanced has no such file.
    pub fn format_snapshot_path(&self) -> Option<String> {
        let Lsn(lsn) = self.get_restart_lsn().filter(|_| self.is_logical())?;
        Some(format!("pg_logical/snapshots/{:X}-{:X}.snap", lsn >> 32, lsn as u32))
    }
}

/// State files and snapshots both start with a magic number, and the CRC of all bytes after that CRC.
fn verify_checksum(contents: &[u8], magic: u32, file_kind: &str) -> Result<()> {
    match contents.split_first_chunk::<8>() {
        Some((header, data)) if header == [magic, compute_crc32c(data)].map(u32::to_le_bytes).as_flattened() => Ok(()),
        _ => Err(Error::corruption(format!("a replication slot's {file_kind} file has a wrong magic number or CRC"))),
    }
}
