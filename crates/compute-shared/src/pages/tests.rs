use std::fs::{self, File};

use branchline_postgres_format::{
    LinePointer, LinePointerState, PAGE_HEADER_SIZE, Packed, Page, PageHeader, RelationPath,
};
use branchline_types::{Error, ErrorKind, Fork, Key, Lsn, PAGE_SIZE, RelationFork, RelationId, Result};

use super::local_state::{LocalState, extract_local_state};
use super::{Access, BufferedPage, PageReader, ReadClass};
use crate::testing::{Fault, MockBackend, MockPageServer, START_LSN, TestServer};

const FILE: RelationFork =
    RelationFork { relation: RelationId { tablespace: 1663, database: 5, number: 16384 }, fork: Fork::Main };
const ZERO_PAGE: Page = [0; PAGE_SIZE];
const RUNNING_XID: u32 = 1000;

fn get_key(block: u32) -> Key {
    Key::for_page(FILE, block)
}

/// Returns an empty heap page that `marker` identifies.
fn build_page(lsn: Lsn, marker: u32) -> Page {
    let mut page = ZERO_PAGE;
    page.set_lsn(lsn);
    page.set_lower(PAGE_HEADER_SIZE);
    page.set_upper(PAGE_SIZE);
    page.set_special(PAGE_SIZE);
    marker.pack(&mut page[2048..]);
    page
}

/// Returns a heap page with one tuple for each pair of inserting XID and command ID.
fn build_heap_page(tuples: impl IntoIterator<Item = (u32, u32)>) -> Page {
    let mut page = build_page(START_LSN, 0);
    for (xid, command_id) in tuples {
        let offset = page.get_upper() - 24;
        page.set_upper(offset);
        page.set_lower(page.get_lower() + 4);
        let pointer = LinePointer { offset: offset as u16, state: LinePointerState::Normal, length: 24 };
        page.set_line_pointer(page.get_item_count(), pointer).unwrap();
        xid.pack(&mut page[offset..]);
        command_id.pack(&mut page[offset + 8..]);
        0x0800u16.pack(&mut page[offset + 20..]);
    }
    page
}

fn build_index_page(special_space: &[u8]) -> Page {
    let mut page = build_page(START_LSN, 0);
    page.set_special(PAGE_SIZE - special_space.len());
    page.get_special_space_mut().unwrap().copy_from_slice(special_space);
    page
}

fn start_with_pages(page_count: u32) -> TestServer {
    let server = TestServer::start();
    (0..page_count)
        .for_each(|block| server.page_server.add_version(get_key(block), START_LSN, build_page(START_LSN, block)));
    server
}

fn read_page(reader: &mut PageReader, block: u32, backend: &MockBackend) -> Result<Page> {
    let mut page = [0xFF; PAGE_SIZE];
    reader.read_pages(get_key(block), &mut [&mut page], Access::Random, backend).map(|()| page)
}

fn set_faults(server: &TestServer, faults: Vec<Fault>) {
    server.page_server.storage.lock().unwrap().faults = faults;
}

#[test]
fn vectored_read_makes_one_request_and_fills_the_cache() {
    let server = start_with_pages(15);
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    let mut pages = [[0xFF; PAGE_SIZE]; 16];
    reader.read_pages(get_key(0), &mut pages.each_mut(), Access::Random, &backend).unwrap();
    assert!((0..15).all(|block| pages[block as usize] == build_page(START_LSN, block)));
    assert!(pages[15] == ZERO_PAGE);
    assert!(read_page(&mut reader, 3, &backend).unwrap() == pages[3]);
    assert_eq!(server.page_server.storage.lock().unwrap().request_count, 1);
}

#[test]
fn replica_fetches_no_page_with_a_record_that_it_is_still_replaying() {
    let server = TestServer::start_standby(0, false);
    server.enable_read_rounds(START_LSN);
    let (mut reader, backend) = (PageReader::new(&server), MockBackend::new(&server));
    let record_end_lsn = backend.insert_record();
    server.page_server.add_version(get_key(0), record_end_lsn, build_page(record_end_lsn, 1));
    // The page is evicted while replay waits for a snapshot that conflicts with the record.
    server.write_page(&get_key(0), &build_page(START_LSN, 0), &backend).unwrap();
    server.evict_all_pages().unwrap();
    assert_eq!(server.create_page_loader(ReadClass::Demand).load_pages(&[get_key(0)]), Ok(0));
    assert_eq!(read_page(&mut reader, 0, &backend).err().map(|error| error.kind), Some(ErrorKind::Refused));
    server.publish_replay_lsn(record_end_lsn);
    assert!(read_page(&mut reader, 0, &backend).unwrap() == build_page(record_end_lsn, 1));
}

