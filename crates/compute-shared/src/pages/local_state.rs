//! Page contents that PostgreSQL relies on and that redo does not reproduce.
//!
//! |State|Kept as|
//! |---|---|
//! |Command IDs of running transactions' tuples|overlay, or the whole page if they are irregular|
//! |B-tree vacuum cycle ID, BRIN evacuation flag|overlay of the page's last four bytes|
//! |Speculative insertion token|whole page|
//! |Sequence value, which the WAL has up to 32 steps ahead|whole page|
//! |Index page that is logged only when its build ends|whole page|
//!
//! Pages are recognized by their layout. An overlay only writes back bytes that the page had, so mistaking a page of
//! another access method for one of these is harmless.

use std::cell::Cell;

use branchline_postgres_format::{LinePointerState, Packed, Page, PageHeader, SEQUENCE_MAGIC, Xid};
use branchline_types::{Fork, Key, Lsn, PAGE_SIZE, Result};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

/// `GistBuildLSN`. The other unlogged builds leave the LSN at zero.
pub(super) const MAX_UNLOGGED_LSN: Lsn = Lsn(1);

const TRAILER_OFFSET: usize = PAGE_SIZE - 4;
const SHORT_SPECIAL_OFFSET: usize = PAGE_SIZE - 8;
pub(super) const BTREE_SPECIAL_OFFSET: usize = PAGE_SIZE - 16;
pub(super) const MAX_BTREE_CYCLE_ID: u16 = 0xFF7F;
const BRIN_REGULAR_PAGE_TYPE: u16 = 0xF093;
const BRIN_EVACUATE_FLAG: u16 = 1;

const TUPLE_HEADER_SIZE: usize = 23;
const XMAX_OFFSET: usize = 4;
const COMMAND_ID_OFFSET: usize = 8;
const CTID_OFFSET_NUMBER_OFFSET: usize = 16;
const INFOMASK_OFFSET: usize = 20;
const SPECULATIVE_OFFSET_NUMBER: u16 = 0xFFFE;
const HAS_COMBO_COMMAND_ID: u16 = 0x0020;
const XMAX_LOCK_ONLY: u16 = 0x0080;
const XMIN_COMMITTED: u16 = 0x0100;
const XMIN_INVALID: u16 = 0x0200;
const XMAX_COMMITTED: u16 = 0x0400;
const XMAX_INVALID: u16 = 0x0800;
const XMAX_IS_MULTI: u16 = 0x1000;

/// A heap page has at most 291 line pointers.
const OFFSET_BITMAP_BYTES: usize = 40;
const MAX_COMMAND_RUNS: usize = 7;

/// Tuples whose command IDs form an arithmetic progression: constant for one statement, increasing for a loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct CommandRun {
    first_command_id: u32,
    step: u32,
    tuple_count: u16,
    /// `HAS_COMBO_COMMAND_ID` or zero.
    combo_flag: u16,
}

