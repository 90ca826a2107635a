//! Reads pages from the page servers, and compares them with the oracle's.

use std::time::Duration;

use branchline_metadata::records::{
    ComputeRecord, ComputeSpec, NodeRecord, NodeRole, ReaderPinRecord, Replacement, ShardMapRecord,
};
use branchline_metadata::{Metadata, Record, Transaction, pins};
use branchline_page_protocol::{PageConnection, ReadRequest, ShardRoute, ShardRoutes};
use branchline_postgres_format::Page;
use branchline_types::{
    BranchId, ComputeId, DatabaseId, Error, ErrorKind, HashRange, Lsn, PAGE_SIZE, Result, Secret, StripeSize, Timestamp,
};
use branchline_wire::{Credential, Scope};
use tokio::time::sleep;

use super::Clients;
use crate::cluster::{SECRET, choose_value};
use crate::oracle::WalRecord;
use crate::trace::require;
use crate::wal;

const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// It exceeds the longest retention.
const PIN_DURATION: Duration = Duration::from_secs(15);
const PINNED_READ_INTERVAL: Duration = Duration::from_secs(1);

pub async fn load_routes(metadata: &Metadata, database: DatabaseId) -> Result<ShardRoutes> {
    let map = metadata.get_required::<ShardMapRecord>(&database).await?;
    let mut shards = Vec::new();
    for shard in &map.shards {
        let address = metadata.get_required::<NodeRecord>(&shard.node).await?.value.data_address;
        shards.push(ShardRoute { range: shard.range, address });
    }
    Ok(ShardRoutes { stripe_size: map.stripe_size, shards })
}

fn read_page(routes: &ShardRoutes, branch: BranchId, lsn: Lsn, block: u32) -> Result<Box<Page>> {
    let key = wal::get_page_key(block);
    let credential = Credential::issue(&Secret::new(SECRET), Scope::Node);
    let mut connection = PageConnection::connect(routes.get_address(&key), &credential)?;
    connection.get_socket().set_read_timeout(Some(READ_TIMEOUT))?;
    connection.send_read(ReadRequest {
        branch,
        lsn,
        not_modified_since: lsn,
        keys: vec![key],
        is_compressed: false,
        is_background: false,
        has_low_priority: false,
    })?;
    let mut contents = Box::new([0; PAGE_SIZE]);
    connection.receive_pages(|page| *contents = page.contents.map_or(*contents, |bytes| *bytes))?;
    Ok(contents)
}

