//! Restoration of full-page images, with every `wal_compression` method.

use branchline_postgres_format::{BlockImage, ByteReader, ImageCompression, Page, PageHeader, ensure_valid};
use branchline_types::{Error, Lsn, PAGE_SIZE, Result};

/// Overwrites `page` with the image of a record that ends at `end_lsn`. The image of an uninitialized page keeps its
/// zero LSN.
pub fn restore_image(page: &mut Page, image: &BlockImage, end_lsn: Lsn) -> Result<()> {
    let hole_start = usize::from(image.hole_offset);
    let hole_length = usize::from(image.hole_length);
    let hole_end = hole_start + hole_length;
    ensure_valid!(hole_end <= PAGE_SIZE, "image has invalid hole {hole_start}..{hole_end}");
    // Decompressing next to the page's end leaves only the short part before the hole to move.
    let contents = &mut page[hole_length..];
    let expected_length = contents.len();
    let length = match image.compression {
        None => {
            let length = image.bytes.len().min(expected_length);
            contents[..length].copy_from_slice(&image.bytes[..length]);
            image.bytes.len()
        }
        Some(ImageCompression::Pglz) => decompress_pglz(image.bytes, contents)?,
        Some(ImageCompression::Lz4) => {
            lz4_flex::block::decompress_into(image.bytes, contents).map_err(Error::corruption)?
        }
        Some(ImageCompression::Zstd) => {
            zstd::bulk::decompress_to_buffer(image.bytes, contents).map_err(Error::corruption)?
        }
    };
    ensure_valid!(length == expected_length, "image has length={length}, expected {expected_length}");
    page.copy_within(hole_length..hole_end, 0);
    page[hole_start..hole_end].fill(0);
    if !page.is_new() {
        page.set_lsn(end_lsn);
    }
    Ok(())
}

/// Returns the decompressed length.
///
/// Each control byte describes eight tokens, lowest bit first: 0 is a literal byte, and 1 is a match. A match has a
/// 12-bit distance and a 4-bit length, which a third byte extends when all four bits are set.
fn decompress_pglz(input: &[u8], output: &mut [u8]) -> Result<usize> {
    const MIN_MATCH_LENGTH: usize = 3;
    let mut reader = ByteReader::new(input);
    let mut length = 0;
    let mut control = 0u8;
    let mut token_index = 0;
    while !reader.is_empty() {
        if token_index % 8 == 0 {
            control = reader.read_value()?;
        }
        let is_match = control >> (token_index % 8) & 1 == 1;
        token_index += 1;
        let first_byte: u8 = reader.read_value()?;
        ensure_valid!(length < output.len(), "pglz data exceeds {} bytes", output.len());
        if !is_match {
            output[length] = first_byte;
            length += 1;
            continue;
        }
        let distance = usize::from(first_byte >> 4) << 8 | usize::from(reader.read_value::<u8>()?);
        let extension = if first_byte & 0xF == 0xF { reader.read_value::<u8>()? } else { 0 };
        let match_end = length + MIN_MATCH_LENGTH + usize::from(first_byte & 0xF) + usize::from(extension);
        ensure_valid!(
            (1..=length).contains(&distance) && match_end <= output.len(),
            "pglz match at {length}..{match_end} with distance={distance} is out of range"
        );
        // A match can overlap its source.
        (length..match_end).for_each(|index| output[index] = output[index - distance]);
        length = match_end;
    }
    Ok(length)
}
