//! Gives a swap's replacement the pages that its primary has begun to use since the warming.
//!
//! A swap can wait for minutes, and replay loads only the pages that are written.

use std::sync::Arc;
use std::time::Duration;

use branchline_compute_shared::{ReadClass, SharedServer};
use branchline_node::NodeContext;
use branchline_types::{BranchId, Result};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::catalog::{PublicationId, find_latest_publication, load_latest_keys};
use crate::blocking::run_blocking;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A miss of the primary waits behind at most one batch.
const BATCH_PAGES: usize = 64;

/// Starts once `warming` has returned the publication that it loaded, and never returns.
pub async fn follow_hot_sets(
    context: NodeContext,
    branch: BranchId,
    server: Arc<SharedServer>,
    warming: impl Future<Output = Option<PublicationId>>,
) {
    let mut loaded_publication = warming.await;
    loop {
        if let Ok(publication) = find_latest_publication(&context, branch).await
            && std::mem::replace(&mut loaded_publication, publication) != publication
        {
            match load_missing_pages(&context, branch, &server).await {
                Ok(page_count) => tracing::info!(page_count, "loaded the new pages of a later hot set"),
                Err(error) => tracing::warn!(%error, "the replacement lacks part of a later hot set"),
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

async fn load_missing_pages(context: &NodeContext, branch: BranchId, server: &Arc<SharedServer>) -> Result<usize> {
    let mut keys = load_latest_keys(context, branch).await?;
    // In a full cache, the colder half would mostly displace equally cold pages.
    keys.truncate(server.get_statistics().capacity_pages as usize / 2);
    let (server, cancellation) = (server.clone(), CancellationToken::new());
    let _guard = cancellation.clone().drop_guard();
    run_blocking(move || {
        // Unlike those of a bulk read, these pages displace others.
        let mut loader = server.create_page_loader(ReadClass::Demand);
        keys.chunks(BATCH_PAGES).take_while(|_| !cancellation.is_cancelled()).map(|keys| loader.load_pages(keys)).sum()
    })
    .await
}