impl CommandRun {
    fn get_command_id(&self, index: u16) -> u32 {
        self.first_command_id.wrapping_add(self.step.wrapping_mul(index.into()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(super) struct CommandOverlay {
    /// The offset numbers that the runs describe, in ascending order.
    offset_bitmap: [u8; OFFSET_BITMAP_BYTES],
    runs: [CommandRun; MAX_COMMAND_RUNS],
}

impl CommandOverlay {
    /// Returns `None` if the overlay is full.
    fn add_tuple(&mut self, offset_number: u16, command_id: u32, combo_flag: u16) -> Option<()> {
        *self.offset_bitmap.get_mut(usize::from(offset_number / 8))? |= 1 << (offset_number % 8);
        let run_count = self.runs.iter().take_while(|run| run.tuple_count > 0).count();
        if let Some(run) = self.runs[..run_count].last_mut().filter(|run| run.combo_flag == combo_flag) {
            if run.tuple_count == 1 {
                run.step = command_id.wrapping_sub(run.first_command_id);
            }
            if run.get_command_id(run.tuple_count) == command_id {
                run.tuple_count += 1;
                return Some(());
            }
        }
        *self.runs.get_mut(run_count)? =
            CommandRun { first_command_id: command_id, step: 0, tuple_count: 1, combo_flag };
        Some(())
    }

    fn restore_command_ids(&self, page: &mut Page) -> Result<()> {
        let is_included = |number: &u16| self.offset_bitmap[usize::from(number / 8)] >> (number % 8) & 1 == 1;
        let offset_numbers = (1..OFFSET_BITMAP_BYTES as u16 * 8).filter(is_included);
        let tuples = self.runs.iter().flat_map(|run| (0..run.tuple_count).map(move |index| (run, index)));
        for (offset_number, (run, index)) in offset_numbers.zip(tuples) {
            let tuple = page.get_item_mut(offset_number)?;
            branchline_postgres_format::ensure_valid!(
                tuple.len() >= TUPLE_HEADER_SIZE,
                "offset_number={offset_number} is shorter than a tuple header"
            );
            run.get_command_id(index).pack(&mut tuple[COMMAND_ID_OFFSET..]);
            let infomask = u16::unpack(&tuple[INFOMASK_OFFSET..]) & !HAS_COMBO_COMMAND_ID | run.combo_flag;
            infomask.pack(&mut tuple[INFOMASK_OFFSET..]);
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LocalState {
    None,
    WholePage,
    Trailer(u32),
    CommandIds(CommandOverlay),
}

impl LocalState {
    /// Turns the redo output for a page into the page that this state came from.
    pub fn apply_overlay(&self, page: &mut Page) -> Result<()> {
        match self {
            Self::None | Self::WholePage => {}
            Self::Trailer(trailer) => trailer.pack(&mut page[TRAILER_OFFSET..]),
            Self::CommandIds(overlay) => overlay.restore_command_ids(page)?,
        }
        Ok(())
    }
}

pub(super) fn extract_local_state(key: &Key, page: &Page, is_xid_running: impl Fn(Xid) -> bool) -> LocalState {
    // The free-space map may be stale, and redo reproduces every bit of the visibility map.
    if ![Fork::Main as u8, Fork::Init as u8].contains(&key.fork) || page.is_new() {
        return LocalState::None;
    }
    if page.get_lsn() <= MAX_UNLOGGED_LSN {
        return LocalState::WholePage;
    }
    let trailer = u32::unpack(&page[TRAILER_OFFSET..]);
    let flags = trailer as u16;
    let last_word = (trailer >> 16) as u16;
    match page.get_special() {
        PAGE_SIZE => extract_heap_state(page, is_xid_running),
        BTREE_SPECIAL_OFFSET if (1..=MAX_BTREE_CYCLE_ID).contains(&last_word) => LocalState::Trailer(trailer),
        SHORT_SPECIAL_OFFSET if u32::unpack(&page[SHORT_SPECIAL_OFFSET..]) == SEQUENCE_MAGIC => LocalState::WholePage,
        SHORT_SPECIAL_OFFSET if last_word == BRIN_REGULAR_PAGE_TYPE && flags & BRIN_EVACUATE_FLAG != 0 => {
            LocalState::Trailer(trailer)
        }
        _ => LocalState::None,
    }
}

fn extract_heap_state(page: &Page, is_xid_running: impl Fn(Xid) -> bool) -> LocalState {
    let mut overlay = CommandOverlay::new_zeroed();
    // Most of a page's unhinted tuples come from one transaction.
    let last_answer = Cell::new(None);
    let is_xid_running = |xid| match last_answer.get() {
        Some((last_xid, is_running)) if last_xid == xid => is_running,
        _ => {
            let is_running = is_xid_running(xid);
            last_answer.set(Some((xid, is_running)));
            is_running
        }
    };
    for offset_number in 1..=page.get_item_count() {
        if !page.get_line_pointer(offset_number).is_ok_and(|pointer| pointer.state == LinePointerState::Normal) {
            continue;
        }
        let Some(header) = page.get_item(offset_number).ok().and_then(|tuple| tuple.get(..TUPLE_HEADER_SIZE)) else {
            return LocalState::WholePage;
        };
        if u16::unpack(&header[CTID_OFFSET_NUMBER_OFFSET..]) == SPECULATIVE_OFFSET_NUMBER {
            return LocalState::WholePage;
        }
        let command_id = u32::unpack(&header[COMMAND_ID_OFFSET..]);
        let infomask = u16::unpack(&header[INFOMASK_OFFSET..]);
        let combo_flag = infomask & HAS_COMBO_COMMAND_ID;
        // Redo writes command ID zero, so a transaction's first writing statement needs no overlay.
        if command_id == 0 && combo_flag == 0 {
            continue;
        }
        let is_inserter_running =
            infomask & (XMIN_COMMITTED | XMIN_INVALID) == 0 && is_xid_running(u32::unpack(header));
        let is_deleter_running = || {
            infomask & (XMAX_COMMITTED | XMAX_INVALID | XMAX_LOCK_ONLY) == 0
                && (infomask & XMAX_IS_MULTI != 0 || is_xid_running(u32::unpack(&header[XMAX_OFFSET..])))
        };
        if (is_inserter_running || is_deleter_running())
            && overlay.add_tuple(offset_number, command_id, combo_flag).is_none()
        {
            return LocalState::WholePage;
        }
    }
    if overlay.runs[0].tuple_count == 0 { LocalState::None } else { LocalState::CommandIds(overlay) }
}
