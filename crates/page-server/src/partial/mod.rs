//! A page store for some pages of one branch, on a local disk. A standby's host keeps the hot pages in one.
//!
//! A page enters it as an image from a page server, or with a record that initializes it. The page server's own ingest
//! then applies every later record. So a read returns exactly what a page server would, or reports a miss.
//! Nothing here is durable: the coverage and the manifest exist only in memory. journal/standing-standby.md has the design.

mod coverage;
mod writer;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use branchline_page_protocol::StartState;
use branchline_page_store::memory_registry::MemoryRegistry;
use branchline_page_store::{
    Branch, CleanupEffort, Config, Materializer, PageStore, ReadClass, Shard, Tuning, WriteBatch,
};
use branchline_postgres_format::Page;
use branchline_types::{BranchId, ErrorKind, Key, Lsn, PAGE_SIZE, Result, ShardFilter, ShardId};
use futures::future::join_all;

pub(crate) use self::coverage::Coverage;
pub use self::writer::{PartialWriter, Seeding};
use crate::ingest::Ingester;
use crate::keys::{RELATIONS_KEY, ShardMaterializer, build_length_error};
use crate::state::document::Document;
use crate::state::relations::Relations;

struct PartialMaterializer(Arc<Coverage>);

impl Materializer for PartialMaterializer {
    fn apply_delta(&self, key: &Key, lsn: Lsn, delta: &[u8], value: &mut Vec<u8>) -> Result<()> {
        ShardMaterializer(ShardFilter::ALL).apply_delta(key, lsn, delta, value)
    }

    /// Merges therefore drop the pages that have left the coverage. One that returns has a new base.
    fn is_value_bounded(&self, key: &Key) -> bool {
        key.kind != RELATIONS_KEY.kind
    }

    fn is_key_owned(&self, key: &Key) -> bool {
        key.kind == RELATIONS_KEY.kind || self.0.get_base(key).is_some()
    }
}

pub struct PartialStore {
    branch: Branch,
    coverage: Arc<Coverage>,
    _shard: Shard,
}

impl PartialStore {
    /// Creates an empty store at `lsn`, where the branch has `state`. It uses about twice `memory_mb`.
    pub async fn create(
        directory: &Path,
        (branch_id, lsn): (BranchId, Lsn),
        state: &StartState,
        memory_mb: u64,
        max_page_count: usize,
    ) -> Result<(Self, PartialWriter)> {
        let config = Config {
            memory_layer_limit_mb: memory_mb,
            memory_cache_mb: memory_mb,
            tuning: Tuning { memory_layer_bytes: (memory_mb as usize / 2).min(128) << 20, ..Tuning::default() },
            ..Config::default()
        };
        let coverage = Arc::new(Coverage::new(max_page_count));
        let materializer = Arc::new(PartialMaterializer(coverage.clone()));
        let (generation, registry) = MemoryRegistry::default().assign_shard(ShardId(0));
        let page_store = PageStore::open_local(config, directory)?;
        let shard = page_store.open_shard(ShardId(0), generation, registry, materializer);
        let branch = shard.open_branch(branch_id, &[]).await?;
        let mut batch = WriteBatch::default();
        let relations = Relations::from_listings(&state.directories);
        relations.encode_snapshot().add_to_batch(&mut batch, lsn);
        branch.write_batch(&batch, lsn)?;
        let ingester = Ingester::load_partial_state(branch.clone(), coverage.clone()).await?;
        let writer = PartialWriter::new(ingester, branch.clone(), coverage.clone(), state.cluster.control.segment_size);
        Ok((Self { branch, coverage, _shard: shard }, writer))
    }

    /// It has no timeout.
    pub async fn wait_for_lsn(&self, lsn: Lsn) -> Result<()> {
        self.branch.wait_for_lsn(lsn).await
    }

    pub fn get_stored_bytes(&self) -> u64 {
        self.branch.get_statistics().stored_bytes
    }

    /// Discards the versions that were replaced before `horizon`.
    pub async fn clean_history(&self, horizon: Lsn) -> Result<()> {
        self.branch.clean_history(horizon, &[], CleanupEffort::Economical).await
    }

    /// Returns each page at the record boundary `lsn`, or `None` if the store cannot tell its contents there. A page that
    /// does not exist is all zeros. An error means that the store is damaged.
    pub async fn read_pages(&self, keys: &[Key], lsn: Lsn) -> Result<Vec<Option<Box<Page>>>> {
        let horizon = self.branch.get_horizon();
        let mut groups = BTreeMap::<Lsn, Vec<_>>::new();
        for (index, key) in keys.iter().enumerate() {
            if let Some(base) = self.coverage.get_base(key).filter(|base| base.first_lsn <= lsn) {
                groups.entry(lsn.max(base.stored_lsn).max(horizon)).or_default().push((index, base));
            }
        }
        let reads = groups.iter().map(|(read_lsn, group)| async {
            let keys: Vec<_> = group.iter().map(|(index, _)| keys[*index]).collect();
            // The reader caches the pages itself.
            self.branch.read_values(&keys, *read_lsn, ReadClass::Scan).await
        });
        let mut pages = vec![None; keys.len()];
        for (result, (&read_lsn, group)) in join_all(reads).await.into_iter().zip(&groups) {
            let values = match result {
                Err(error) if error.kind == ErrorKind::Corruption => return Err(error),
                result => result.unwrap_or_default(),
            };
            for (value, &(index, base)) in values.into_iter().zip(group) {
                let last_change_lsn = value.as_ref().map_or(read_lsn, |value| value.version.lsn);
                // A page that left the coverage during the read can have lost changes.
                if last_change_lsn <= lsn.max(base.stored_lsn) && self.coverage.get_base(&keys[index]) == Some(base) {
                    let bytes = value.map_or_else(|| vec![0; PAGE_SIZE], |value| value.bytes);
                    let page = bytes.try_into().map_err(|bytes: Vec<u8>| build_length_error(&keys[index], bytes.len()));
                    pages[index] = Some(page?);
                }
            }
        }
        Ok(pages)
    }
}
