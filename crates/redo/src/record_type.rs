//! The table of record types that reference pages, and of what each referenced page needs.

use branchline_postgres_format::{Page, ResourceManager};
use branchline_types::Result;

use crate::delta::Delta;
use crate::{brin, btree, generic, gin, gist, hash, heap, sequence, spgist};

pub type RedoFunction = fn(&mut Page, &Delta) -> Result<()>;

/// What a record does to a referenced page. An image that the record marks for redo replaces the page in every role.
#[derive(Clone, Copy)]
pub enum BlockRole {
    /// Changes the page and sets its LSN.
    Change(RedoFunction),
    /// Like `Change`, but keeps the LSN, and accepts a page that does not exist.
    ChangeWithoutLsn(RedoFunction),
    /// Like `Change`, but an image can predate the change, so the function also runs on the restored image.
    ChangeAfterImage(RedoFunction),
    /// Like `Change` if the predicate accepts the main data, and otherwise like `Unchanged`.
    ChangeIf(fn(&[u8]) -> Result<bool>, RedoFunction),
    /// The reference must have an image.
    Image,
    /// The page changes only if the reference has an image.
    Unchanged,
    /// See [`crate::visibility_map`].
    VisibilityMap,
}

pub struct RecordType {
    pub opcode: u8,
    /// As `pg_waldump` prints it.
    pub name: &'static str,
    /// Indexed by block ID.
    pub roles: &'static [BlockRole],
    /// Higher block IDs have the last role. Otherwise they are an error.
    pub repeats_last_role: bool,
    /// Deltas omit the main data after this many bytes.
    pub max_main_length: usize,
}

impl RecordType {
    pub const fn new(opcode: u8, name: &'static str, roles: &'static [BlockRole]) -> Self {
        Self { opcode, name, roles, repeats_last_role: false, max_main_length: usize::MAX }
    }

    pub const fn repeat_last_role(self) -> Self {
        Self { repeats_last_role: true, ..self }
    }

    pub const fn limit_main_data(self, max_main_length: usize) -> Self {
        Self { max_main_length, ..self }
    }

    #[inline]
    pub fn get_role(&self, block_id: u8) -> Option<BlockRole> {
        self.roles.get(usize::from(block_id)).or(self.roles.last().filter(|_| self.repeats_last_role)).copied()
    }
}

const IMAGE_RECORD_TYPES: &[RecordType] = &[
    RecordType::new(0xA0, "FPI_FOR_HINT", &[BlockRole::Unchanged]),
    RecordType::new(0xB0, "FPI", &[BlockRole::Image]).repeat_last_role(),
];

/// Returns all record types of an access method, and the image records of the XLOG resource manager.
#[inline]
pub fn get_record_types(manager: ResourceManager) -> &'static [RecordType] {
    match manager {
        ResourceManager::XLOG => IMAGE_RECORD_TYPES,
        ResourceManager::HEAP => heap::HEAP_RECORD_TYPES,
        ResourceManager::HEAP2 => heap::HEAP2_RECORD_TYPES,
        ResourceManager::BTREE => btree::RECORD_TYPES,
        ResourceManager::HASH => hash::RECORD_TYPES,
        ResourceManager::GIN => gin::RECORD_TYPES,
        ResourceManager::GIST => gist::RECORD_TYPES,
        ResourceManager::SPGIST => spgist::RECORD_TYPES,
        ResourceManager::BRIN => brin::RECORD_TYPES,
        ResourceManager::SEQUENCE => sequence::RECORD_TYPES,
        ResourceManager::GENERIC => generic::RECORD_TYPES,
        _ => &[],
    }
}

#[inline]
pub fn find_record_type(manager: ResourceManager, info: u8) -> Option<&'static RecordType> {
    let opcode = manager.get_opcode(info);
    get_record_types(manager).iter().find(|record_type| record_type.opcode == opcode)
}

/// Returns whether [`get_record_types`] lists every record type of `manager`.
pub fn is_access_method(manager: ResourceManager) -> bool {
    manager != ResourceManager::XLOG && !get_record_types(manager).is_empty()
}
