//! The stored form of a hot set.
//!
//! An object is `MAGIC`, which holds the format's version, and one Zstandard frame with a checksum. The frame holds a
//! `postcard` list of runs. A run is a read level, a relation fork and the differences between its consecutive block
//! numbers. Version 1 has no read levels.

use std::cmp::Reverse;

use branchline_compute_shared::HotPage;
use branchline_types::{Error, Key, RelationFork, Result};
use branchline_wire::decode_message;

const MAGIC: &[u8] = b"branchline hot set v2\0";
const VERSION_1_MAGIC: &[u8] = b"branchline hot set v1\0";
/// Rank is kept only to this granularity. Sorting each tier makes the object small, and neighboring reads coalesce.
const TIER_PAGE_COUNT: usize = 1 << 14;
const COMPRESSION_LEVEL: i32 = 1;

type Blocks = (RelationFork, Vec<u32>);
type Run = (u8, Blocks);

/// The traffic whose pages come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageOrder {
    AllTraffic,
    ReadOnlyEndpoints,
}

/// `pages` are relation pages, hottest first.
pub fn encode_hot_set(mut pages: impl Iterator<Item = HotPage>) -> Result<Vec<u8>> {
    let mut runs = Vec::<Run>::new();
    let get_run_id = |page: &HotPage| (page.read_level, page.key.get_relation_fork());
    let tiers = std::iter::repeat_with(|| pages.by_ref().take(TIER_PAGE_COUNT).collect::<Vec<_>>());
    for mut tier in tiers.take_while(|tier| !tier.is_empty()) {
        tier.sort_unstable_by_key(|page| (Reverse(page.read_level), page.key));
        for run in tier.chunk_by(|left, right| get_run_id(left) == get_run_id(right)) {
            let blocks = run.iter().map(|page| page.key.block);
            let differences = blocks.scan(0, |previous, block| Some(block - std::mem::replace(previous, block)));
            let (read_level, file) = get_run_id(&run[0]);
            runs.extend(file.map(|file| (read_level, (file, differences.collect()))));
        }
    }
    let mut encoder = zstd::Encoder::new(MAGIC.to_vec(), COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    std::io::Write::write_all(&mut encoder, &postcard::to_stdvec(&runs).expect("runs serialize into memory"))?;
    Ok(encoder.finish()?)
}

pub fn decode_hot_set(object: &[u8], order: PageOrder) -> Result<Vec<HotPage>> {
    let decompress_frame = |frame| zstd::decode_all(frame).map_err(Error::corruption);
    let mut runs: Vec<Run> = match object.split_at_checked(MAGIC.len()) {
        Some((MAGIC, frame)) => decode_message(&decompress_frame(frame)?)?,
        Some((VERSION_1_MAGIC, frame)) => {
            decode_message::<Vec<Blocks>>(&decompress_frame(frame)?)?.into_iter().map(|blocks| (0, blocks)).collect()
        }
        _ => return Err(Error::corruption("the hot set has an unknown format")),
    };
    if order == PageOrder::ReadOnlyEndpoints {
        runs.sort_by_key(|(read_level, _)| Reverse(*read_level));
    }
    let pages = runs.into_iter().flat_map(|(read_level, (file, differences))| {
        differences.into_iter().scan(0u32, move |block, difference| {
            *block = block.wrapping_add(difference);
            Some(HotPage { key: Key::for_page(file, *block), read_level })
        })
    });
    Ok(pages.collect())
}

#[cfg(test)]
mod tests {
    use branchline_types::{Fork, RelationId};

    use super::*;

    fn build_page(rank: u32, read_level: u8) -> HotPage {
        let relation = RelationId { tablespace: 1663, database: 5, number: 16384 + rank % 3 };
        let key = Key::for_page(RelationFork { relation, fork: Fork::Main }, rank.wrapping_mul(2_654_435_761));
        HotPage { key, read_level }
    }

    #[test]
    fn every_page_stays_in_its_tier() {
        let mut expected: Vec<_> = (0..40_000).map(|rank| build_page(rank, 0)).collect();
        let mut object = encode_hot_set(expected.iter().copied()).unwrap();
        expected.chunks_mut(TIER_PAGE_COUNT).for_each(|tier| tier.sort_by_key(|page| page.key));
        for order in [PageOrder::AllTraffic, PageOrder::ReadOnlyEndpoints] {
            assert!(decode_hot_set(&object, order).unwrap() == expected);
        }
        *object.last_mut().unwrap() ^= 1;
        assert!(decode_hot_set(&object, PageOrder::AllTraffic).is_err());
    }

    #[test]
    fn pages_of_read_only_endpoints_come_first_from_any_tier() {
        let mut pages: Vec<_> = (0..40_000).map(|rank| build_page(rank, 0)).collect();
        pages[5].read_level = 1;
        pages[39_000].read_level = 3;
        let decoded =
            decode_hot_set(&encode_hot_set(pages.iter().copied()).unwrap(), PageOrder::ReadOnlyEndpoints).unwrap();
        assert_eq!((&decoded[..2], decoded.len()), (&[pages[39_000], pages[5]][..], pages.len()));
    }

    #[test]
    fn version_1_has_no_read_levels() {
        let page = build_page(1, 0);
        let runs: Vec<Blocks> = vec![(page.key.get_relation_fork().unwrap(), vec![page.key.block])];
        let frame = zstd::encode_all(&postcard::to_stdvec(&runs).unwrap()[..], COMPRESSION_LEVEL).unwrap();
        assert_eq!(decode_hot_set(&[VERSION_1_MAGIC, &frame].concat(), PageOrder::AllTraffic).unwrap(), [page]);
    }
}
