//! Bounds-checked access to fields at byte offsets, and the field types that several access methods share.

use branchline_postgres_format::{Packed, ensure_valid};
use branchline_types::Result;

pub const INVALID_BLOCK: u32 = u32::MAX;

#[inline]
fn check_range(bytes: &[u8], offset: usize, length: usize) -> Result<()> {
    let available = bytes.len();
    ensure_valid!(
        offset + length <= available,
        "field at offset={offset} of length={length} exceeds {available} bytes"
    );
    Ok(())
}

#[inline]
pub fn get_bytes_at(bytes: &[u8], offset: usize, length: usize) -> Result<&[u8]> {
    check_range(bytes, offset, length).map(|()| &bytes[offset..offset + length])
}

#[inline]
pub fn get_bytes_at_mut(bytes: &mut [u8], offset: usize, length: usize) -> Result<&mut [u8]> {
    check_range(bytes, offset, length).map(|()| &mut bytes[offset..offset + length])
}

#[inline]
pub fn write_bytes_at(bytes: &mut [u8], offset: usize, source: &[u8]) -> Result<()> {
    get_bytes_at_mut(bytes, offset, source.len()).map(|target| target.copy_from_slice(source))
}

#[inline]
pub fn read_at<T: Packed>(bytes: &[u8], offset: usize) -> Result<T> {
    get_bytes_at(bytes, offset, T::SIZE).map(T::unpack)
}

#[inline]
pub fn write_at<T: Packed>(bytes: &mut [u8], offset: usize, value: T) -> Result<()> {
    get_bytes_at_mut(bytes, offset, T::SIZE).map(|target| value.pack(target))
}

#[inline]
pub fn update_at<T: Packed>(bytes: &mut [u8], offset: usize, update: impl FnOnce(&mut T)) -> Result<()> {
    let mut value = read_at(bytes, offset)?;
    update(&mut value);
    write_at(bytes, offset, value)
}

/// Returns `flags` with the bits of `mask` set or cleared.
#[inline]
pub fn assign_flags(flags: u16, mask: u16, is_set: bool) -> u16 {
    if is_set { flags | mask } else { flags & !mask }
}

/// `BlockIdData`: a block number that is stored as its high half followed by its low half.
#[derive(Clone, Copy)]
pub struct BlockId(pub u32);

impl Packed for BlockId {
    const SIZE: usize = 4;

    #[inline]
    fn unpack(bytes: &[u8]) -> Self {
        Self(u32::unpack(bytes).rotate_left(16))
    }

    #[inline]
    fn pack(&self, bytes: &mut [u8]) {
        self.0.rotate_left(16).pack(bytes);
    }
}

/// `ItemPointerData`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemPointer {
    pub block: u32,
    pub offset_number: u16,
}

impl ItemPointer {
    pub const INVALID: Self = Self { block: INVALID_BLOCK, offset_number: 0 };
}

impl Packed for ItemPointer {
    const SIZE: usize = 6;

    #[inline]
    fn unpack(bytes: &[u8]) -> Self {
        Self { block: BlockId::unpack(bytes).0, offset_number: u16::unpack(&bytes[4..]) }
    }

    #[inline]
    fn pack(&self, bytes: &mut [u8]) {
        BlockId(self.block).pack(bytes);
        self.offset_number.pack(&mut bytes[4..]);
    }
}
