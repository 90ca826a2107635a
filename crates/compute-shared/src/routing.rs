//! Shard addresses and endpoint versions, which the agent writes and every backend reads.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU64, fence};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use branchline_page_protocol::ShardRoutes;
use branchline_types::{BranchId, Error, Result};
use branchline_wire::{Credential, decode_message};
use serde::{Deserialize, Serialize};
use zerocopy::FromBytes;

use crate::SharedServer;
use crate::branch_password::BranchLogin;
use crate::duties::Duties;
use crate::sync::{ClosedFlag, Notifier, load_words, store_words};

/// Enough for about 30,000 shards or endpoints.
const MAX_ROUTING_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Routing {
    pub branch: BranchId,
    pub(crate) credential: Credential,
    pub routes: ShardRoutes,
    /// The lowest route version that may start a transaction, by endpoint name.
    pub(crate) min_versions: BTreeMap<String, u64>,
    /// The latest decision of the read-write endpoint about this branch, with its route version.
    pub(crate) write_fence: (u64, WriteFence),
    /// The route version of the latest [`WriteFence::AllTransactions`], which stays when the endpoint returns.
    pub(crate) closing_version: u64,
    pub(crate) duties: Duties,
    /// Only gateways evaluate the rules, so other hosts must not connect directly.
    pub has_access_rules: bool,
    pub branch_login: Option<BranchLogin>,
    /// The agent has yet to compare the server's collation versions with those of the branch's indexes.
    pub(crate) holds_workers: bool,
    /// A move of `writes` to the branch has completed.
    pub(crate) has_received_writes: bool,
}

/// What a branch refuses after the read-write endpoint has left it. One route version passes through these in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriteFence {
    #[default]
    None,
    /// New transactions are read-only.
    NewTransactions,
    /// Transactions that were open cannot commit a write either.
    AllTransactions,
}

impl Routing {
    pub fn is_route_current(&self, endpoint: &str, version: u64) -> bool {
        self.min_versions.get(endpoint).is_none_or(|min_version| version >= *min_version)
    }

    /// Tells whether `route_version` of the read-write endpoint is known to point to this branch.
    pub fn is_writing_route(&self, route_version: u64) -> bool {
        self.write_fence == (route_version, WriteFence::None)
    }

    /// Returns the latest version of the read-write endpoint that the server or a connection knows of.
    pub fn get_known_version(&self, route_version: Option<u64>) -> u64 {
        self.write_fence.0.max(route_version.unwrap_or(0))
    }

    /// Tells whether a transaction that began at `known_version` has outlasted a move, whatever has followed it.
    pub fn has_closed_since(&self, known_version: u64) -> bool {
        self.closing_version > known_version
    }

    /// A connection with a later `route_version` shows that the endpoint has returned, before the agent learns of it.
    pub fn get_write_fence(&self, route_version: Option<u64>) -> WriteFence {
        let (fence_version, fence) = self.write_fence;
        if route_version > Some(fence_version) { WriteFence::None } else { fence }
    }
}

/// A serialized [`Routing`] under a sequence lock, so that the agent never waits for a paused backend.
#[derive(FromBytes)]
#[repr(C, align(64))]
pub(crate) struct SharedRouting {
    /// Odd during a write.
    sequence: AtomicU64,
    word_count: AtomicU64,
    change: Notifier,
    words: [AtomicU64; MAX_ROUTING_BYTES / 8],
    /// Transactions between their check of the write fence and their end. It is far from `sequence`, which is only read.
    pending_commit_count: AtomicU64,
}

impl SharedRouting {
    /// Calls must not overlap.
    pub fn store_routing(&self, routing: &Routing) -> Result<()> {
        let mut bytes = postcard::to_stdvec(routing).expect("routing serializes into memory");
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        if bytes.len() > MAX_ROUTING_BYTES {
            let byte_count = bytes.len();
            return Err(Error::refused(format!(
                "routes need {byte_count} bytes, over the limit of {MAX_ROUTING_BYTES}"
            )));
        }
        self.sequence.fetch_add(1, SeqCst);
        fence(Release);
        store_words(&self.words, &bytes);
        self.word_count.store(bytes.len() as u64 / 8, Relaxed);
        self.sequence.fetch_add(1, SeqCst);
        self.change.notify_all();
        Ok(())
    }

