//! Creation and layout of one server's shared state.

use std::fs::DirBuilder;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex};

use branchline_page_protocol::ShardRoutes;
use branchline_postgres_format::SegmentSize;
use branchline_types::{BranchId, Error, Lsn, RelationFork, Result, ResultExt};
use branchline_wire::Credential;
use rustix::event::{EventfdFlags, eventfd};
use zerocopy::FromBytes;

use crate::branch_password::BranchPasswordBackends;
use crate::commit_times::CommitTimes;
use crate::job_gate::JobGate;
use crate::jobs::JobState;
use crate::lease::Lease;
use crate::local_files::checksums::ChecksumTable;
use crate::memory::SharedMemory;
use crate::pages::{CacheFiles, CacheSet, LastSpillFile, PageState, SPILL_DIRECTORY_NAME, WriteRecord};
use crate::process_classes::ProcessClasses;
use crate::read_index::ReadRounds;
use crate::release::ReleaseState;
use crate::routing::{Routing, RoutingCache, SharedRouting};
use crate::socket_permits::SocketPermits;
use crate::sync::ClosedFlag;
use crate::terminations::Terminations;
use crate::unlogged::UnloggedState;
use crate::virtual_files::VirtualFork;
use crate::wal::WalRing;

/// With fewer records, unrelated writes would often make a read wait for ingest.
const MIN_WRITE_RECORDS: usize = 1 << 16;
const WRITE_RECORDS_PER_CACHE_SET: usize = 128;

pub struct ServerConfig {
    pub branch: BranchId,
    /// Users' code runs in the server, so the scope is `Scope::Branch`.
    pub credential: Credential,
    pub routes: ShardRoutes,
    /// The lowest `not_modified_since` of any read.
    pub start_lsn: Lsn,
    pub segment_size: SegmentSize,
    pub page_cache_bytes: u64,
    /// Otherwise the page cache is in files of the shared directory.
    pub is_cache_in_memory: bool,
    /// The result of [`list_logged_forks`](crate::list_logged_forks).
    pub logged_forks: Vec<(RelationFork, u32)>,
}

/// The start of the shared memory. The write records, the cache sets, the virtual forks and the checksums follow it.
#[derive(FromBytes)]
pub(crate) struct Header {
    cache_set_count: AtomicU32,
    is_cache_in_memory: AtomicU32,
    virtual_fork_count: AtomicU32,
    segment_bytes: AtomicU32,
    sequence_advance_count: AtomicU32,
    dependency_change_count: AtomicU32,
    pub has_replicas: AtomicU32,
    pub has_held_horizon: AtomicU32,
    pub closed: ClosedFlag,
    pub release: ReleaseState,
    pub lease: Lease,
    pub read_rounds: ReadRounds,
    pub commit_times: CommitTimes,
    pub routing: SharedRouting,
    pub jobs: JobState,
    pub socket_permits: SocketPermits,
    pub process_classes: ProcessClasses,
    pub branch_password_backends: BranchPasswordBackends,
    pub terminations: Terminations,
    pub job_gate: JobGate,
    pub pages: PageState,
    pub unlogged: UnloggedState,
    pub wal: WalRing,
}

#[derive(Clone, Copy)]
struct Layout {
    cache_set_count: usize,
    virtual_fork_count: usize,
}

impl Layout {
    fn get_write_record_count(self) -> usize {
        (self.cache_set_count * WRITE_RECORDS_PER_CACHE_SET).max(MIN_WRITE_RECORDS)
    }

    fn get_cache_sets_offset(self) -> usize {
        let end = size_of::<Header>() + self.get_write_record_count() * size_of::<WriteRecord>();
        end.next_multiple_of(align_of::<CacheSet>())
    }

    fn get_virtual_forks_offset(self) -> usize {
        self.get_cache_sets_offset() + self.cache_set_count * size_of::<CacheSet>()
    }

    fn get_dense_byte_count(self) -> usize {
        self.get_virtual_forks_offset() + self.virtual_fork_count * size_of::<VirtualFork>()
    }

    fn get_checksums_offset(self) -> usize {
        self.get_dense_byte_count().next_multiple_of(crate::HUGE_PAGE_BYTES)
    }

    fn get_byte_count(self) -> usize {
        self.get_checksums_offset() + size_of::<ChecksumTable>()
    }
}

/// One process's handle on a server's shared state. The server is a standby until [`Self::begin_writing`].
pub struct SharedServer {
    memory: SharedMemory,
    layout: Layout,
    segment_size: SegmentSize,
    /// An `eventfd` that tells the agent of new WAL.
    pub(crate) wal_event: OwnedFd,
    pub(crate) directory: PathBuf,
    pub(crate) routing_cache: RoutingCache,
    pub(crate) cache_files: CacheFiles,
    pub(crate) last_spill_file: LastSpillFile,
    pub(crate) needs_restart: AtomicBool,
}

