//! The read protocol, with hand-made WAL.

use branchline_page_protocol::{ImportId, PageConnection, ReadRequest, import_data_directory};
use branchline_postgres_format::{Page, RecordBuilder, ResourceManager, WalEncoder};
use branchline_rpc::calls::page_server::GetIngestStatus;
use branchline_types::*;

use crate::harness::{ROOT, Storage, Writer, wait_until};
use crate::server::{import_postgres, initialize_postgres, try_import};

const TABLE: RelationFork =
    RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 90_000 }, fork: Fork::Main };
const FULL_PAGE_IMAGE_OPCODE: u8 = 0xB0;
/// Of the byte that tells page versions apart.
const MARKER_OFFSET: usize = 4096;

/// Writes page images of one table.
pub struct ImageWriter {
    pub writer: Writer,
    pub encoder: WalEncoder,
}

impl ImageWriter {
    pub fn start_root(storage: &Storage) -> Self {
        import_postgres(storage, &initialize_postgres());
        Self::open_branch(storage, ROOT)
    }

    pub fn open_branch(storage: &Storage, branch: BranchId) -> Self {
        let writer = storage.open_writer(branch);
        let identity = storage.fetch_state(branch, writer.position.lsn).unwrap().cluster.control.get_wal_identity();
        Self { encoder: WalEncoder::new(identity, writer.position), writer }
    }

    pub fn append_images(&mut self, blocks: std::ops::Range<u32>, marker: u8) -> LogPosition {
        let mut page: Page = [0; PAGE_SIZE];
        page[MARKER_OFFSET] = marker;
        for block in blocks {
            let record = RecordBuilder::new(ResourceManager::XLOG, FULL_PAGE_IMAGE_OPCODE, 0)
                .add_image(TABLE, block, &page)
                .build(&[]);
            self.encoder.append_encoded_record(record);
        }
        self.encoder.get_position()
    }

    pub fn commit_images(&mut self, blocks: std::ops::Range<u32>, marker: u8) -> LogPosition {
        self.append_images(blocks, marker);
        self.writer.commit_wal(&self.encoder.take_bytes())
    }
}

pub fn read_markers(storage: &Storage, branch: BranchId, lsn: Lsn, block_count: u32) -> Result<Vec<u8>> {
    let keys: Vec<_> = (0..block_count).map(|block| Key::for_page(TABLE, block)).collect();
    Ok(storage.read_pages(branch, lsn, &keys)?.values().map(|page| page[MARKER_OFFSET]).collect())
}

fn build_request(branch: BranchId, not_modified_since: Lsn, lsn: Lsn, block: u32) -> ReadRequest {
    ReadRequest {
        branch,
        lsn,
        not_modified_since,
        keys: vec![Key::for_page(TABLE, block)],
        is_compressed: block % 2 == 1,
        is_background: block % 3 == 2,
        has_low_priority: block % 3 == 2,
    }
}

fn connect_to_first_shard(storage: &Storage) -> PageConnection {
    PageConnection::connect(&storage.get_routes().shards[0].address, &storage.issue_credential(ROOT)).unwrap()
}

fn receive_marker(connection: &mut PageConnection) -> Result<Option<u8>> {
    let mut marker = None;
    connection.receive_pages(|page| marker = page.contents.map(|contents| contents[MARKER_OFFSET]))?;
    Ok(marker)
}

#[test]
fn pipelined_reads_wait_for_ingest_and_stay_in_order() {
    let storage = Storage::start(1);
    let mut writer = ImageWriter::start_root(&storage);
    let first_lsn = writer.commit_images(0..2, 1).lsn;
    let second_lsn = writer.append_images(0..1, 2).lsn;
    let mut connection = connect_to_first_shard(&storage);
    let reads = [
        (second_lsn, Lsn::MAX, 0, Some(2)),
        (first_lsn, first_lsn, 0, Some(1)),
        (first_lsn, Lsn::MAX, 1, Some(1)),
        (first_lsn, Lsn(second_lsn.0 - 1), 0, Some(1)),
        (second_lsn, second_lsn, 5, None),
    ];
    for (not_modified_since, lsn, block, _) in reads {
        connection.send_read(build_request(ROOT, not_modified_since, lsn, block)).unwrap();
    }
    writer.commit_images(0..0, 0);
    for (.., expected) in reads {
        assert_eq!(receive_marker(&mut connection), Ok(expected));
    }
}

