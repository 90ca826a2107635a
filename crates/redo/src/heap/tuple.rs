//! The header of a heap tuple.

use branchline_postgres_format::{LinePointerState, Page, PageHeader, Xid, define_layout, ensure_valid};
use branchline_types::Result;

use crate::field::{ItemPointer, assign_flags, update_at};

// Bits of `infomask`.
const XMAX_KEY_SHARE_LOCK: u16 = 0x0010;
const HAS_COMBO_COMMAND_ID: u16 = 0x0020;
const XMAX_EXCLUSIVE_LOCK: u16 = 0x0040;
const XMAX_IS_LOCK_ONLY: u16 = 0x0080;
pub const XMIN_COMMITTED: u16 = 0x0100;
pub const XMIN_INVALID: u16 = 0x0200;
pub const XMAX_COMMITTED: u16 = 0x0400;
pub const XMAX_INVALID: u16 = 0x0800;
const XMAX_IS_MULTIXACT: u16 = 0x1000;
const MOVED_BY_OLD_VACUUM_FULL: u16 = 0xC000;

// Bits of `infomask2`.
const KEYS_UPDATED: u16 = 0x2000;
const HOT_UPDATED: u16 = 0x4000;

/// The `infomask` bits that the four lowest bits of a logged lock mode stand for.
const LOCK_MODE_BITS: [u16; 4] = [XMAX_IS_MULTIXACT, XMAX_IS_LOCK_ONLY, XMAX_EXCLUSIVE_LOCK, XMAX_KEY_SHARE_LOCK];
const LOCK_MODE_UPDATES_KEYS: u8 = 0x10;

/// `HeapTupleHeaderData`, without the null bitmap that follows it.
pub struct TupleHeader {
    pub xmin: Xid,
    pub xmax: Xid,
    pub command_id: u32,
    /// The tuple's next version, or the tuple itself.
    pub successor: ItemPointer,
    pub infomask2: u16,
    pub infomask: u16,
    /// Offset of the attributes.
    pub data_offset: u8,
}
define_layout!(TupleHeader, size = 23, {
    xmin @ 0, xmax @ 4, command_id @ 8, successor @ 12, infomask2 @ 18, infomask @ 20, data_offset @ 22
});

impl TupleHeader {
    /// Replaces every flag that describes `xmax`.
    #[inline]
    pub fn set_lock_mode(&mut self, lock_mode: u8) {
        self.infomask &= !(XMAX_COMMITTED | XMAX_INVALID | MOVED_BY_OLD_VACUUM_FULL);
        for (index, bit) in LOCK_MODE_BITS.into_iter().enumerate() {
            self.infomask = assign_flags(self.infomask, bit, lock_mode >> index & 1 == 1);
        }
        self.infomask2 = assign_flags(self.infomask2, KEYS_UPDATED, lock_mode & LOCK_MODE_UPDATES_KEYS != 0);
    }

    /// The second form comes from clusters upgraded from before PostgreSQL 9.3.
    pub fn is_only_locked(&self) -> bool {
        self.infomask & XMAX_IS_LOCK_ONLY != 0
            || self.infomask & (XMAX_IS_MULTIXACT | XMAX_EXCLUSIVE_LOCK | XMAX_KEY_SHARE_LOCK) == XMAX_EXCLUSIVE_LOCK
    }

    #[inline]
    pub fn set_successor(&mut self, successor: ItemPointer, is_heap_only: bool) {
        self.successor = successor;
        self.infomask2 = assign_flags(self.infomask2, HOT_UPDATED, is_heap_only);
    }

    /// WAL has no command IDs. Only the transaction that wrote a tuple needs them.
    #[inline]
    pub fn reset_command_id(&mut self) {
        self.command_id = 0;
        self.infomask &= !HAS_COMBO_COMMAND_ID;
    }
}

#[inline]
pub fn update_tuple_header(page: &mut Page, offset_number: u16, update: impl FnOnce(&mut TupleHeader)) -> Result<()> {
    let state = page.get_line_pointer(offset_number)?.state;
    ensure_valid!(state == LinePointerState::Normal, "offset_number={offset_number} is {state:?}");
    update_at(page.get_item_mut(offset_number)?, 0, update)
}
