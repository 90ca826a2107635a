//! Bounds-checked reading of little-endian structures.

use std::fmt;
use std::iter::Map;
use std::marker::PhantomData;
use std::slice::ChunksExact;

use branchline_types::{Lsn, RelationId, Result, Timestamp};

use crate::ensure_valid;

#[inline]
pub fn compute_crc32c(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// PostgreSQL's `MAXALIGN`.
#[inline]
pub const fn align_to_eight(length: usize) -> usize {
    (length + 7) & !7
}

/// A value with a fixed-size little-endian encoding.
pub trait Packed: Sized {
    const SIZE: usize;

    /// Decodes the first `SIZE` bytes. The caller guarantees that they exist.
    fn unpack(bytes: &[u8]) -> Self;

    /// Overwrites the first `SIZE` bytes. The caller guarantees that they exist.
    fn pack(&self, bytes: &mut [u8]);

    fn append_to(&self, output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + Self::SIZE, 0);
        self.pack(&mut output[start..]);
    }
}

macro_rules! implement_packed_for_numbers {
    ($($number:ty),*) => {$(
        impl Packed for $number {
            const SIZE: usize = size_of::<Self>();

            #[inline]
            fn unpack(bytes: &[u8]) -> Self {
                Self::from_le_bytes(*bytes.first_chunk().expect("the caller checks the length"))
            }

            #[inline]
            fn pack(&self, bytes: &mut [u8]) {
                bytes[..Self::SIZE].copy_from_slice(&self.to_le_bytes());
            }
        }
    )*};
}
implement_packed_for_numbers!(u8, u16, u32, u64, i64, f64);

impl Packed for bool {
    const SIZE: usize = 1;

    #[inline]
    fn unpack(bytes: &[u8]) -> Self {
        bytes[0] != 0
    }

    #[inline]
    fn pack(&self, bytes: &mut [u8]) {
        bytes[0] = u8::from(*self);
    }
}

/// Implements [`Packed`] for a C structure, from its size and the byte offset of each field. Packing leaves the
/// structure's padding unchanged.
#[macro_export]
macro_rules! define_layout {
    ($name:ty, size = $size:expr, { $($field:tt @ $offset:expr),+ $(,)? }) => {
        impl $crate::Packed for $name {
            const SIZE: usize = $size;

            #[inline]
            fn unpack(bytes: &[u8]) -> Self {
                let bytes = &bytes[..$size];
                Self { $($field: $crate::Packed::unpack(&bytes[$offset..])),+ }
            }

            #[inline]
            fn pack(&self, bytes: &mut [u8]) {
                $($crate::Packed::pack(&self.$field, &mut bytes[$offset..]);)+
            }
        }
    };
}

define_layout!(Lsn, size = 8, { 0 @ 0 });
define_layout!(Timestamp, size = 8, { 0 @ 0 });
define_layout!(RelationId, size = 12, { tablespace @ 0, database @ 4, number @ 8 });

/// A borrowed array of encoded items, with no alignment requirement.
pub struct PackedArray<'a, T> {
    bytes: &'a [u8],
    item_type: PhantomData<T>,
}

impl<'a, T: Packed> PackedArray<'a, T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len() / T::SIZE
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline]
    pub fn iter(&self) -> <Self as IntoIterator>::IntoIter {
        self.into_iter()
    }
}

impl<'a, T: Packed> IntoIterator for PackedArray<'a, T> {
    type Item = T;
    type IntoIter = Map<ChunksExact<'a, u8>, fn(&[u8]) -> T>;

    #[inline]
    fn into_iter(self) -> Self::IntoIter {
        self.bytes.chunks_exact(T::SIZE).map(T::unpack)
    }
}

impl<T> Clone for PackedArray<'_, T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for PackedArray<'_, T> {}

impl<T> Default for PackedArray<'_, T> {
    fn default() -> Self {
        Self { bytes: &[], item_type: PhantomData }
    }
}

impl<T: Packed + fmt::Debug> fmt::Debug for PackedArray<'_, T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

/// A cursor over a byte string. Reading past the end is a corruption error.
#[derive(Clone, Copy, Debug)]
pub struct ByteReader<'a> {
    remaining: &'a [u8],
}

impl<'a> ByteReader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remaining: bytes }
    }

    #[inline]
    pub fn get_remaining(&self) -> &'a [u8] {
        self.remaining
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.remaining.is_empty()
    }

    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        let available = self.remaining.len();
        ensure_valid!(length <= available, "field of length={length} exceeds the {available} remaining bytes");
        let bytes;
        (bytes, self.remaining) = self.remaining.split_at(length);
        Ok(bytes)
    }

    #[inline]
    pub fn skip_bytes(&mut self, length: usize) -> Result<()> {
        self.read_bytes(length).map(drop)
    }

    #[inline]
    pub fn read_value<T: Packed>(&mut self) -> Result<T> {
        self.read_bytes(T::SIZE).map(T::unpack)
    }

    #[inline]
    pub fn read_array<T: Packed>(&mut self, item_count: usize) -> Result<PackedArray<'a, T>> {
        Ok(PackedArray { bytes: self.read_bytes(item_count.saturating_mul(T::SIZE))?, item_type: PhantomData })
    }

    /// Reads a 32-bit item count and that many items.
    #[inline]
    pub fn read_counted_array<T: Packed>(&mut self) -> Result<PackedArray<'a, T>> {
        let item_count: u32 = self.read_value()?;
        self.read_array(item_count as usize)
    }

    /// Reads a NUL-terminated string, and returns it without the terminator.
    pub fn read_c_string(&mut self) -> Result<&'a [u8]> {
        let length = self.remaining.iter().position(|&byte| byte == 0).unwrap_or(self.remaining.len());
        Ok(&self.read_bytes(length + 1)?[..length])
    }
}