#[test]
fn hottest_pages_of_a_warmed_cache_are_evicted_last() {
    let capacity = TestServer::start().get_statistics().capacity_pages as u32;
    let server = start_with_pages(capacity);
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    server.create_page_loader(ReadClass::Bulk).load_pages(&(0..capacity).map(get_key).collect::<Vec<_>>()).unwrap();
    for block in capacity..capacity + capacity / 4 {
        server.write_page(&get_key(block), &build_page(START_LSN, block), &backend).unwrap();
    }
    for block in 0..capacity / 8 {
        read_page(&mut reader, block, &backend).unwrap();
    }
    assert_eq!(server.get_statistics().miss_count, 0);
}

#[test]
fn evicted_page_is_fetched_at_the_wal_position_of_its_write() {
    let server = start_with_pages(1);
    let backend = MockBackend::new(&server);
    // As when the all-visible flag is set, the page keeps its LSN.
    let lsn = backend.insert_record();
    let page = build_page(START_LSN, 77);
    server.page_server.add_version(get_key(0), lsn, page);
    server.write_page(&get_key(0), &page, &backend).unwrap();
    server.evict_all_pages().unwrap();
    assert!(read_page(&mut PageReader::new(&server), 0, &backend).unwrap() == page);
    assert_eq!(server.get_committed_lsn(), lsn);
}

#[test]
fn prefetch_that_races_a_write_or_a_truncation_is_discarded() {
    let server = start_with_pages(2);
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    reader.prefetch_pages([get_key(0)].into_iter(), &backend);
    let lsn = backend.insert_record();
    server.page_server.add_version(get_key(0), lsn, build_page(lsn, 77));
    server.write_page(&get_key(0), &build_page(lsn, 77), &backend).unwrap();
    server.evict_all_pages().unwrap();
    assert!(read_page(&mut reader, 0, &backend).unwrap() == build_page(lsn, 77));

    reader.prefetch_pages([get_key(1)].into_iter(), &backend);
    server.page_server.add_version(get_key(1), backend.insert_record(), ZERO_PAGE);
    server.discard_pages(RelationPath { file: FILE, segment: 0 }, 1..2, &backend).unwrap();
    assert!(read_page(&mut reader, 1, &backend).unwrap() == ZERO_PAGE);
}

#[test]
fn every_evicted_page_is_fetched_at_its_last_write_however_many_writes_followed() {
    let server = TestServer::start();
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    let mut expected_pages = std::collections::BTreeMap::new();
    for block in (0..2000u32).map(|index| index * index % 97) {
        let lsn = backend.insert_record();
        server.page_server.add_version(get_key(block), lsn, build_page(lsn, block));
        server.write_page(&get_key(block), &build_page(lsn, block), &backend).unwrap();
        expected_pages.insert(block, build_page(lsn, block));
    }
    server.evict_all_pages().unwrap();
    assert!(expected_pages.iter().all(|(block, page)| read_page(&mut reader, *block, &backend).unwrap() == *page));
}

#[test]
fn recent_write_delays_no_read_of_another_page() {
    let server = TestServer::start();
    let backend = MockBackend::new(&server);
    for block in 0..16 {
        server.write_page(&get_key(block), &build_page(backend.insert_record(), block), &backend).unwrap();
    }
    // These outnumber the write records, so some share one with a written page.
    let pages = server.select_fetchable_pages((16..200_000).map(get_key)).unwrap();
    assert!(pages.len() == 200_000 - 16 && pages.iter().all(|(_, lsn)| *lsn == START_LSN));
}

