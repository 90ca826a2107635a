//! Uploads the runs that flushes have left in the spool, oldest first, so that each one advances the manifest.

use std::sync::Arc;

use branchline_types::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::retry_operation;
use crate::rewrite::retry_request;
use crate::run::Run;
use crate::state::BranchState;
use crate::storage::SpooledObject;

/// As many as the parallel flushes of one branch have, so the spool drains at the rate of a bulk statement.
const MAX_CONCURRENT_UPLOADS: usize = 24;

pub(super) async fn run_uploads(branch: Arc<BranchState>) -> Result<()> {
    loop {
        let find_spooled_run = || branch.view.load().runs.iter().find(|run| !run.is_uploaded()).cloned();
        let run = branch.wait_for_value(&branch.state_changed, find_spooled_run).await?;
        let upload = || async { branch.shard.report_corruption(branch.id, upload_run(&branch, &run).await).await };
        tokio::select! {
            biased;
            result = retry_operation(&branch, "upload of a spooled run", upload) => result?,
            // A repair has replaced it.
            result = branch.wait_for_view(|view| view.find_run(&run).is_none()) => result?,
        }
    }
}

async fn upload_run(branch: &BranchState, run: &Run) -> Result<()> {
    let mut objects = run.spooled_objects.lock().clone();
    // While the store does not answer, a branch holds the upload memory of only one object.
    if let Some(object) = objects.pop() {
        upload_object(branch, run, object).await?;
    }
    let objects = stream::iter(objects).map(Ok);
    objects.try_for_each_concurrent(MAX_CONCURRENT_UPLOADS, |object| upload_object(branch, run, object)).await?;
    branch.update_view(|view, _| {
        run.mark_uploaded();
        view.manifest_number += 1;
    });
    Ok(())
}

async fn upload_object(branch: &BranchState, run: &Run, object: Arc<SpooledObject>) -> Result<()> {
    let (node, name) = (&branch.shard.node, object.name);
    node.flush_pacer.wait_for_turn(object.byte_count, || branch.has_backlog()).await;
    let _permit = node.reserve_upload(object.byte_count).await?;
    let bytes = object.clone().read_contents().await.inspect_err(|error| node.storage.record_damage(name, error))?;
    retry_request(|| node.storage.write_object(branch.id, name, bytes.clone())).await?;
    run.spooled_objects.lock().retain(|other| other.name != name);
    node.storage.runtime.spawn_blocking(move || drop(object));
    Ok(())
}
