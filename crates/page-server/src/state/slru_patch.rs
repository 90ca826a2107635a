//! The layout of SLRU pages, and their deltas.
//!
//! A delta is a sequence of edits. An edit is a little-endian `u16` offset and a length byte. A positive length is
//! followed by that many bytes. A length of zero is followed by a mask and a value, and changes only the masked bits.

use branchline_postgres_format::{Page, Slru};
use branchline_types::{Error, PAGE_SIZE, Result};

pub const COMMITTED_STATUS: u8 = 1;
pub const ABORTED_STATUS: u8 = 2;
const STATUS_MASK: u8 = 3;
const COMMIT_TIMESTAMP_BYTES: usize = 10;
/// Four status bytes, then four XIDs.
const MEMBER_GROUP_BYTES: usize = 20;

/// An entry is an XID, a multixact ID or a member offset.
pub const fn get_entries_per_page(slru: Slru) -> u32 {
    (match slru {
        Slru::Xact => PAGE_SIZE * 4,
        Slru::MultixactOffsets => PAGE_SIZE / 4,
        Slru::MultixactMembers => PAGE_SIZE / MEMBER_GROUP_BYTES * 4,
        Slru::CommitTimestamps => PAGE_SIZE / COMMIT_TIMESTAMP_BYTES,
    }) as u32
}

/// The new value of one entry.
#[derive(Clone, Copy)]
pub enum SlruEntry {
    Status(u8),
    MultixactOffset(u32),
    MultixactMember { xid: u32, status: u8 },
    CommitTimestamp { time: i64, origin: u16 },
}

impl SlruEntry {
    pub fn get_slru(self) -> Slru {
        match self {
            Self::Status(_) => Slru::Xact,
            Self::MultixactOffset(_) => Slru::MultixactOffsets,
            Self::MultixactMember { .. } => Slru::MultixactMembers,
            Self::CommitTimestamp { .. } => Slru::CommitTimestamps,
        }
    }

    /// Appends the edits that store this value as entry `number` to the delta of that entry's page.
    pub fn append_edits(self, number: u32, delta: &mut Vec<u8>) {
        let index = (number % get_entries_per_page(self.get_slru())) as usize;
        let mut append_edit = |offset: usize, length: usize, operand: &[u8]| {
            delta.extend((offset as u16).to_le_bytes());
            delta.push(length as u8);
            delta.extend_from_slice(operand);
        };
        match self {
            Self::Status(status) => {
                append_edit(index / 4, 0, &[STATUS_MASK, status].map(|bits| bits << (index % 4 * 2)))
            }
            Self::MultixactOffset(offset) => append_edit(index * 4, 4, &offset.to_le_bytes()),
            Self::MultixactMember { xid, status } => {
                let group_offset = index / 4 * MEMBER_GROUP_BYTES;
                append_edit(group_offset + index % 4, 1, &[status]);
                append_edit(group_offset + 4 + index % 4 * 4, 4, &xid.to_le_bytes());
            }
            Self::CommitTimestamp { time, origin } => {
                append_edit(index * COMMIT_TIMESTAMP_BYTES, 8, &time.to_le_bytes());
                append_edit(index * COMMIT_TIMESTAMP_BYTES + 8, 2, &origin.to_le_bytes());
            }
        }
    }
}

/// `page` is the status page of `xid`.
pub fn has_final_status(page: &Page, xid: u32) -> bool {
    let index = (xid % get_entries_per_page(Slru::Xact)) as usize;
    matches!(page[index / 4] >> (index % 4 * 2) & STATUS_MASK, COMMITTED_STATUS | ABORTED_STATUS)
}

pub fn apply_patch(page: &mut Page, mut delta: &[u8]) -> Result<()> {
    while !delta.is_empty() {
        delta =
            apply_edit(page, delta).ok_or_else(|| Error::corruption("an SLRU delta is truncated or out of bounds"))?;
    }
    Ok(())
}

/// Returns the rest of `delta`.
fn apply_edit<'a>(page: &mut Page, delta: &'a [u8]) -> Option<&'a [u8]> {
    let (&[low, high, length], operand) = delta.split_first_chunk()?;
    let target = page.get_mut(usize::from(u16::from_le_bytes([low, high]))..)?;
    if length == 0 {
        let (&[mask, value], rest) = operand.split_first_chunk()?;
        let byte = target.first_mut()?;
        *byte = *byte & !mask | value;
        return Some(rest);
    }
    let (bytes, rest) = operand.split_at_checked(length.into())?;
    target.get_mut(..bytes.len())?.copy_from_slice(bytes);
    Some(rest)
}
