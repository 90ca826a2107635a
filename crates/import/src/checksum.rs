//! PostgreSQL's data checksum. Storage has checksums of its own, so only an import needs it.

use branchline_postgres_format::Page;

const CHECKSUM_OFFSET: usize = 8;
const LANE_COUNT: usize = 32;
const FNV_PRIME: u32 = 16_777_619;
/// They are part of PostgreSQL's page format.
#[rustfmt::skip]
const INITIAL_SUMS: [u32; LANE_COUNT] = [
    0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
    0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
    0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
    0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
];

type Row = [u8; 4 * LANE_COUNT];

fn mix_row(sums: &mut [u32; LANE_COUNT], row: &Row) {
    for (sum, word) in sums.iter_mut().zip(row.as_chunks().0) {
        let mixed = *sum ^ u32::from_le_bytes(*word);
        *sum = mixed.wrapping_mul(FNV_PRIME) ^ (mixed >> 17);
    }
}

/// `block` counts from the start of the fork, not of the segment file.
pub fn has_valid_checksum(page: &Page, block: u32) -> bool {
    let rows: &[Row] = page.as_chunks().0;
    let mut first_row = rows[0];
    first_row[CHECKSUM_OFFSET..][..2].fill(0);
    let mut sums = INITIAL_SUMS;
    for row in [&first_row].into_iter().chain(&rows[1..]).chain(&[[0; _]; 2]) {
        mix_row(&mut sums, row);
    }
    let checksum = sums.into_iter().fold(block, |left, right| left ^ right) % u32::from(u16::MAX) + 1;
    page[CHECKSUM_OFFSET..][..2] == (checksum as u16).to_le_bytes()
}