impl SharedServer {
    /// Creates the shared memory, and `directory` with the cache files. The time does not depend on the cache size.
    pub fn create(directory: &Path, config: ServerConfig) -> Result<Self> {
        let ServerConfig {
            branch,
            credential,
            routes,
            start_lsn,
            segment_size,
            page_cache_bytes,
            is_cache_in_memory,
            logged_forks,
        } = config;
        let layout = Layout {
            cache_set_count: (page_cache_bytes / CacheSet::BYTE_COUNT).max(1) as usize,
            virtual_fork_count: logged_forks.len(),
        };
        let memory = SharedMemory::create("branchline-server", layout.get_byte_count())
            .add_context(|| "creating shared memory")?;
        let header = &memory.get_slice::<Header>(0, 1)[0];
        header.cache_set_count.store(layout.cache_set_count as u32, Relaxed);
        header.is_cache_in_memory.store(is_cache_in_memory.into(), Relaxed);
        header.virtual_fork_count.store(layout.virtual_fork_count as u32, Relaxed);
        header.segment_bytes.store(segment_size.get_byte_count() as u32, Relaxed);
        header.pages.min_lsn.advance_to(start_lsn);
        let routing = Routing {
            branch,
            credential,
            routes,
            min_versions: Default::default(),
            write_fence: Default::default(),
            closing_version: 0,
            duties: Default::default(),
            has_access_rules: false,
            branch_login: None,
            holds_workers: false,
            has_received_writes: false,
        };
        header.routing.store_routing(&routing)?;
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(directory.join(SPILL_DIRECTORY_NAME))
            .add_context(|| format!("creating {}", directory.display()))?;
        let cache_files = if is_cache_in_memory {
            CacheFiles::create_in_memory(layout.cache_set_count)
        } else {
            CacheFiles::create_on_disk(directory)
        };
        let cache_files = cache_files.add_context(|| "creating the page cache")?;
        let wal_event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map_err(std::io::Error::from)?;
        let routing_cache = RoutingCache::Writer(Mutex::new(Arc::new(routing)));
        let server = Self::open_memory(directory, memory, wal_event, cache_files, routing_cache)?;
        server.initialize_virtual_forks(logged_forks)?;
        Ok(server)
    }

    /// Attaches to the server whose [`Self::iterate_descriptors`] this process inherited.
    pub fn open(directory: &Path, mut descriptors: Vec<OwnedFd>) -> Result<Self> {
        let (memory_descriptor, wal_event) = (descriptors.pop().zip(descriptors.pop()))
            .ok_or_else(|| Error::invalid_input("the number of inherited descriptors is wrong"))?;
        let memory = SharedMemory::map_descriptor(memory_descriptor).add_context(|| "mapping shared memory")?;
        let is_in_memory = memory.get_slice::<Header>(0, 1)[0].is_cache_in_memory.load(Relaxed) != 0;
        let cache_files =
            CacheFiles::from_descriptors(descriptors, is_in_memory).add_context(|| "opening the page cache")?;
        Self::open_memory(directory, memory, wal_event, cache_files, RoutingCache::Reader(Mutex::default()))
    }

    fn open_memory(
        directory: &Path,
        memory: SharedMemory,
        wal_event: OwnedFd,
        cache_files: CacheFiles,
        routing_cache: RoutingCache,
    ) -> Result<Self> {
        let header = &memory.get_slice::<Header>(0, 1)[0];
        Ok(Self {
            layout: Layout {
                cache_set_count: header.cache_set_count.load(Relaxed) as usize,
                virtual_fork_count: header.virtual_fork_count.load(Relaxed) as usize,
            },
            segment_size: SegmentSize::new(header.segment_bytes.load(Relaxed))?,
            directory: directory.to_owned(),
            routing_cache,
            cache_files,
            last_spill_file: LastSpillFile::default(),
            needs_restart: AtomicBool::new(false),
            wal_event,
            memory,
        })
    }

    /// Makes every present and future wait fail with `Fenced`. Call it when the postmaster exits or the log is lost.
    pub fn close(&self) {
        let header = self.get_header();
        header.closed.set_closed();
        self.set_lease_expiry(0);
        self.wake_wal_waiters();
    }

    /// Returns the page cache's files, the WAL event, and then the shared memory.
    pub fn iterate_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.cache_files.iterate_descriptors().chain([self.get_wal_event(), self.memory.get_descriptor()])
    }

    /// Returns where this process has mapped the shared memory, apart from the checksum table, which stays sparse.
    pub fn get_addresses(&self) -> std::ops::Range<usize> {
        let start = self.memory.get_addresses().start;
        start..start + self.layout.get_dense_byte_count()
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_segment_size(&self) -> SegmentSize {
        self.segment_size
    }

    /// Makes each session discard its cached sequence values before its next statement.
    pub fn record_sequence_advance(&self) {
        self.get_header().sequence_advance_count.fetch_add(1, SeqCst);
    }

    pub fn get_sequence_advance_count(&self) -> u32 {
        self.get_header().sequence_advance_count.load(SeqCst)
    }

    /// Call it once a transaction that may have changed the libraries or collations in use is visible.
    pub fn record_dependency_change(&self) {
        self.get_header().dependency_change_count.fetch_add(1, SeqCst);
    }

    pub fn get_dependency_change_count(&self) -> u32 {
        self.get_header().dependency_change_count.load(SeqCst)
    }

    pub(crate) fn get_header(&self) -> &Header {
        &self.memory.get_slice(0, 1)[0]
    }

    pub(crate) fn get_write_records(&self) -> &[WriteRecord] {
        self.memory.get_slice(size_of::<Header>(), self.layout.get_write_record_count())
    }

    pub(crate) fn get_cache_sets(&self) -> &[CacheSet] {
        self.memory.get_slice(self.layout.get_cache_sets_offset(), self.layout.cache_set_count)
    }

    pub(crate) fn get_checksum_table(&self) -> &ChecksumTable {
        &self.memory.get_slice(self.layout.get_checksums_offset(), 1)[0]
    }

    pub(crate) fn get_virtual_forks(&self) -> &[VirtualFork] {
        self.memory.get_slice(self.layout.get_virtual_forks_offset(), self.layout.virtual_fork_count)
    }
}
