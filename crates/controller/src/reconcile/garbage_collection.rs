//! `gc`: all of cleanup at once, for one database. It can take an hour, so it watches for the faults that would stall it.

use std::collections::BTreeSet;
use std::time::Duration;

use branchline_metadata::records::{DatabaseRecord, NodeRole, ShardMapRecord};
use branchline_metadata::{Revision, Versioned};
use branchline_node::probe_object_store;
use branchline_rpc::calls::page_server::CleanUpDatabase;
use branchline_types::{DatabaseId, Error, ErrorKind, NodeName, Result};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{cleanup, expiry};
use crate::controller::{Controller, retry_until_timeout};

const REASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(10);
const PAGE_SERVER_TIMEOUT: Duration = Duration::from_secs(3600);
const OBJECT_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const OBJECT_PROBE_TIMEOUT: Duration = Duration::from_secs(10);

/// Flushes, compacts and deletes all that retention allows.
pub async fn collect_garbage(controller: &Controller, database: &Versioned<DatabaseRecord>) -> Result<()> {
    // Waiting does not help, so these errors are of a kind that clients do not retry.
    let now = controller.wait_for_clocks().await.map_err(|error| Error::refused(error.message))?;
    if !controller.nodes.list_records(&()).iter().any(|node| node.role == NodeRole::PageServer && node.is_reachable) {
        return Err(Error::refused("no page server is reachable; start one, and see `branchline node list`"));
    }
    let run_steps = async {
        expiry::expire_branches(controller, database.id, now).await?;
        cleanup::advance_horizons(controller, database, now, 1).await?;
        let get_revision =
            || async { Ok(controller.metadata.get_required::<ShardMapRecord>(&database.id).await?.revision) };
        retry_while_shards_move(get_revision, || clean_up_shards(controller, database.id)).await?;
        cleanup::delete_archived_wal(controller, database).await?;
        expiry::sweep_purged(controller, &database.id, now).await
    };
    tokio::select! {
        result = run_steps => result.map_err(|error| error.report_change("the collection began")),
        error = wait_for_object_store_failure(controller) => Err(error),
    }
}

/// `operation` takes minutes, and fails at any time if a shard moves. It is repeated for `REASSIGNMENT_TIMEOUT` after
/// a failure, and for as long as the shard map's revision keeps changing.
async fn retry_while_shards_move<R: Future<Output = Result<Revision>>, F: Future<Output = Result<()>>>(
    get_revision: impl Fn() -> R,
    operation: impl Fn() -> F,
) -> Result<()> {
    loop {
        let revision = get_revision().await?;
        let result = match operation().await {
            Err(error) if error.is_retryable() => retry_until_timeout(REASSIGNMENT_TIMEOUT, &operation).await,
            result => result,
        };
        if !result.as_ref().is_err_and(Error::is_retryable) || get_revision().await? == revision {
            return result;
        }
    }
}

/// Page servers retry their uploads without a limit.
async fn wait_for_object_store_failure(controller: &Controller) -> Error {
    let probe_store =
        || probe_object_store(&*controller.context.objects, &controller.context.name, true, OBJECT_PROBE_TIMEOUT);
    loop {
        sleep(OBJECT_PROBE_INTERVAL).await;
        if let Err(error) = retry_until_timeout(OBJECT_PROBE_TIMEOUT / 2, probe_store).await {
            return error.add_context("the object store is failing; run `branchline gc` again once it is repaired");
        }
    }
}

async fn clean_up_shards(controller: &Controller, database: DatabaseId) -> Result<()> {
    let shard_map = controller.metadata.get_required::<ShardMapRecord>(&database).await?;
    let page_servers: BTreeSet<_> = shard_map.shards.iter().map(|shard| &shard.node).collect();
    let request = CleanUpDatabase { database };
    let calls = page_servers.iter().map(async |node| {
        match controller.call_node(node, &request, PAGE_SERVER_TIMEOUT).await {
            // The other page servers continue, so that one run starts all repairs.
            Err(error) if error.kind == ErrorKind::Corruption => Ok(Err(error)),
            result => result.map(Ok),
        }
    });
    let find_lost_node = |_: &_| page_servers.iter().copied().find(|node: &&NodeName| !controller.is_reachable(node));
    tokio::select! {
        result = try_join_all(calls) => match result {
            // A shard moved, or a branch was purged, during the call.
            Err(error) if error.kind == ErrorKind::Fenced => Err(Error::unavailable(error)),
            result => result?.into_iter().collect(),
        },
        // A destroyed host never closes its connections.
        node = controller.nodes.wait_until(find_lost_node) => Err(Error::unavailable(format!(
            "{node} holds a shard and is unreachable; start it, or add a page server"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Each attempt outlasts `REASSIGNMENT_TIMEOUT`, and the first five fail.
    async fn run_long_attempts(is_moving: bool) -> Result<()> {
        let attempt_count = Cell::new(0);
        let get_revision = || async { Ok(if is_moving { attempt_count.get() } else { 0 }) };
        let run_attempt = || async {
            sleep(10 * REASSIGNMENT_TIMEOUT).await;
            attempt_count.update(|count| count + 1);
            if attempt_count.get() > 5 { Ok(()) } else { Err(Error::unavailable("a shard has left")) }
        };
        retry_while_shards_move(get_revision, run_attempt).await
    }

    #[tokio::test(start_paused = true)]
    async fn late_failures_are_retried_only_while_shards_move() {
        run_long_attempts(true).await.unwrap();
        assert_eq!(run_long_attempts(false).await.unwrap_err().kind, ErrorKind::Unavailable);
    }
}
