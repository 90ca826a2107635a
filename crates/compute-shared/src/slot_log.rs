//! The representation of replication slots as versioned small files in the log (journal/durable-slots.md).
//!
//! ```text
//! branchline/slots/BRANCH/GROUP/PATH/OFFSET
//! ```
//!
//! `PATH` is relative to the data directory, and the small file holds its bytes from `OFFSET`. `GROUP` is the name of
//! the slot that needs the file, so one record deletes a slot. A server ignores the files of every other `BRANCH`,
//! so a new branch inherits no slot.

use branchline_page_protocol::{SLOT_LOG_PREFIX, encode_file_change};
use branchline_postgres_format::SlotState;
use branchline_types::{BranchId, Result};

/// The group of rewrite mappings, which all logical slots share. No slot's name contains a hyphen.
const MAPPING_GROUP: &str = "rewrite-mappings";
const CHUNK_BYTES: usize = 256 << 10;
/// The drop of a logical slot leaves an empty file with this prefix and the slot's name in the shared directory, because the
/// agent's polls can miss a short-lived slot.
pub const DROPPED_SLOT_PREFIX: &str = "dropped-slot-";

/// The main data of `XLOG_NOOP` records. The log is consistent after each of them.
type Records = Vec<Vec<u8>>;

/// Encodes and decodes the slot files of one branch.
#[derive(Clone, Copy)]
pub struct SlotLog(pub BranchId);

#[derive(Debug, PartialEq, Eq)]
pub enum SlotChange<'a> {
    SaveSlot {
        name: &'a str,
        contents: &'a [u8],
    },
    DropSlot {
        name: &'a str,
    },
    /// Writes a part of a snapshot or of a rewrite mapping.
    WriteChunk {
        path: &'a str,
        offset: u64,
        contents: &'a [u8],
    },
}

impl SlotLog {
    fn format_group_path(self, group: &str) -> String {
        format!("{SLOT_LOG_PREFIX}{}/{group}", self.0)
    }

    /// `contents` is `None` for a deletion.
    fn encode_file(self, group: &str, path: &str, contents: Option<&[u8]>) -> Result<Records> {
        let path = format!("{}/{path}", self.format_group_path(group));
        let Some(contents) = contents else { return Ok(vec![encode_file_change(&path, None)?]) };
        let chunks = contents.chunks(CHUNK_BYTES).enumerate();
        chunks
            .map(|(index, chunk)| encode_file_change(&format!("{path}/{}", index * CHUNK_BYTES), Some(chunk)))
            .collect()
    }

    /// Returns one record that deletes every slot of the branch.
    pub fn encode_deletion_of_all_slots(self) -> Result<Vec<u8>> {
        encode_file_change(&format!("{SLOT_LOG_PREFIX}{}", self.0), None)
    }

    pub fn encode_mapping(self, path: &str, contents: Option<&[u8]>) -> Result<Records> {
        self.encode_file(MAPPING_GROUP, path, contents)
    }

    /// Encodes a change of the state file of the slot `name`. `None` stands for an absent file, also in the result of
    /// `read_file`. A slot that ends with its session counts as absent. It fails if `new_file` or its snapshot is
    /// corrupt, so the log keeps the previous version of the slot, from which the next server can decode.
    pub fn encode_slot_change(
        self,
        name: &str,
        old_file: Option<&[u8]>,
        new_file: Option<&[u8]>,
        read_file: impl Fn(&str) -> Result<Option<Vec<u8>>>,
    ) -> Result<Records> {
        // A corrupt `old_file` must not prevent the save or the drop that replaces it.
        let old_state = old_file.and_then(|file| SlotState::parse_file(file).transpose());
        let Some(new_state) = new_file.map_or(Ok(None), SlotState::parse_file)? else {
            return old_state.iter().map(|_| encode_file_change(&self.format_group_path(name), None)).collect();
        };
        let mut records = Records::new();
        let old_snapshot_path = old_state.and_then(|state| state.ok()?.format_snapshot_path());
        let new_snapshot_path = new_state.format_snapshot_path();
        let has_new_snapshot = old_snapshot_path != new_snapshot_path;
        if let Some(path) = new_snapshot_path.filter(|_| has_new_snapshot)
            && let Some(contents) = read_file(&path)?
        {
            SlotState::verify_snapshot_file(&contents)?;
            records.extend(self.encode_file(name, &path, Some(&contents))?);
        }
        if old_file != new_file {
            records.extend(self.encode_file(name, &SlotState::format_path(name), new_file)?);
        }
        if let Some(path) = old_snapshot_path.filter(|_| has_new_snapshot) {
            records.extend(self.encode_file(name, &path, None)?);
        }
        Ok(records)
    }

