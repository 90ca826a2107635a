//! Ingest of arbitrary records. A node aborts on a panic, so one database's WAL must never cause one.

use std::sync::Arc;

use branchline_page_store::memory_registry::MemoryRegistry;
use branchline_page_store::{PageStore, Shard};
use branchline_postgres_format::{CheckPoint, RecordBuilder, ResourceManager};
use branchline_types::{BranchId, DatabaseId, ShardId};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::keys::ShardMaterializer;
use crate::state::document::{Document, Snapshot};
use crate::state::files::Files;
use crate::state::transactions::Transactions;

const SEED_COUNT: u64 = 20;
const RECORDS_PER_SEED: usize = 3000;
const RESOURCE_MANAGERS: [ResourceManager; 11] = [
    ResourceManager::XLOG,
    ResourceManager::XACT,
    ResourceManager::STORAGE,
    ResourceManager::CLOG,
    ResourceManager::DATABASE,
    ResourceManager::TABLESPACE,
    ResourceManager::MULTIXACT,
    ResourceManager::RELATION_MAP,
    ResourceManager::STANDBY,
    ResourceManager::COMMIT_TS,
    ResourceManager::REPLICATION_ORIGIN,
];
/// Small values make counts consistent and identifiers collide. The others are at the edges of wraparound.
const WORDS: [u32; 12] = [0, 0, 0, 1, 1, 2, 3, 800, (1 << 31) - 1, 1 << 31, u32::MAX - 1, u32::MAX];
/// Covers the fixed lengths of most records without block references.
const WORD_COUNTS: [usize; 14] = [1, 2, 3, 4, 4, 5, 5, 6, 7, 8, 10, 12, 16, 22];

fn generate_record(random: &mut StdRng) -> Vec<u8> {
    let word_count = *WORD_COUNTS.choose(random).unwrap();
    let main_data: Vec<_> = (0..word_count).flat_map(|_| WORDS.choose(random).unwrap().to_le_bytes()).collect();
    let info = random.random_range(0..4) << 4 | [0, 0, 0x40, 0x80].choose(random).unwrap();
    RecordBuilder::new(*RESOURCE_MANAGERS.choose(random).unwrap(), info, *WORDS.choose(random).unwrap())
        .build(&main_data)
}

fn is_directory_copy(bytes: &[u8]) -> bool {
    let event = Record::parse(bytes, Lsn::ZERO, Lsn::ZERO).and_then(|record| record.decode_event());
    matches!(event, Ok(Event::CreateDatabase { copy_from: Some(_), .. }))
}

fn open_shard(store: &PageStore) -> Shard {
    let (generation, registry) = MemoryRegistry::default().assign_shard(ShardId(0));
    store.open_shard(ShardId(0), generation, registry, Arc::new(ShardMaterializer(ShardFilter::ALL)))
}

fn create_documents(branch: &Branch) {
    let mut transactions = Transactions::default();
    transactions.counters = CheckPoint { next_xid: 750, next_multixact: 1, ..Default::default() };
    transactions.has_commit_timestamps = true;
    let mut files = Files::default();
    files.contents.insert("PG_VERSION".to_owned(), b"18\n".to_vec());
    let mut batch = WriteBatch::default();
    let lsn = Lsn(1 << 20);
    Relations::default().encode_snapshot().add_to_batch(&mut batch, lsn);
    transactions.encode_snapshot().add_to_batch(&mut batch, lsn);
    files.encode_snapshot().add_to_batch(&mut batch, lsn);
    branch.write_batch(&batch, lsn).unwrap();
}

fn encode_documents(ingester: &Ingester) -> [Snapshot; 4] {
    let cluster = ingester.cluster.as_ref().unwrap();
    [
        ingester.relations.encode_snapshot(),
        cluster.transactions.encode_snapshot(),
        cluster.subtransactions.encode_snapshot(),
        cluster.files.encode_snapshot(),
    ]
}