impl Clients {
    /// A compute retries after `Unavailable` and `Fenced`, and fails its query after any other error.
    fn is_transient(&self, error: &Error) -> bool {
        matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Fenced)
            || (error.kind == ErrorKind::Corruption && self.are_objects_hidden.get())
    }

    /// A wrong page is a violation, whether `lsn` is retained or not.
    pub(super) async fn check_page(&self, branch: BranchId, lsn: Lsn, block: u32) -> Result<()> {
        let routes = load_routes(&self.cluster.metadata, branch.get_database()).await?;
        self.check_routed_page(routes, branch, lsn, block).await
    }

    /// Reads from every page server, which may have the page's shard, a replica of it, or neither. Any of them may fail.
    async fn check_replica_pages(&self, branch: BranchId, lsn: Lsn, block: u32) {
        let nodes = self.cluster.metadata.list_records::<NodeRecord>(&()).await.unwrap_or_default();
        let reads = nodes.iter().filter(|node| node.role == NodeRole::PageServer).map(|node| {
            let shards = vec![ShardRoute { range: HashRange::FULL, address: node.data_address.clone() }];
            self.check_routed_page(ShardRoutes { stripe_size: StripeSize::DEFAULT, shards }, branch, lsn, block)
        });
        futures::future::join_all(reads).await;
    }

    async fn check_routed_page(&self, routes: ShardRoutes, branch: BranchId, lsn: Lsn, block: u32) -> Result<()> {
        let result = tokio::task::spawn_blocking(move || read_page(&routes, branch, lsn, block)).await;
        let result = result.expect("a panic ends the simulation");
        tracing::info!(%branch, %lsn, block, error = ?result.as_ref().err(), "page read");
        let page = result?;
        let oracle = self.cluster.oracle.lock();
        let is_missing = |record: &WalRecord| matches!(record, WalRecord::Change(_, change) if change.block == block && !change.is_visible_in(&page));
        require!(
            wal::have_equal_slots(&page, &oracle.build_page(branch, lsn, block)),
            "block {block} of branch {branch} at {lsn} is wrong; it lacks {:?}",
            oracle.list_records(branch, lsn).into_iter().filter(is_missing).collect::<Vec<_>>()
        );
        self.counts.reads.update(|count| count + 1);
        Ok(())
    }

    /// Returns the committed record boundaries that a server of the branch may read at, oldest first.
    pub(super) fn list_retained_lsns(&self, branch: BranchId) -> Vec<Lsn> {
        let oracle = self.cluster.oracle.lock();
        let acknowledged_lsn = oracle.get_acknowledged_lsn(branch);
        let oldest_lsn = oracle.find_oldest_retained_lsn(branch).max(oracle.get_start_lsn(branch));
        let records = oracle.list_records(branch, acknowledged_lsn);
        let later_lsns = records.iter().map(|record| record.get_end_lsn()).filter(|&lsn| lsn > oldest_lsn);
        // Retention may begin at a commit whose acknowledgement was lost.
        std::iter::once(oldest_lsn).filter(|&lsn| lsn <= acknowledged_lsn).chain(later_lsns).collect()
    }

    /// Returns false if the read must be repeated.
    pub(super) async fn check_retained_page(&self, branch: BranchId, lsn: Lsn, block: u32) -> bool {
        let Err(error) = self.check_page(branch, lsn, block).await else { return true };
        let is_retained = self.cluster.oracle.lock().is_live(branch) && self.list_retained_lsns(branch).contains(&lsn);
        require!(
            self.is_transient(&error) || !is_retained,
            "branch {branch} is unreadable at the retained {lsn}: {error}"
        );
        !is_retained
    }

    pub(super) async fn read_retained_pages(&self) {
        let branch = self.choose_live_branch().id;
        if let lsns @ [oldest_lsn, ..] = &self.list_retained_lsns(branch)[..] {
            let lsn = if rand::random_bool(0.5) { *oldest_lsn } else { choose_value(lsns) };
            let block = rand::random_range(0..wal::BLOCK_COUNT);
            tokio::join!(self.check_retained_page(branch, lsn, block), self.check_replica_pages(branch, lsn, block));
        }
    }

    /// Does what a swap and its standby do: records a replacement, and pins the LSN that it starts at.
    async fn pin_lsn(&self, branch: BranchId) -> Result<ReaderPinRecord> {
        let metadata = &self.cluster.metadata;
        let holder = ComputeId(rand::random());
        let add_replacement = |compute: &mut ComputeRecord| {
            let spec = ComputeSpec { id: holder, ..compute.get_primary().clone() };
            let expires_at = Timestamp::now() + PIN_DURATION;
            *compute = compute.with_replacement(Some(Replacement {
                spec,
                expires_at,
                progress: String::new(),
                cause: String::new(),
            }));
            Ok(())
        };
        metadata.update_record(&branch, add_replacement).await?;
        let pin = ReaderPinRecord { branch, holder, lsn: self.cluster.oracle.lock().get_acknowledged_lsn(branch) };
        let transaction =
            pins::require_retained(metadata, Transaction::new().put_record(&pin), branch, pin.lsn).await?;
        metadata.commit_transaction(transaction).await.map(|_| pin)
    }

    /// Reads at one LSN of the root branch for as long as its pin exists. A controller deletes the pin.
    pub(super) async fn read_pinned_pages(&self) {
        let mut branches = self.cluster.oracle.lock().list_live_branches();
        branches.retain(|branch| branch.ancestry.is_empty());
        let Ok(pin) = self.pin_lsn(branches[0].id).await else { return };
        for _ in 0..PIN_DURATION.as_secs() {
            let result = self.check_page(pin.branch, pin.lsn, rand::random_range(0..wal::BLOCK_COUNT)).await;
            if self.cluster.metadata.get_required::<ReaderPinRecord>(&pin.get_key()).await.is_err() {
                return;
            }
            require!(
                result.as_ref().err().is_none_or(|error| self.is_transient(error)),
                "{pin:?} is unreadable: {result:?}"
            );
            sleep(PINNED_READ_INTERVAL).await;
        }
    }
}
