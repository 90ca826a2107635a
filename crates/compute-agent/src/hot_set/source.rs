//! Gives local versions the hot sets of the catalog.

use async_trait::async_trait;
use branchline_local_versions::HotSetSource;
use branchline_node::NodeContext;
use branchline_types::{BranchId, Key, Lsn, Result};

use super::catalog;

pub struct PublishedHotSets(pub NodeContext);

#[async_trait]
impl HotSetSource for PublishedHotSets {
    async fn find_latest_publication(&self, branch: BranchId) -> Result<Option<(Lsn, u64)>> {
        catalog::find_latest_publication(&self.0, branch).await
    }

    async fn load_latest_keys(&self, branch: BranchId) -> Result<Vec<Key>> {
        catalog::load_latest_keys(&self.0, branch).await
    }
}
