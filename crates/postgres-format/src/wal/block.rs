//! Block references: the pages that a record names, with their data and images.

use branchline_types::{Fork, PAGE_SIZE, RelationFork, RelationId, Result};

use crate::{ByteReader, build_corruption_error, ensure_valid};

pub(super) const MAX_BLOCK_ID: u8 = 32;

const FORK_MASK: u8 = 0x0F;
pub(super) const HAS_IMAGE: u8 = 0x10;
pub(super) const HAS_DATA: u8 = 0x20;
pub(super) const WILL_INITIALIZE: u8 = 0x40;
const HAS_PREVIOUS_RELATION: u8 = 0x80;

const IMAGE_HAS_HOLE: u8 = 0x01;
pub(super) const IMAGE_IS_FOR_REDO: u8 = 0x02;
const IMAGE_COMPRESSION_MASK: u8 = 0x1C;

#[derive(Clone, Copy, Debug)]
pub struct BlockReference<'a> {
    /// The page's role in the record, as its resource manager defines it.
    pub id: u8,
    pub file: RelationFork,
    pub block: u32,
    /// Redo builds the page without reading its previous contents.
    pub will_initialize: bool,
    pub data: &'a [u8],
    pub image: Option<BlockImage<'a>>,
}

/// A page's contents after the record, except for its LSN.
#[derive(Clone, Copy, Debug)]
pub struct BlockImage<'a> {
    /// The page without its hole, compressed as `compression` says.
    pub bytes: &'a [u8],
    /// The hole is a range of zeros within the page.
    pub hole_offset: u16,
    pub hole_length: u16,
    pub compression: Option<ImageCompression>,
    /// False if only `wal_consistency_checking` asked for the image. Redo must then ignore it.
    pub is_for_redo: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ImageCompression {
    Pglz,
    Lz4,
    Zstd,
}

/// The part of a block reference that is in the record's header section. The image and data follow all headers.
pub(super) struct BlockHeader {
    /// Has empty `data` and image `bytes`.
    reference: BlockReference<'static>,
    image_length: usize,
    data_length: usize,
}

impl BlockHeader {
    /// Reads the fields after the block ID. `relation` is the previous block's relation, and is updated.
    #[inline(always)]
    pub(super) fn read_from(reader: &mut ByteReader, id: u8, relation: &mut Option<RelationId>) -> Result<Self> {
        let flags: u8 = reader.read_value()?;
        let data_length = usize::from(reader.read_value::<u16>()?);
        ensure_valid!(
            (flags & HAS_DATA != 0) == (data_length > 0),
            "block {id} has flags={flags:#X} but data_length={data_length}"
        );
        let (image, image_length) = match flags & HAS_IMAGE {
            0 => (None, 0),
            _ => read_image_header(reader).map(|(image, length)| (Some(image), length))?,
        };
        if flags & HAS_PREVIOUS_RELATION == 0 {
            *relation = Some(reader.read_value()?);
        }
        let (Some(relation), Some(fork)) = (*relation, Fork::from_number(flags & FORK_MASK)) else {
            return Err(build_corruption_error(format_args!("block {id} has invalid flags={flags:#X}")));
        };
        let block = reader.read_value()?;
        ensure_valid!(block != u32::MAX, "block {id} has the invalid block number");
        let will_initialize = flags & WILL_INITIALIZE != 0;
        let file = RelationFork { relation, fork };
        let reference = BlockReference { id, file, block, will_initialize, data: &[], image };
        Ok(Self { reference, image_length, data_length })
    }

    #[inline]
    pub(super) fn get_payload_length(&self) -> usize {
        self.image_length + self.data_length
    }

    #[inline(always)]
    pub(super) fn read_payload<'a>(self, payloads: &mut ByteReader<'a>) -> Result<BlockReference<'a>> {
        let bytes = payloads.read_bytes(self.image_length)?;
        let image = self.reference.image.map(|image| BlockImage { bytes, ..image });
        Ok(BlockReference { image, data: payloads.read_bytes(self.data_length)?, ..self.reference })
    }
}

/// Returns the image without its bytes, and their length.
fn read_image_header(reader: &mut ByteReader) -> Result<(BlockImage<'static>, usize)> {
    let (length, hole_offset, flags): (u16, u16, u8) =
        (reader.read_value()?, reader.read_value()?, reader.read_value()?);
    let compression = match flags & IMAGE_COMPRESSION_MASK {
        0x00 => None,
        0x04 => Some(ImageCompression::Pglz),
        0x08 => Some(ImageCompression::Lz4),
        0x10 => Some(ImageCompression::Zstd),
        _ => return Err(build_corruption_error(format_args!("image has invalid flags={flags:#X}"))),
    };
    let has_hole = flags & IMAGE_HAS_HOLE != 0;
    let hole_length = match compression {
        None => (PAGE_SIZE as u16).saturating_sub(length),
        Some(_) if has_hole => reader.read_value()?,
        Some(_) => 0,
    };
    ensure_valid!(
        (1..=PAGE_SIZE).contains(&length.into())
            && has_hole == (hole_offset > 0)
            && has_hole == (hole_length > 0)
            && usize::from(hole_offset) + usize::from(hole_length) <= PAGE_SIZE,
        "image has inconsistent length={length}, hole_offset={hole_offset}, hole_length={hole_length}, flags={flags:#X}"
    );
    let is_for_redo = flags & IMAGE_IS_FOR_REDO != 0;
    Ok((BlockImage { bytes: &[], hole_offset, hole_length, compression, is_for_redo }, length.into()))
}
