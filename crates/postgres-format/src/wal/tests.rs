use branchline_types::{Fork, LogPosition, Lsn, PAGE_SIZE, RelationFork, RelationId, Timestamp};

use super::*;

const SEGMENT_SIZE: SegmentSize = SegmentSize::DEFAULT;
const IDENTITY: WalIdentity = WalIdentity { system_identifier: 7, timeline: 1, segment_size: SEGMENT_SIZE };
const START: LogPosition =
    LogPosition { lsn: Lsn(0x1F_A000), last_record_lsn: Lsn(0x1F_9F00), commit_time: Timestamp(5) };
const FILE: RelationFork =
    RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16384 }, fork: Fork::Main };

/// Returns a stream that crosses a segment boundary, and the position after each record.
fn build_stream() -> (Vec<u8>, Vec<LogPosition>) {
    let mut encoder = WalEncoder::new(IDENTITY, START);
    let mut positions = Vec::new();
    for index in 0..120 {
        positions.push(encoder.append_record(ResourceManager::XLOG, xlog_opcode::NOOP, 0, &vec![7; index * 3]));
        positions.push(encoder.append_completion(index as u32, true, Timestamp(index as i64 % 50)));
    }
    positions.push(encoder.append_record(ResourceManager::XLOG, xlog_opcode::NOOP, 0, &[9; 3 * PAGE_SIZE]));
    (encoder.take_bytes(), positions)
}

fn decode_positions(stream: &[u8], chunk_size: usize) -> Vec<LogPosition> {
    let mut decoder = WalDecoder::resume_at(START, SEGMENT_SIZE);
    let mut positions = Vec::new();
    for mut chunk in stream.chunks(chunk_size) {
        while decoder.decode_record(&mut chunk).unwrap().is_some() {
            positions.push(decoder.get_position());
        }
    }
    positions
}

#[test]
fn records_do_not_depend_on_input_chunking() {
    let (stream, positions) = build_stream();
    for chunk_size in [1, 3, 8, 25, 1000, PAGE_SIZE, stream.len()] {
        assert_eq!(decode_positions(&stream, chunk_size), positions, "chunk_size={chunk_size}");
    }
    assert_eq!(positions.last().unwrap().commit_time, Timestamp(49));
}

#[test]
fn torn_tail_ends_at_the_last_whole_record() {
    let (stream, positions) = build_stream();
    for length in (0..stream.len()).step_by(37) {
        let expected = *positions.iter().rfind(|position| position.lsn <= START.lsn + length as u64).unwrap_or(&START);
        assert_eq!(find_last_whole_record(START, SEGMENT_SIZE, &stream[..length]), expected, "length={length}");
    }
}

#[test]
fn corrupt_byte_ends_decoding_before_its_record() {
    let (stream, positions) = build_stream();
    for pair in positions.windows(2).filter(|pair| pair[0].lsn == pair[1].last_record_lsn) {
        let mut corrupt_stream = stream.clone();
        corrupt_stream[(pair[0].lsn - START.lsn) as usize + 5] ^= 1;
        assert_eq!(find_last_whole_record(START, SEGMENT_SIZE, &corrupt_stream), pair[0]);
    }
}

#[test]
fn wrong_link_is_rejected() {
    let (stream, _) = build_stream();
    let start = LogPosition { last_record_lsn: Lsn(8), ..START };
    let error = WalDecoder::resume_at(start, SEGMENT_SIZE).decode_record(&mut stream.as_slice()).unwrap_err();
    assert!(error.message.contains("previous_lsn"), "{error}");
    assert!(WalDecoder::new(START.lsn, SEGMENT_SIZE).decode_record(&mut stream.as_slice()).unwrap().is_some());
}

#[test]
fn segment_switch_ends_at_the_segment_boundary() {
    let mut encoder = WalEncoder::new(IDENTITY, START);
    let positions = [
        encoder.append_completion(3, true, Timestamp(6)),
        encoder.append_record(ResourceManager::XLOG, xlog_opcode::SWITCH, 0, &[]),
        encoder.append_completion(4, false, Timestamp(7)),
    ];
    assert_eq!(positions[1].lsn, Lsn(0x20_0000));
    assert_eq!(decode_positions(&encoder.take_bytes(), 5000), positions);
}

#[test]
fn abandoned_record_is_skipped() {
    let mut encoder = WalEncoder::new(IDENTITY, START);
    encoder.append_record(ResourceManager::XLOG, xlog_opcode::NOOP, 0, &[1; PAGE_SIZE]);
    let mut stream = encoder.take_bytes();
    stream.truncate(PAGE_SIZE);
    let mut encoder = WalEncoder::new(IDENTITY, LogPosition { lsn: START.lsn + PAGE_SIZE as u64, ..START });
    let end = encoder.append_record(ResourceManager::XLOG, xlog_opcode::OVERWRITE_CONTINUATION, 0, &[0; 16]);
    stream.extend(encoder.take_bytes());
    assert_eq!(find_last_whole_record(START, SEGMENT_SIZE, &stream), START);
    stream[PAGE_SIZE + 2] |= 0x8;
    assert_eq!(decode_positions(&stream, 100), [end]);
}

#[test]
fn block_references_round_trip() {
    let page = [3; PAGE_SIZE];
    let builder = RecordBuilder::new(ResourceManager::HEAP, 0, 9).add_block(FILE, 4, true, b"data");
    let bytes = builder.add_image(FILE, 5, &page).build(b"main");
    let record = Record::parse(&bytes, Lsn(8), Lsn(16)).unwrap();
    let blocks: Vec<_> = record.iterate_blocks().collect();
    assert_eq!(record.main_data, b"main");
    assert_eq!((blocks[0].file, blocks[0].block, blocks[0].will_initialize), (FILE, 4, true));
    assert_eq!((blocks[0].data, blocks[1].id, blocks[1].image.unwrap().bytes), (&b"data"[..], 1, &page[..]));
}

#[test]
fn segment_file_names_round_trip() {
    let name = SEGMENT_SIZE.format_file_name(2, Lsn(0x3_0120_0008));
    assert_eq!(name, "000000020000000300000012");
    assert_eq!(SEGMENT_SIZE.parse_file_name(&name), Some((2, Lsn(0x3_0120_0000))));
    assert_eq!(SEGMENT_SIZE.parse_file_name("000000020000000300001000"), None);
    assert_eq!(SEGMENT_SIZE.parse_file_name("00000002.history"), None);
}
