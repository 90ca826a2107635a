//! Tells secondaries when a shard's manifests can have changed, so that an idle shard costs no request to etcd.
//!
//! A version is only a hint. The manifests always come from etcd, which is polled for a shard whose owner does not answer.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use branchline_metadata::TableCache;
use branchline_metadata::records::{NodeRecord, Shard};
use branchline_rpc::{RpcClient, define_call};
use branchline_types::{DatabaseId, NodeName, ShardId};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const CALL_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns a value for each of `shards` that the page server owns. It changes after each publication of a manifest.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListManifestVersions {
    pub shards: Vec<(DatabaseId, ShardId)>,
}
define_call!(ListManifestVersions => Vec<Option<u64>>);

#[derive(Default)]
pub struct ManifestVersions(Mutex<HashMap<(DatabaseId, ShardId), Option<u64>>>);

impl ManifestVersions {
    pub fn get_version(&self, database: DatabaseId, shard: ShardId) -> Option<u64> {
        *self.0.lock().get(&(database, shard))?
    }

    /// Sends one call to each owner of `shards`.
    pub async fn fetch_versions(
        &self,
        rpc: &RpcClient,
        nodes: &TableCache<NodeRecord>,
        shards: &[(DatabaseId, Shard)],
    ) {
        let mut shards_by_owner = BTreeMap::<_, Vec<_>>::new();
        for (database, shard) in shards {
            shards_by_owner.entry(shard.node.clone()).or_default().push((*database, shard.id));
        }
        let call_owner = |(owner, shards): (NodeName, _)| async move {
            let call = ListManifestVersions { shards };
            let versions = rpc.send_call(&nodes.get_record(&owner)?.control_address, &call, CALL_TIMEOUT).await.ok()?;
            Some(std::iter::zip(call.shards, versions))
        };
        let replies = join_all(shards_by_owner.into_iter().map(call_owner)).await;
        *self.0.lock() = replies.into_iter().flatten().flatten().collect();
    }
}