#[test]
fn state_outside_the_wal_survives_eviction() {
    let build_redo_heap = |tuple_count| build_heap_page(vec![(RUNNING_XID, 0); tuple_count]);
    let mut speculative_page = build_redo_heap(1);
    0xFFFEu16.pack(&mut speculative_page.get_item_mut(1).unwrap()[16..]);
    let cases = [
        ("one command", build_heap_page([(RUNNING_XID, 5); 200]), build_redo_heap(200)),
        ("loop", build_heap_page((0..200).map(|index| (RUNNING_XID, 1 + index * 3))), build_redo_heap(200)),
        ("irregular", build_heap_page((0..200).map(|index| (RUNNING_XID, index * index))), build_redo_heap(200)),
        ("speculative", speculative_page, build_redo_heap(1)),
        ("cycle ID", build_index_page(&[7; 16]), build_index_page(&[[7; 4], [7; 4], [7; 4], [0; 4]].concat())),
        (
            "evacuation",
            build_index_page(&[0, 0, 0, 0, 1, 0, 0x93, 0xF0]),
            build_index_page(&[0, 0, 0, 0, 0, 0, 0x93, 0xF0]),
        ),
        ("sequence", build_index_page(&[0x17, 0x17, 0, 0, 0, 0, 0, 0]), ZERO_PAGE),
        ("unlogged build", build_page(Lsn(1), 9), ZERO_PAGE),
    ];
    let server = TestServer::start();
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    for (name, written_page, redo_page) in cases {
        for page in [written_page, redo_page] {
            server.page_server.add_version(get_key(3), backend.insert_record(), redo_page);
            server.write_page(&get_key(3), &page, &backend).unwrap();
            server.evict_all_pages().unwrap();
            assert!(read_page(&mut reader, 3, &backend).unwrap() == page, "{name}");
        }
    }
}

#[test]
fn regular_command_ids_need_no_whole_page() {
    let extract_state = |page| extract_local_state(&get_key(0), &page, |xid| xid == RUNNING_XID);
    assert_eq!(extract_state(build_heap_page([(RUNNING_XID, 0), (RUNNING_XID - 1, 9)])), LocalState::None);
    let loop_state = extract_state(build_heap_page((0..250).map(|index| (RUNNING_XID, index))));
    assert!(matches!(loop_state, LocalState::CommandIds(_)));
}

#[test]
fn truncation_removes_cached_and_spilled_pages() {
    let server = TestServer::start();
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    (0..4).for_each(|block| server.write_page(&get_key(block), &build_page(Lsn::ZERO, block), &backend).unwrap());
    for blocks in [3..4, 1..3, 0..1] {
        assert!(read_page(&mut reader, blocks.start, &backend).unwrap() == build_page(Lsn::ZERO, blocks.start));
        server.discard_pages(RelationPath { file: FILE, segment: 0 }, blocks.clone(), &backend).unwrap();
        assert!(read_page(&mut reader, blocks.start, &backend).unwrap() == ZERO_PAGE);
    }
    assert_eq!(fs::read_dir(server.directory.path().join("spill")).unwrap().count(), 0);
}

#[test]
fn read_between_the_removal_of_a_spill_file_and_of_its_checksums_is_not_corruption() {
    let server = TestServer::start();
    let backend = MockBackend::new(&server);
    // The checksums of block 0 and of the last block have different locks.
    let last_block = 1000;
    server.write_page(&get_key(last_block), &build_page(Lsn::ZERO, 1), &backend).unwrap();
    server.evict_all_pages().unwrap();
    std::thread::scope(|scope| {
        let first_checksums = server.lock_checksums(super::spill::compute_file_id(&get_key(0)), 0).unwrap();
        let path = RelationPath { file: FILE, segment: 0 };
        let server = &server;
        scope.spawn(move || server.get_spill_store().discard_states(path, 0..last_block + 1).unwrap());
        while fs::read_dir(server.directory.path().join("spill")).unwrap().count() > 0 {
            std::thread::yield_now();
        }
        let reader = scope.spawn(move || server.look_up_page(&get_key(last_block), &mut [0; PAGE_SIZE]).err());
        std::thread::sleep(std::time::Duration::from_millis(200));
        drop(first_checksums);
        assert_eq!(reader.join().unwrap(), None);
    });
    assert!(!server.needs_restart());
}

#[test]
fn overlay_is_not_applied_to_a_version_after_the_write() {
    let server = TestServer::start();
    let backend = MockBackend::new(&server);
    server.write_page(&get_key(0), &build_heap_page([(RUNNING_XID, 5); 9]), &backend).unwrap();
    server.evict_all_pages().unwrap();
    let later_lsn = super::Backend::get_wal_position(&backend) + 8;
    let pruned_page = build_page(later_lsn, 1);
    let fetched = super::FetchedPage { key: &get_key(0), contents: Some(&pruned_page), valid_lsn: later_lsn };
    let mut page = ZERO_PAGE;
    assert_eq!(server.accept_page(&fetched, Access::Random, &mut page), Ok(true));
    assert!(page == pruned_page);
    assert!(!server.lock_slot(&get_key(0)).unwrap().has_page());
}

