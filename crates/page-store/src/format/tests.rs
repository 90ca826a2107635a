//! Fuzzes the decoders with mutations of valid contents, behind the checksum. `BRANCHLINE_FUZZ_ITERATIONS` sets the
//! number of inputs per decoder.

use branchline_types::{ErrorKind, Generation, Key, KeyKind, Lsn, ShardId};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::block::{Block, BlockBuilder};
use super::directory::{Directory, IndexCopy, Layer, Partition};
use super::history::{Change, ChangeKind, HistoryBuffer};
use super::index::{Index, IndexBuilder};
use super::object_name::{ObjectKind, ObjectName};
use super::section::{Codec, SectionAddress, append_section, decode_record, decode_section};
use crate::deletions::RangeDeletion;
use crate::key_range::KeyRange;

const ADDRESS: SectionAddress = SectionAddress { object_id: 0, offset: 0 };

fn build_key(number: u32) -> Key {
    Key { kind: KeyKind(1), tablespace: 2, database: 3, relation: number / 8, fork: 0, block: number * 9000 }
}

/// `decode` returns true if it accepted the input.
fn fuzz_decoder(valid_input: &[u8], decode: impl Fn(Vec<u8>) -> bool) {
    assert!(decode(valid_input.to_vec()));
    let iteration_count = std::env::var("BRANCHLINE_FUZZ_ITERATIONS").map_or(20_000, |count| count.parse().unwrap());
    let mut random = SmallRng::seed_from_u64(0);
    for _ in 0..iteration_count {
        let mut input = valid_input.to_vec();
        for _ in 0..random.random_range(1..4) {
            let offset = random.random_range(0..input.len());
            match random.random_range(0..6) {
                0 => input.truncate(offset + 1),
                1 => drop(input.splice(offset..offset, std::iter::repeat_n(0xFF, random.random_range(1..11)))),
                2 => input[offset] = input[offset].wrapping_add(1),
                3 => input[offset] = 0,
                _ => input[offset] = random.random(),
            }
        }
        decode(input);
    }
}

#[test]
fn malformed_blocks_cause_no_panic() {
    let mut builder = BlockBuilder::default();
    for first_lsn in [900, 5, u64::MAX - 9] {
        let mut history = HistoryBuffer::default();
        for (lsn, kind) in (first_lsn..).zip([ChangeKind::Delta, ChangeKind::Image, ChangeKind::Deletion]) {
            history.push_change(Change { lsn: Lsn(lsn), kind, bytes: b"abc" });
        }
        builder.push_history(history.get_history());
    }
    fuzz_decoder(builder.get_bytes(), |input| {
        let Ok(block) = Block::decode_block(input) else { return false };
        (0..block.get_entry_count())
            .all(|index| block.get_history(index).unwrap().select_chain(Lsn(0), Lsn::MAX).is_some())
    });
}

#[test]
fn malformed_indexes_cause_no_panic() {
    let mut builder = IndexBuilder::default();
    for number in 0..20 {
        builder.push_key(&build_key(number));
        if number % 3 == 0 {
            builder.push_block(number * 10, None);
            builder.push_block(number * 10 + 5, Some(Lsn(number.into())));
        }
    }
    fuzz_decoder(&postcard::to_stdvec(&builder).unwrap(), |input| {
        let Ok(index) = Index::decode_index(&input, 1000) else { return false };
        (0..index.get_block_count()).for_each(|block_index| assert!(!index.get_block_range(block_index).is_empty()));
        let is_found = |number: u32| {
            let key = build_key(number);
            let is_listed = index.get_key(number as usize) == Some(key);
            index.locate_key(&key, Lsn(7)).is_some() & index.has_key_between(&key, &key) & is_listed
        };
        (0..30).filter(|&number| is_found(number)).count() == 20
    });
}

#[test]
fn malformed_directories_cause_no_panic() {
    let name = ObjectName { id: 1, shard: ShardId(2), generation: Generation(3), kind: ObjectKind::Layer };
    let build_partition = |number: u32| Partition {
        first_key: build_key(number),
        first_lsn: Lsn(5),
        last_key: build_key(number + 1),
        layer_index: 0,
        offset: number,
        index_range: 50..60,
    };
    let directory = Directory {
        layers: vec![Layer { name, byte_count: 100, superseded_bytes: 0 }],
        partitions: [0, 4, 8].map(build_partition).into(),
        deletions: vec![RangeDeletion { first: build_key(1), last: build_key(5), lsn: Lsn(6) }; 2].into(),
        index_copies: vec![IndexCopy { name, layer_indexes: 0..1, byte_count: 30 }],
        ..Directory::default()
    };
    fuzz_decoder(&postcard::to_stdvec(&directory).unwrap(), |input| {
        let Ok(directory) = decode_record::<Directory>(&input) else { return false };
        directory.validate_partitions().is_ok()
            && directory.find_layer_ranges(KeyRange::ALL).len() == 1
            && directory.partitions.iter().all(|partition| directory.locate_index_copy(partition).is_some())
            && [0, 5, 9].map(build_key).iter().all(|key| {
                directory.deletions.find_last_deletion(key, Lsn(6));
                let partition = directory.find_partition(key, Lsn(6));
                partition.is_some_and(|found| found.get_byte_count() < directory.get_layer(found).byte_count.into())
            })
    });
}

fn append_checksum(mut body: Vec<u8>) -> Vec<u8> {
    body.extend(crc_fast::crc32_iscsi(&body).to_le_bytes());
    body
}

#[test]
fn malformed_sections_cause_no_panic() {
    for codec in [Codec::Lz4, Codec::Zstd] {
        let mut section = Vec::new();
        append_section(&mut section, ADDRESS.object_id, codec, &b"0123456789abc".repeat(20)).unwrap();
        fuzz_decoder(&section[..section.len() - 4], |input| decode_section(ADDRESS, &append_checksum(input)).is_ok());
    }
}

#[test]
fn a_newer_format_version_is_refused_and_not_reported_as_damage() {
    assert_eq!(decode_section(ADDRESS, &append_checksum(vec![3; 10])).unwrap_err().kind, ErrorKind::Refused);
}