#[tokio::test(flavor = "multi_thread")]
async fn arbitrary_records_never_panic_and_stored_documents_equal_those_in_memory() {
    let directory = tempfile::tempdir().unwrap();
    let store =
        PageStore::open(Default::default(), directory.path(), Arc::new(object_store::memory::InMemory::new())).unwrap();
    for seed in 0..SEED_COUNT {
        eprintln!("seed={seed}");
        let shard = open_shard(&store);
        let branch = shard.open_branch(BranchId::new(DatabaseId(seed), 1), &[]).await.unwrap();
        create_documents(&branch);
        let load_ingester = async || Ingester::load_state(branch.clone(), ShardFilter::ALL).await.unwrap();
        let mut ingester = load_ingester().await;
        let mut random = StdRng::seed_from_u64(seed);
        let mut accepted_count = 0;
        for _ in 0..RECORDS_PER_SEED {
            let bytes = generate_record(&mut random);
            let documents = encode_documents(&ingester);
            // A copy takes time in proportion to the fork sizes, and random ones reach terabytes.
            if is_directory_copy(&bytes) {
                continue;
            }
            let start_lsn = ingester.last_lsn;
            let end_lsn = ingester.last_lsn + 256;
            let record = ShardRecord { start_lsn, end_lsn, bytes: &bytes, is_header_only: false };
            let result = ingester.ingest_records(&[record], end_lsn, SegmentSize::DEFAULT).await;
            accepted_count += usize::from(result.is_ok());
            let expected = result.as_ref().map_or(documents, encode_documents);
            let reloaded = load_ingester().await;
            assert!(encode_documents(&reloaded) == expected, "record {bytes:?}");
            ingester = result.unwrap_or(reloaded);
        }
        assert!(accepted_count > RECORDS_PER_SEED / 20, "only {accepted_count} records were well-formed");
    }
}

/// Returns the abort records of every second subtransaction, and then the commit of the others.
fn build_alternating_subtransactions(top_level_xid: u32, committed_count: u32) -> Vec<Vec<u8>> {
    const ABORT_OPCODE: u8 = 0x20;
    const COMMIT_WITH_FLAGS_OPCODE: u8 = 0x80;
    const HAS_SUBTRANSACTIONS: u32 = 2;
    let committed_xids = (1..=committed_count).map(|index| top_level_xid + 2 * index);
    let build_abort = |xid| RecordBuilder::new(ResourceManager::XACT, ABORT_OPCODE, xid - 1).build(&[0; 8]);
    let words = [0, 0, HAS_SUBTRANSACTIONS, committed_count].into_iter().chain(committed_xids.clone());
    let commit = RecordBuilder::new(ResourceManager::XACT, COMMIT_WITH_FLAGS_OPCODE, top_level_xid)
        .build(&words.flat_map(u32::to_le_bytes).collect::<Vec<_>>());
    committed_xids.map(build_abort).chain([commit]).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn million_subtransactions_block_no_other_task_and_leave_a_small_document() {
    let directory = tempfile::tempdir().unwrap();
    let store =
        PageStore::open(Default::default(), directory.path(), Arc::new(object_store::memory::InMemory::new())).unwrap();
    let shard = open_shard(&store);
    let branch = shard.open_branch(BranchId::new(DatabaseId(1), 1), &[]).await.unwrap();
    create_documents(&branch);
    let ingest = async move {
        let first_lsn = branch.get_last_lsn();
        let encoded_records = build_alternating_subtransactions(750, 1_000_000);
        let records = encoded_records.iter().zip(0..).map(|(bytes, index)| {
            let start_lsn = first_lsn + index * 8;
            ShardRecord { start_lsn, end_lsn: start_lsn + 8, bytes, is_header_only: false }
        });
        let records: Vec<_> = records.collect();
        let ingester = Ingester::load_state(branch.clone(), ShardFilter::ALL).await.unwrap();
        // The ingest never yields, and occupies the only worker.
        let other_task = tokio::spawn(async move { branch.get_last_lsn() });
        let end_lsn = records.last().unwrap().end_lsn;
        let ingester = ingester.ingest_records(&records, end_lsn, SegmentSize::DEFAULT).await.unwrap();
        assert_eq!(other_task.await.unwrap(), first_lsn, "the other task ran only after the ingest");
        let transactions = ingester.cluster.unwrap().transactions;
        assert_eq!(transactions.running.get_oldest(), None);
        assert!(transactions.get_stored_bytes() < 1000);
    };
    tokio::spawn(ingest).await.unwrap();
}