#[test]
fn damaged_or_outdated_spill_file_fails_the_read() {
    let server = TestServer::start();
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    let path = server.directory.path().join("spill/1663.5.16384.0.0");
    server.page_server.add_version(get_key(0), START_LSN, build_heap_page([(RUNNING_XID, 0); 9]));
    let spill_page = |command_id| {
        server.write_page(&get_key(0), &build_heap_page([(RUNNING_XID, command_id); 9]), &backend).unwrap();
        server.evict_all_pages().unwrap();
        fs::read(&path).unwrap()
    };
    let outdated_contents = spill_page(1);
    let contents = spill_page(2);
    let flip_bit = |index: usize| [&contents[..index], &[contents[index] ^ 1], &contents[index + 1..]].concat();
    // The last four bytes repeat the checksum that is in memory.
    for damaged_contents in (0..contents.len() - 4).map(flip_bit).chain([outdated_contents, Vec::new()]) {
        fs::write(&path, damaged_contents).unwrap();
        assert_eq!(read_page(&mut reader, 0, &backend).unwrap_err().kind, ErrorKind::Corruption);
    }
    assert!(server.needs_restart());
}

#[test]
fn failed_spill_fails_the_write() {
    let server = TestServer::start();
    fs::remove_dir(server.directory.path().join("spill")).unwrap();
    assert!(server.write_page(&get_key(0), &build_page(Lsn::ZERO, 1), &MockBackend::new(&server)).is_err());
}

#[test]
fn unreadable_cache_file_is_a_miss() {
    let server = start_with_pages(1);
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    read_page(&mut reader, 0, &backend).unwrap();
    File::create(server.directory.path().join("cache.0")).unwrap();
    assert!(read_page(&mut reader, 0, &backend).unwrap() == build_page(START_LSN, 0));
    assert_eq!(server.get_statistics().miss_count, 2);
}

#[test]
fn reads_keep_page_identity_across_faults_during_prefetch() {
    let server = start_with_pages(400);
    let backend = MockBackend::new(&server);
    let faults = [
        Fault::CloseConnection,
        Fault::ReplyWithOtherKeys,
        Fault::ReplyWithError(Error::unavailable("restarting")),
        Fault::ReplyWithError(Error::fenced("shard moved")),
    ];
    for (first_block, fault) in (0..390).step_by(10).zip(faults.iter().cycle()) {
        let mut reader = PageReader::new(&server);
        set_faults(&server, vec![fault.clone()]);
        (0..3).for_each(|index| reader.prefetch_pages([get_key(first_block + index * 3)].into_iter(), &backend));
        for block in (first_block..first_block + 10).rev() {
            assert!(read_page(&mut reader, block, &backend).unwrap() == build_page(START_LSN, block), "{fault:?}");
        }
    }
}

#[test]
fn cancelled_read_leaves_no_reply_for_the_next_read() {
    let server = start_with_pages(2);
    let mut reader = PageReader::new(&server);
    let mut backend = MockBackend::new(&server);
    set_faults(&server, vec![Fault::NeverReply]);
    backend.is_cancelled = true;
    assert_eq!(read_page(&mut reader, 0, &backend).unwrap_err().kind, ErrorKind::Unavailable);
    backend.is_cancelled = false;
    assert!(read_page(&mut reader, 1, &backend).unwrap() == build_page(START_LSN, 1));
}

#[test]
fn lasting_corruption_is_reported() {
    let server = start_with_pages(1);
    set_faults(&server, vec![Fault::ReplyWithError(Error::corruption("bad layer")); 10]);
    let error = read_page(&mut PageReader::new(&server), 0, &MockBackend::new(&server)).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Corruption);
}

#[test]
fn blocked_read_follows_its_shard() {
    let server = TestServer::start();
    let new_owner = MockPageServer::start();
    new_owner.add_version(get_key(0), START_LSN, build_page(START_LSN, 7));
    set_faults(&server, vec![Fault::NeverReply; 10]);
    std::thread::scope(|scope| {
        let read = scope.spawn(|| read_page(&mut PageReader::new(&server), 0, &MockBackend::new(&server)));
        while server.page_server.storage.lock().unwrap().request_count == 0 {
            std::thread::yield_now();
        }
        server.set_shard_routes(new_owner.get_routes()).unwrap();
        assert!(read.join().unwrap().unwrap() == build_page(START_LSN, 7));
    });
}