    fn load_routing(&self, closed: &ClosedFlag) -> Result<(u64, Routing)> {
        loop {
            self.change.wait_until(closed, || self.sequence.load(SeqCst).is_multiple_of(2))?;
            let sequence = self.sequence.load(SeqCst);
            let mut bytes = Vec::new();
            load_words(&self.words[..self.word_count.load(Relaxed) as usize], &mut bytes);
            fence(Acquire);
            if sequence.is_multiple_of(2) && self.sequence.load(SeqCst) == sequence {
                return Ok((sequence, decode_message(&bytes)?));
            }
        }
    }
}

/// A process's decoded copy.
pub(crate) enum RoutingCache {
    /// The agent never reads the shared copy, which users' code can overwrite.
    Writer(Mutex<Arc<Routing>>),
    /// The last copy read, with its sequence number.
    Reader(Mutex<Option<(u64, Arc<Routing>)>>),
}

impl SharedServer {
    /// Returns the same allocation until the agent changes the routing.
    pub fn get_routing(&self) -> Result<Arc<Routing>> {
        let header = self.get_header();
        let mut latest = match &self.routing_cache {
            RoutingCache::Writer(routing) => return Ok(routing.lock().expect("no holder panics").clone()),
            RoutingCache::Reader(latest) => latest.lock().expect("no holder panics"),
        };
        if let Some((sequence, routing)) = &*latest
            && *sequence == header.routing.sequence.load(SeqCst)
        {
            return Ok(routing.clone());
        }
        let (sequence, routing) = header.routing.load_routing(&header.closed)?;
        Ok(latest.insert((sequence, Arc::new(routing))).1.clone())
    }

    pub(crate) fn update_routing(&self, change: impl FnOnce(&mut Routing)) -> Result<()> {
        let RoutingCache::Writer(current) = &self.routing_cache else { panic!("only the creator changes the routing") };
        let mut current = current.lock().expect("no holder panics");
        let mut routing = Routing::clone(&current);
        change(&mut routing);
        self.get_header().routing.store_routing(&routing)?;
        *current = Arc::new(routing);
        Ok(())
    }

    /// Reads that are waiting for a shard's previous server move to its new one.
    pub fn set_shard_routes(&self, routes: ShardRoutes) -> Result<()> {
        self.update_routing(|routing| routing.routes = routes)
    }

    /// After this returns, no backend with a lower version starts a transaction. The minimum never decreases.
    pub fn set_min_route_version(&self, endpoint: &str, min_version: u64) -> Result<()> {
        self.update_routing(|routing| {
            let version = routing.min_versions.entry(endpoint.to_owned()).or_default();
            *version = min_version.max(*version);
        })?;
        self.confirm_route_change()
    }

    /// Call it after the change. Only a lease proves that no other server accepts transactions, and that a later handover
    /// carries the change.
    pub fn confirm_route_change(&self) -> Result<()> {
        self.wait_for_lease(Duration::ZERO, || false)
    }

    /// Call it before checking the write fence. Whoever sets a fence then either is seen, or sees this commit.
    pub fn begin_commit(&self) {
        self.get_header().routing.pending_commit_count.fetch_add(1, SeqCst);
    }

    pub fn finish_commit(&self) {
        self.get_header().routing.pending_commit_count.fetch_sub(1, SeqCst);
    }

    pub fn has_pending_commits(&self) -> bool {
        self.get_header().routing.pending_commit_count.load(SeqCst) != 0
    }

    /// Has no effect after a call with a later `route_version`, or with the same one and a stricter `fence`.
    pub fn set_write_fence(&self, route_version: u64, fence: WriteFence) -> Result<()> {
        self.update_routing(|routing| {
            routing.write_fence = routing.write_fence.max((route_version, fence));
            if let (version, WriteFence::AllTransactions) = routing.write_fence {
                routing.closing_version = version;
            }
        })?;
        self.confirm_route_change()
    }
}