#[test]
fn invalid_request_gets_an_error_and_the_connection_survives() {
    let storage = Storage::start(2);
    let position = ImageWriter::start_root(&storage).commit_images(0..20, 1);
    let lsn = position.lsn;
    let child = storage.create_branch(ROOT, position);
    let routes = storage.get_routes();
    let find_block = |shard| (0..).find(|&block| routes.find_shard(&Key::for_page(TABLE, block)) == shard).unwrap();
    let valid_request = build_request(ROOT, lsn, lsn, find_block(0));
    let document_key = Key { kind: KeyKind(4), ..valid_request.keys[0] };
    let mut connection = connect_to_first_shard(&storage);
    for (request, expected) in [
        (ReadRequest { branch: child, ..valid_request.clone() }, Err(ErrorKind::Unauthorized)),
        (ReadRequest { lsn: Lsn(8), ..valid_request.clone() }, Err(ErrorKind::InvalidInput)),
        (ReadRequest { keys: vec![document_key], ..valid_request.clone() }, Err(ErrorKind::InvalidInput)),
        (ReadRequest { keys: vec![valid_request.keys[0]; 257], ..valid_request.clone() }, Err(ErrorKind::InvalidInput)),
        (build_request(ROOT, lsn, lsn, find_block(1)), Err(ErrorKind::Fenced)),
        (valid_request.clone(), Ok(Some(1))),
    ] {
        connection.send_read(request).unwrap();
        assert_eq!(receive_marker(&mut connection).map_err(|error| error.kind), expected);
    }
}

#[test]
fn import_needs_a_node_credential_an_empty_branch_and_a_control_file() {
    let storage = Storage::start(1);
    let empty_directory = tempfile::tempdir().unwrap();
    let import = |credential| {
        import_data_directory(
            &storage.get_routes(),
            &credential,
            ROOT,
            Lsn(1 << 30),
            ImportId(2),
            empty_directory.path(),
        )
        .unwrap_err()
        .kind
    };
    assert_eq!(import(storage.issue_credential(ROOT)), ErrorKind::Unauthorized);
    assert_eq!(import(storage.context.issue_node_credential()), ErrorKind::InvalidInput);
    import_postgres(&storage, &initialize_postgres());
    assert_eq!(import(storage.context.issue_node_credential()), ErrorKind::Refused);
}

#[test]
fn overlapping_and_repeated_attempts_of_one_import_all_succeed() {
    let storage = Storage::start(2);
    let postgres = initialize_postgres();
    let position = std::thread::scope(|scope| {
        let attempts = [(); 3].map(|()| scope.spawn(|| try_import(&storage, &postgres, ImportId(1))));
        attempts.map(|attempt| attempt.join().unwrap().unwrap())[0]
    });
    storage.update_shard_map(|map| map.shards.iter_mut().for_each(|shard| shard.assign_to("pages-0".into())));
    assert_eq!(
        wait_until("the new owner acknowledges", || try_import(&storage, &postgres, ImportId(1)).ok()),
        position
    );
    assert_eq!(try_import(&storage, &postgres, ImportId(2)).unwrap_err().kind, ErrorKind::Refused);
}

#[test]
fn bad_record_stops_only_the_reads_that_need_it() {
    let storage = Storage::start(2);
    let mut parent = ImageWriter::start_root(&storage);
    let child = storage.create_branch(ROOT, parent.commit_images(0..8, 1));
    let mut writer = ImageWriter::open_branch(&storage, child);
    let good_position = writer.append_images(0..8, 2);
    writer.encoder.append_record(ResourceManager::XLOG, 0xC0, 0, &[]);
    let bad_position = writer.commit_images(0..8, 3);

    let [early_grandchild, late_grandchild] =
        [good_position, bad_position].map(|position| storage.create_branch(child, position));
    for branch in [child, late_grandchild] {
        let error = read_markers(&storage, branch, bad_position.lsn, 8).unwrap_err();
        assert!(error.message.contains(&format!("stopped ingesting branch {child}")), "{error}");
        assert!(error.message.contains(&format!("WAL record at {}", good_position.lsn)), "{error}");
    }
    assert!(storage.send_call("pages-0", &GetIngestStatus { branch: child }).unwrap()[0].error.is_some());
    let last_lsn = storage.send_call("pages-1", &GetIngestStatus { branch: child }).unwrap()[0].ingested_lsn;
    assert!(last_lsn <= good_position.lsn);
    assert_eq!(read_markers(&storage, early_grandchild, good_position.lsn, 8), Ok(vec![2; 8]));
    assert_eq!(read_markers(&storage, ROOT, parent.commit_images(0..8, 4).lsn, 8), Ok(vec![4; 8]));
}