#[test]
fn long_wait_for_a_reply_polls_less_and_less_often() {
    let server = start_with_pages(1);
    set_faults(&server, vec![Fault::NeverReply]);
    let mut fetcher = super::fetcher::Fetcher::new(&server, ReadClass::Demand);
    fetcher.request_pages(&[(get_key(0), START_LSN)], 1, || Ok(())).unwrap();
    let (start_time, poll_count) = (std::time::Instant::now(), std::cell::Cell::new(0));
    let check_wait = || {
        poll_count.set(poll_count.get() + 1);
        if start_time.elapsed().as_secs() < 3 { Ok(()) } else { Err(Error::fenced("the wait has ended")) }
    };
    assert_eq!(fetcher.receive_reply(&get_key(0), check_wait, |_| {}).unwrap_err().kind, ErrorKind::Fenced);
    assert!(poll_count.get() <= 60, "poll_count={} in 3 s", poll_count.get());
}

#[test]
fn read_that_connects_to_a_paused_server_follows_its_shard() {
    let server = TestServer::start();
    let new_owner = MockPageServer::start();
    new_owner.add_version(get_key(0), START_LSN, build_page(START_LSN, 7));
    let paused_server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut routes = new_owner.get_routes();
    routes.shards[0].address = paused_server.local_addr().unwrap().to_string();
    server.set_shard_routes(routes).unwrap();
    let mut fetcher = super::fetcher::Fetcher::new(&server, ReadClass::Demand);
    let move_shard = || server.set_shard_routes(new_owner.get_routes());
    let error = fetcher.request_pages(&[(get_key(0), START_LSN)], 1, move_shard).unwrap_err();
    assert!(error.is_retryable() && error.message.contains("the shard has moved"), "{error}");
    let page = read_page(&mut PageReader::new(&server), 0, &MockBackend::new(&server)).unwrap();
    assert!(page == build_page(START_LSN, 7));
}

#[test]
fn loader_fills_the_cache() {
    let server = start_with_pages(2000);
    let mut loader = server.create_page_loader(ReadClass::Bulk);
    assert_eq!(loader.load_pages(&(0..2100).map(get_key).collect::<Vec<_>>()).unwrap(), 2000);
    let page = read_page(&mut PageReader::new(&server), 1999, &MockBackend::new(&server)).unwrap();
    assert!(page == build_page(START_LSN, 1999));
    assert_eq!(server.get_statistics().miss_count, 0);
}

fn list_hot_keys(server: &TestServer, max_page_count: usize) -> Vec<Key> {
    server.rank_pages().unwrap().iterate_pages().take(max_page_count).map(|page| page.key).collect()
}

#[test]
fn read_levels_count_only_the_reads_of_read_only_endpoints() {
    let server = start_with_pages(3);
    let mut reader = PageReader::new(&server);
    for (block, read_count, is_read_only) in [(0, 20, false), (1, 300, true), (2, 1, true)] {
        let mut backend = MockBackend::new(&server);
        backend.is_read_only = is_read_only;
        for _ in 0..read_count {
            read_page(&mut reader, block, &backend).unwrap();
        }
    }
    let unread_key = Key { relation: get_key(3).relation + 1, ..get_key(3) };
    server.write_page(&unread_key, &build_page(START_LSN, 3), &MockBackend::new(&server)).unwrap();
    let pages: Vec<_> = server.rank_pages().unwrap().iterate_pages().take(4).collect();
    let levels: Vec<_> = pages.iter().map(|page| (page.key.block, page.read_level)).collect();
    assert_eq!(levels, [(0, 1), (1, 9), (2, 2), (3, 0)]);
}

#[test]
fn hot_set_ranks_busy_buffers_first_and_lists_each_page_once() {
    let server = start_with_pages(3);
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    for block in [0, 1, 2, 2, 2] {
        read_page(&mut reader, block, &backend).unwrap();
    }
    server.save_buffer_list(&[BufferedPage::new(&get_key(1), 5)]).unwrap();
    assert_eq!(list_hot_keys(&server, 10), [1, 2, 0].map(get_key));
    assert_eq!(list_hot_keys(&server, 1), [get_key(1)]);
}