    /// Returns `None` for other small files, and for the deletion of a snapshot or a mapping: a server's own
    /// checkpoints remove those that it does not need.
    pub fn decode_change<'a>(self, logged_path: &'a str, contents: Option<&'a [u8]>) -> Option<SlotChange<'a>> {
        let path = logged_path.strip_prefix(&self.format_group_path(""))?;
        let Some((group, path)) = path.split_once('/') else { return Some(SlotChange::DropSlot { name: path }) };
        let (path, offset) = path.rsplit_once('/')?;
        Some(if path == SlotState::format_path(group) {
            SlotChange::SaveSlot { name: group, contents: contents? }
        } else {
            SlotChange::WriteChunk { path, offset: offset.parse().ok()?, contents: contents? }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use branchline_page_protocol::decode_file_change;
    use branchline_types::DatabaseId;

    use super::*;

    fn build_logical_state_file(restart_lsn: u8) -> Vec<u8> {
        const DATABASE_INDEX: usize = 80;
        const RESTART_LSN_INDEX: usize = 96;
        let mut file = [0; 200];
        file[DATABASE_INDEX] = 5;
        file[RESTART_LSN_INDEX] = restart_lsn;
        add_checksum(0x0105_1CA1, &file[8..])
    }

    fn add_checksum(magic: u32, data: &[u8]) -> Vec<u8> {
        [&magic.to_le_bytes(), &branchline_postgres_format::compute_crc32c(data).to_le_bytes(), data].concat()
    }

    #[test]
    fn slot_has_its_whole_snapshot_after_every_record() {
        let slot_log = SlotLog(BranchId::new(DatabaseId(1), 1));
        let snapshot: Vec<u8> = (0..12 * CHUNK_BYTES + 1).map(|index| (index % 251) as u8).collect();
        let snapshot = add_checksum(0x51A1_E001, &snapshot);
        let versions = [None, Some(build_logical_state_file(8)), Some(build_logical_state_file(16)), None];
        let mut files = BTreeMap::<String, Vec<u8>>::new();
        let mut restart_lsns = Vec::new();
        for pair in versions.windows(2) {
            let read_file = |_: &str| Ok(Some(snapshot.clone()));
            for record in slot_log.encode_slot_change("a", pair[0].as_deref(), pair[1].as_deref(), read_file).unwrap() {
                let change = decode_file_change(&record).unwrap().unwrap();
                match change.contents {
                    Some(contents) => _ = files.insert(change.path.to_owned(), contents.0.to_vec()),
                    None => files.retain(|path, _| !path.starts_with(&format!("{}/", change.path))),
                }
                let changes =
                    files.iter().map(|(path, contents)| slot_log.decode_change(path, Some(contents)).unwrap());
                for change in changes.clone() {
                    let SlotChange::SaveSlot { contents, .. } = change else { continue };
                    let state = SlotState::parse_file(contents).unwrap().unwrap();
                    restart_lsns.push(state.get_restart_lsn().unwrap().0);
                    let mut restored = vec![0; snapshot.len()];
                    for change in changes.clone() {
                        if let SlotChange::WriteChunk { path, offset, contents } = change
                            && state.format_snapshot_path().unwrap() == path
                        {
                            restored[offset as usize..][..contents.len()].copy_from_slice(contents);
                        }
                    }
                    assert!(restored == snapshot, "the snapshot is incomplete after {restart_lsns:?}");
                }
            }
        }
        restart_lsns.dedup();
        assert_eq!(restart_lsns, [8, 16]);
        assert!(files.is_empty());
    }
}
