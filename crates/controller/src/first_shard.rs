//! Calls a database's first shard, which has its transaction status and its history.

use std::time::Duration;

use branchline_metadata::records::ShardMapRecord;
use branchline_rpc::Call;
use branchline_rpc::calls::history::{LoggedXid, WidenXids};
use branchline_types::{DatabaseId, Error, ErrorKind, Result};

use crate::controller::{Controller, retry_until_timeout};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn call_first_shard<C: Call>(controller: &Controller, database: DatabaseId, call: &C) -> Result<C::Response> {
    let call_owner = || async {
        let map = controller.metadata.get_required::<ShardMapRecord>(&database).await?;
        let result = controller.call_node(&map.shards[0].node, call, SEARCH_TIMEOUT).await;
        // The shard is moving.
        result.map_err(|error| if error.kind == ErrorKind::Fenced { Error::unavailable(error) } else { error })
    };
    retry_until_timeout(SEARCH_TIMEOUT, call_owner).await
}

/// Returns the 64-bit form of each of `xids`, which belong to one database.
pub async fn widen_xids(controller: &Controller, xids: Vec<LoggedXid>) -> Result<Vec<u64>> {
    let Some(database) = xids.first().map(|logged| logged.branch.get_database()) else { return Ok(Vec::new()) };
    call_first_shard(controller, database, &WidenXids { xids }).await
}
