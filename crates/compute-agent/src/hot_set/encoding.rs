//! The stored form of a hot set.
//!
//! An object is `MAGIC`, which holds the format's version, and one Zstandard frame with a checksum. The frame holds a
//! `postcard` list of runs. A run is a relation fork and the differences between its consecutive block numbers.

use branchline_types::{Error, Key, RelationFork, Result};
use branchline_wire::decode_message;

const MAGIC: &[u8] = b"branchline hot set v1\0";
/// Rank is kept only to this granularity. Sorting each tier makes the object small, and neighboring reads coalesce.
const TIER_PAGE_COUNT: usize = 1 << 14;
const COMPRESSION_LEVEL: i32 = 1;

type Run = (RelationFork, Vec<u32>);

/// `keys` are relation pages, hottest first.
pub fn encode_hot_set(mut keys: Vec<Key>) -> Result<Vec<u8>> {
    let mut runs = Vec::<Run>::new();
    for tier in keys.chunks_mut(TIER_PAGE_COUNT) {
        tier.sort_unstable();
        for run in tier.chunk_by(|left, right| left.get_relation_fork() == right.get_relation_fork()) {
            let differences =
                run.iter().scan(0, |previous, key| Some(key.block - std::mem::replace(previous, key.block)));
            runs.extend(run[0].get_relation_fork().map(|file| (file, differences.collect())));
        }
    }
    let mut encoder = zstd::Encoder::new(MAGIC.to_vec(), COMPRESSION_LEVEL)?;
    encoder.include_checksum(true)?;
    std::io::Write::write_all(&mut encoder, &postcard::to_stdvec(&runs).expect("runs serialize into memory"))?;
    Ok(encoder.finish()?)
}

pub fn decode_hot_set(object: &[u8]) -> Result<Vec<Key>> {
    let frame = object.strip_prefix(MAGIC).ok_or_else(|| Error::corruption("the hot set has an unknown format"))?;
    let runs: Vec<Run> = decode_message(&zstd::decode_all(frame).map_err(Error::corruption)?)?;
    let keys = runs.into_iter().flat_map(|(file, differences)| {
        differences.into_iter().scan(0u32, move |block, difference| {
            *block = block.wrapping_add(difference);
            Some(Key::for_page(file, *block))
        })
    });
    Ok(keys.collect())
}

#[cfg(test)]
mod tests {
    use branchline_types::{Fork, RelationId};

    use super::*;

    #[test]
    fn every_page_stays_in_its_tier() {
        let build_key = |rank: u32| {
            let relation = RelationId { tablespace: 1663, database: 5, number: 16384 + rank % 3 };
            Key::for_page(RelationFork { relation, fork: Fork::Main }, rank.wrapping_mul(2_654_435_761))
        };
        let mut expected: Vec<_> = (0..40_000).map(build_key).collect();
        let mut object = encode_hot_set(expected.clone()).unwrap();
        expected.chunks_mut(TIER_PAGE_COUNT).for_each(<[Key]>::sort);
        assert!(decode_hot_set(&object).unwrap() == expected);
        *object.last_mut().unwrap() ^= 1;
        assert!(decode_hot_set(&object).is_err());
    }
}
