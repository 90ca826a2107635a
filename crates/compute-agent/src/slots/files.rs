//! Reads what a server's replication slots consist of, apart from their WAL.

use branchline_rpc::calls::agent::SlotFiles;
use branchline_types::{Error, Lsn, Result};

use crate::directory::ServerDirectory;

const SLOT_DIRECTORY: &str = "pg_replslot";
const SNAPSHOT_DIRECTORY: &str = "pg_logical/snapshots";
const MAPPING_DIRECTORY: &str = "pg_logical/mappings";
/// The files travel inside the pause.
const MAX_FILE_BYTES: usize = 512 << 10;

/// A state file has this header, and then a `ReplicationSlotPersistentData`, to which the offsets below refer.
const HEADER_BYTES: usize = 16;
const STATE_BYTES: usize = 184;
const NAME_BYTES: usize = 64;
const PERSISTENCY_OFFSET: usize = 68;
const RESTART_LSN_OFFSET: usize = 80;
const INVALIDATION_OFFSET: usize = 88;
const CONFIRMED_LSN_OFFSET: usize = 96;

#[derive(Clone, Copy)]
pub struct Slot([u8; STATE_BYTES]);

impl Slot {
    /// Returns `None` for a slot that ends with its session.
    fn parse_file(contents: &[u8]) -> Result<Option<Self>> {
        let state = contents.get(HEADER_BYTES..).and_then(|state| state.try_into().ok());
        let build_error = || Error::corruption(format!("a replication slot's file has {} bytes", contents.len()));
        Ok(Some(Self(state.ok_or_else(build_error)?)).filter(|slot| slot.0[PERSISTENCY_OFFSET] == 0))
    }

    fn read_lsn(&self, offset: usize) -> Lsn {
        Lsn(u64::from_le_bytes(*self.0[offset..].first_chunk().expect("the offset is a field's")))
    }

    /// PostgreSQL allows only lowercase letters, digits and underscores.
    pub fn get_name(&self) -> String {
        let is_allowed = |byte: &&u8| byte.is_ascii_alphanumeric() || **byte == b'_';
        self.0[..NAME_BYTES].iter().take_while(is_allowed).map(|byte| char::from(*byte)).collect()
    }

    /// Returns `None` if the slot retains no WAL.
    pub fn get_restart_lsn(&self) -> Option<Lsn> {
        Some(self.read_lsn(RESTART_LSN_OFFSET)).filter(|lsn| *lsn != Lsn::ZERO && self.0[INVALIDATION_OFFSET] == 0)
    }

    /// Returns a physical slot that retains the same WAL. Replay would invalidate a logical one as soon as the primary
    /// removed a catalog row that the original no longer needs.
    pub fn build_placeholder(&self) -> Self {
        let mut state = [0; STATE_BYTES];
        state[..NAME_BYTES].copy_from_slice(&self.0[..NAME_BYTES]);
        let restart_lsn = self.get_restart_lsn().unwrap_or_default().0.to_le_bytes();
        state[RESTART_LSN_OFFSET..][..restart_lsn.len()].copy_from_slice(&restart_lsn);
        Self(state)
    }

    pub fn encode_state(&self) -> String {
        hex::encode(self.0)
    }

    /// Without these snapshots, decoding could become consistent only after the confirmed position, and skip commits.
    fn needs_snapshot(&self, lsn: Lsn) -> bool {
        self.get_restart_lsn().is_some_and(|start| (start..=self.read_lsn(CONFIRMED_LSN_OFFSET)).contains(&lsn))
    }
}

pub fn decode_contents(text: &str) -> Result<Vec<u8>> {
    hex::decode(text).map_err(Error::invalid_input)
}

pub fn is_state_path(path: &str) -> bool {
    path.starts_with(SLOT_DIRECTORY)
}

pub fn list_slots(files: &SlotFiles) -> Result<Vec<Slot>> {
    let states = files.0.iter().filter(|(path, _)| is_state_path(path));
    states.filter_map(|(_, text)| decode_contents(text).and_then(|file| Slot::parse_file(&file)).transpose()).collect()
}

pub fn find_oldest_lsn(slots: &[Slot]) -> Option<Lsn> {
    slots.iter().filter_map(Slot::get_restart_lsn).min()
}

/// Returns no files for a server without persistent slots.
pub fn read_slot_files(directory: &ServerDirectory) -> Result<SlotFiles> {
    let (mut files, mut byte_count) = (SlotFiles::default(), 0);
    let mut add_file = |files: &mut SlotFiles, path: String| {
        // PostgreSQL can remove a file during the listing.
        let Some(contents) = directory.read_file_if_present(&path)? else { return Ok(()) };
        byte_count += contents.len();
        if byte_count > MAX_FILE_BYTES {
            return Err(Error::refused(format!(
                "the replication slots need over {MAX_FILE_BYTES} bytes of files, such as {path}; let their consumers \
                 catch up and run CHECKPOINT, or drop them"
            )));
        }
        files.0.insert(path, hex::encode(contents));
        Ok(())
    };
    // A name with a suffix is a slot that is being created or dropped.
    for name in directory.list_file_names(SLOT_DIRECTORY)?.iter().filter(|name| !name.contains('.')) {
        add_file(&mut files, format!("{SLOT_DIRECTORY}/{name}/state"))?;
    }
    let slots = list_slots(&files)?;
    if slots.is_empty() {
        return Ok(SlotFiles::default());
    }
    for name in directory.list_file_names(SNAPSHOT_DIRECTORY)? {
        let lsn = name.strip_suffix(".snap").and_then(|lsn| lsn.replace('-', "/").parse().ok());
        if lsn.is_some_and(|lsn| slots.iter().any(|slot| slot.needs_snapshot(lsn))) {
            add_file(&mut files, format!("{SNAPSHOT_DIRECTORY}/{name}"))?;
        }
    }
    for name in directory.list_file_names(MAPPING_DIRECTORY)? {
        add_file(&mut files, format!("{MAPPING_DIRECTORY}/{name}"))?;
    }
    Ok(files)
}
