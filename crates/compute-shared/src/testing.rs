//! A page server and a backend for unit tests.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::net::{TcpListener, TcpStream};
use std::ops::Deref;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};

use branchline_page_protocol::{Page as ReplyPage, Request, ShardRoute, ShardRoutes, encode_page_reply};
use branchline_postgres_format::{Page, SegmentSize, Xid};
use branchline_types::{BranchId, DatabaseId, Error, HashRange, Key, LogPosition, Lsn, Result, Secret, StripeSize};
use branchline_wire::blocking::Connection;
use branchline_wire::{Credential, Scope};
use tempfile::TempDir;

use crate::{Backend, ServerConfig, SharedServer};

pub const START_LSN: Lsn = Lsn(0x10_0000);
const BRANCH: BranchId = BranchId::new(DatabaseId(1), 1);

fn get_secret() -> Secret {
    Secret::new("test")
}

#[derive(Clone, Debug)]
pub enum Fault {
    CloseConnection,
    ReplyWithError(Error),
    ReplyWithOtherKeys,
    NeverReply,
}

#[derive(Default)]
pub struct MockStorage {
    pub versions: BTreeMap<(Key, Lsn), Page>,
    /// Each of the next requests takes the last fault.
    pub faults: Vec<Fault>,
    pub request_count: usize,
}

/// Answers with the oldest version that the protocol allows, which exposes a `not_modified_since` that is too low.
pub struct MockPageServer {
    pub storage: Arc<Mutex<MockStorage>>,
    address: String,
    is_stopped: Arc<AtomicBool>,
}

fn serve_connection(socket: TcpStream, storage: &Mutex<MockStorage>) -> Result<()> {
    let (mut connection, _) = Connection::accept(socket, &get_secret(), None)?;
    loop {
        let Request::ReadPages(mut request) = connection.reader.receive_message()? else { panic!("expected a read") };
        let mut storage = storage.lock().unwrap();
        storage.request_count += 1;
        match storage.faults.pop() {
            Some(Fault::CloseConnection) => return Ok(()),
            Some(Fault::NeverReply) => continue,
            Some(Fault::ReplyWithError(error)) => {
                connection.writer.send_message(&Err::<(), _>(error))?;
                continue;
            }
            Some(Fault::ReplyWithOtherKeys) => request.keys.iter_mut().for_each(|key| key.block += 1),
            None => {}
        }
        let lsn = request.not_modified_since;
        let find_page = |key: &Key| {
            let contents = storage.versions.range((*key, Lsn::ZERO)..=(*key, lsn)).next_back().map(|(_, page)| page);
            ReplyPage { key: *key, version: lsn, contents }
        };
        let pages: Vec<_> = request.keys.iter().map(find_page).collect();
        connection.writer.queue_frame(|frame| encode_page_reply(frame, lsn, &pages, request.is_compressed));
        drop(storage);
        connection.writer.flush_frames()?;
    }
}

impl MockPageServer {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let server = Self { storage: Arc::default(), address, is_stopped: Arc::default() };
        let storage = server.storage.clone();
        let is_stopped = server.is_stopped.clone();
        std::thread::spawn(move || {
            for socket in listener.incoming().take_while(|_| !is_stopped.load(SeqCst)) {
                let storage = storage.clone();
                std::thread::spawn(move || serve_connection(socket?, &storage));
            }
        });
        server
    }

    pub fn get_routes(&self) -> ShardRoutes {
        let shards = vec![ShardRoute { range: HashRange::FULL, address: self.address.clone() }];
        ShardRoutes { stripe_size: StripeSize::DEFAULT, shards }
    }

    pub fn add_version(&self, key: Key, lsn: Lsn, page: Page) {
        self.storage.lock().unwrap().versions.insert((key, lsn), page);
    }
}

impl Drop for MockPageServer {
    fn drop(&mut self) {
        self.is_stopped.store(true, SeqCst);
        drop(TcpStream::connect(&self.address));
    }
}

/// A primary whose cache has one set of 32 pages by default.
pub struct TestServer {
    server: SharedServer,
    pub page_server: MockPageServer,
    pub directory: TempDir,
}

impl TestServer {
    pub fn start() -> Self {
        Self::start_with_cache(0, false)
    }

    pub fn start_with_cache(page_cache_bytes: u64, is_cache_in_memory: bool) -> Self {
        let server = Self::start_standby(page_cache_bytes, is_cache_in_memory);
        server.begin_writing(LogPosition { lsn: START_LSN, ..LogPosition::default() });
        server
    }

    pub fn start_standby(page_cache_bytes: u64, is_cache_in_memory: bool) -> Self {
        let page_server = MockPageServer::start();
        let directory = TempDir::new().unwrap();
        let config = ServerConfig {
            is_cache_in_memory,
            branch: BRANCH,
            credential: Credential::issue(&get_secret(), Scope::Branch(BRANCH)),
            routes: page_server.get_routes(),
            start_lsn: START_LSN,
            segment_size: SegmentSize::DEFAULT,
            page_cache_bytes,
            logged_forks: Vec::new(),
        };
        let server = SharedServer::create(directory.path(), config).unwrap();
        Self { server, page_server, directory }
    }
}

impl Deref for TestServer {
    type Target = SharedServer;

    fn deref(&self) -> &SharedServer {
        &self.server
    }
}

pub struct MockBackend<'a> {
    server: &'a SharedServer,
    pub wal_position: Cell<Lsn>,
    pub min_running_xid: Xid,
    pub is_cancelled: bool,
    pub is_read_only: bool,
}

impl<'a> MockBackend<'a> {
    pub fn new(server: &'a SharedServer) -> Self {
        Self {
            server,
            wal_position: Cell::new(START_LSN),
            min_running_xid: 1000,
            is_cancelled: false,
            is_read_only: false,
        }
    }

    /// Returns the end LSN of a new record.
    pub fn insert_record(&self) -> Lsn {
        self.wal_position.set(self.wal_position.get() + 64);
        self.wal_position.get()
    }
}

impl Backend for MockBackend<'_> {
    fn get_wal_position(&self) -> Lsn {
        self.wal_position.get()
    }

    fn wait_for_replay(&self, lsn: Lsn) -> branchline_types::Result<()> {
        Err(branchline_types::Error::refused(format!("replay has not reached {lsn}")))
    }

    fn flush_wal(&self, lsn: Lsn) {
        self.server.set_committed_lsn(lsn);
    }

    fn flush_wal_for_read(&self, lsn: Lsn) -> branchline_types::Result<()> {
        self.flush_wal(lsn);
        Ok(())
    }

    fn is_xid_running(&self, xid: Xid) -> bool {
        xid >= self.min_running_xid
    }

    fn serves_read_only_endpoint(&self) -> bool {
        self.is_read_only
    }

    fn is_cancelled(&self) -> bool {
        self.is_cancelled
    }
}