#[test]
fn hot_set_ranks_inner_index_pages_above_busier_leaves() {
    let server = start_with_pages(0);
    let backend = MockBackend::new(&server);
    let build_index_page = |level| {
        let mut page = build_page(START_LSN, 0);
        page.set_special(PAGE_SIZE - 16);
        page[PAGE_SIZE - 16..].fill(0);
        page[PAGE_SIZE - 8] = level;
        page
    };
    for (block, level) in [(1, 0), (2, 1)] {
        server.write_page(&get_key(block), &build_index_page(level), &backend).unwrap();
    }
    server.save_buffer_list(&[BufferedPage::new(&get_key(2), 1), BufferedPage::new(&get_key(3), 5)]).unwrap();
    assert_eq!(list_hot_keys(&server, 10), [2, 3, 1].map(get_key));
}

#[test]
fn scan_keeps_hot_pages_cached_and_discards_outdated_readahead() {
    let server = start_with_pages(400);
    let mut reader = PageReader::new(&server);
    let backend = MockBackend::new(&server);
    for block in (368..400).cycle().take(32 * 4).chain([399; 4]) {
        read_page(&mut reader, block, &backend).unwrap();
    }
    let scan_page = |reader: &mut PageReader, block| {
        let mut page = ZERO_PAGE;
        reader.read_pages(get_key(block), &mut [&mut page], Access::Scan, &backend).map(|()| page).unwrap()
    };
    assert!((0..300).all(|block| scan_page(&mut reader, block) == build_page(START_LSN, block)));
    assert!(list_hot_keys(&server, 32).contains(&get_key(399)));

    reader.prefetch_pages([get_key(300), get_key(301)].into_iter(), &backend);
    scan_page(&mut reader, 300);
    let lsn = backend.insert_record();
    server.page_server.add_version(get_key(301), lsn, build_page(lsn, 77));
    server.write_page(&get_key(301), &build_page(lsn, 77), &backend).unwrap();
    server.evict_all_pages().unwrap();
    assert!(scan_page(&mut reader, 301) == build_page(lsn, 77));
}

#[test]
fn repeated_scan_evicts_no_page_that_its_readahead_has_skipped() {
    const PAGE_COUNT: u32 = 4096;
    const DISTANCE: u32 = 128;
    let server = TestServer::start_with_cache(2 << 20, true);
    for block in 0..PAGE_COUNT {
        server.page_server.add_version(get_key(block), START_LSN, build_page(START_LSN, block));
    }
    let (mut reader, backend) = (PageReader::new(&server), MockBackend::new(&server));
    let mut page = ZERO_PAGE;
    for position in 0..5 * PAGE_COUNT {
        let block = position % PAGE_COUNT;
        let next_keys = std::iter::once(get_key((position + DISTANCE) % PAGE_COUNT));
        let is_available =
            reader.has_requested_page(&get_key(block)) || server.lock_slot(&get_key(block)).unwrap().has_page();
        assert!(position < DISTANCE || is_available, "the page at position={position} needs a round trip");
        reader.read_ahead(get_key(block), &mut [&mut page], next_keys, Access::Scan, &backend).unwrap();
        assert!(page == build_page(START_LSN, block));
    }
}

#[test]
fn pages_stay_current_while_the_mapped_prefix_of_the_cache_grows() {
    use rand::prelude::*;
    const CACHE_BYTES: u64 = 5 << 20;
    let server = TestServer::start_with_cache(CACHE_BYTES, true);
    let descriptors = server.iterate_descriptors().map(|descriptor| descriptor.try_clone_to_owned().unwrap());
    let other_process = crate::SharedServer::open(server.directory.path(), descriptors.collect()).unwrap();
    let (mut reader, backend) = (PageReader::new(&other_process), MockBackend::new(&server));
    let mut random = StdRng::seed_from_u64(1);
    let mut expected_pages = std::collections::BTreeMap::new();
    for step in 0..4000 {
        server.get_header().pages.mapped_file_bytes.store(u64::from(step) * 128, std::sync::atomic::Ordering::Relaxed);
        let (block, lsn) = (random.random_range(0..800), backend.insert_record());
        let page = build_page(lsn, step);
        server.page_server.add_version(get_key(block), lsn, page);
        server.write_page(&get_key(block), &page, &backend).unwrap();
        expected_pages.insert(block, page);
        let block = random.random_range(0..800);
        let expected = expected_pages.get(&block).unwrap_or(&ZERO_PAGE);
        assert!(read_page(&mut reader, block, &backend).unwrap() == *expected, "block={block} at step={step}");
    }
    assert!(server.get_statistics().hit_count > 2000);
}