#[test]
fn connections_beyond_the_thread_limit_are_served_without_a_thread_each() {
    const CONNECTION_COUNT: usize = 400;
    let storage = Storage::start(1);
    let mut images = ImageWriter::start_root(&storage);
    let mut connections: Vec<_> = (0..CONNECTION_COUNT).map(|_| connect_to_first_shard(&storage)).collect();
    let count_threads = || {
        let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        threads
            .filter(|thread| std::fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"page-reads\n"))
            .count()
    };
    // Each round pipelines a read that waits for ingest and a cached one. The last two use background reads.
    let mut previous_lsn = images.commit_images(0..3, 0).lsn;
    for (marker, block) in [(1, 0), (2, 1), (3, 2), (4, 2)] {
        let lsn = images.append_images(0..3, marker).lsn;
        for connection in &mut connections {
            connection.send_read(build_request(ROOT, lsn, lsn, block)).unwrap();
            connection.send_read(build_request(ROOT, previous_lsn, previous_lsn, block)).unwrap();
        }
        previous_lsn = images.commit_images(0..0, marker).lsn;
        for connection in &mut connections {
            assert_eq!(receive_marker(connection), Ok(Some(marker)));
            assert_eq!(receive_marker(connection), Ok(Some(marker - 1)));
        }
        // The other tests' page servers share this process.
        wait_until("most connections have no thread", || (count_threads() < CONNECTION_COUNT / 2).then_some(()));
    }
}

#[test]
fn pooled_connection_delivers_more_than_its_socket_holds() {
    const REQUEST_COUNT: usize = 32;
    let storage = Storage::start(1);
    let lsn = ImageWriter::start_root(&storage).commit_images(0..256, 7).lsn;
    // The first connections take the dedicated threads.
    let mut connections: Vec<_> = (0..40).map(|_| connect_to_first_shard(&storage)).collect();
    assert_eq!(read_markers(&storage, ROOT, lsn, 1), Ok(vec![7]));
    let keys: Vec<_> = (0..256).map(|block| Key::for_page(TABLE, block)).collect();
    for connection in &mut connections {
        for _ in 0..REQUEST_COUNT {
            connection.send_read(ReadRequest { keys: keys.clone(), ..build_request(ROOT, lsn, lsn, 0) }).unwrap();
        }
    }
    for connection in connections.iter_mut().rev() {
        (0..REQUEST_COUNT).for_each(|_| assert_eq!(receive_marker(connection), Ok(Some(7))));
    }
}

#[test]
fn clients_that_block_shared_threads_do_not_stop_other_reads() {
    let storage = Storage::start(1);
    let mut images = ImageWriter::start_root(&storage);
    let lsn = images.commit_images(0..1, 7).lsn;
    let uncommitted_lsn = images.append_images(0..1, 8).lsn;
    // These take the 32 dedicated threads, and then block at least as many shared ones.
    let mut connections: Vec<_> = (0..66).map(|_| connect_to_first_shard(&storage)).collect();
    for connection in &mut connections {
        for _ in 0..=branchline_page_protocol::MAX_PENDING_REQUESTS {
            connection.send_read(build_request(ROOT, uncommitted_lsn, uncommitted_lsn, 0)).unwrap();
        }
    }
    assert_eq!(read_markers(&storage, ROOT, lsn, 1), Ok(vec![7]));
    images.commit_images(0..0, 8);
    connections.iter_mut().for_each(|connection| assert_eq!(receive_marker(connection), Ok(Some(8))));
}
