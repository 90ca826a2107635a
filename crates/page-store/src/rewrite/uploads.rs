//! Stores the objects of one run while its job builds the next. A flush falls back to the spool, so that ingest does not
//! depend on the object store.

use std::collections::VecDeque;
use std::sync::Arc;

use branchline_types::Result;
use bytes::Bytes;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::job::{MAX_FLUSH_STALL, convert_join_error, retry_request};
use super::{Job, JobKind};
use crate::format::object_name::ObjectKind;
use crate::maintenance::NewObjects;
use crate::storage::{SpooledObject, StoredObject};

const MAX_CONCURRENT_UPLOADS: usize = 6;

pub(super) struct Uploads<'a> {
    job: &'a Job,
    tasks: VecDeque<JoinHandle<Result<Option<SpooledObject>>>>,
    spooled_objects: Vec<Arc<SpooledObject>>,
}

async fn upload_or_spool(
    objects: Arc<NewObjects>,
    object: StoredObject,
    bytes: Bytes,
    prefers_spool: bool,
) -> Result<Option<SpooledObject>> {
    let spool_object = || {
        let (spool, bytes) = (objects.branch.get_storage().spool.clone(), bytes.clone());
        tokio::task::spawn_blocking(move || spool.write_object(object.name, &bytes))
    };
    if prefers_spool && let Ok(Some(spooled)) = spool_object().await {
        return Ok(Some(spooled));
    }
    let mut upload = std::pin::pin!(async {
        let _permit = objects.branch.shard.node.reserve_upload(object.cacheable_bytes as usize).await?;
        retry_request(|| objects.upload_object(object, bytes.clone())).await.map(|()| None)
    });
    let result = timeout(MAX_FLUSH_STALL, &mut upload).await;
    if !matches!(result, Ok(Ok(_)))
        && let Ok(Some(spooled)) = spool_object().await
    {
        return Ok(Some(spooled));
    }
    match result {
        Ok(result) => result,
        Err(_) => upload.await,
    }
}

impl<'a> Uploads<'a> {
    pub fn new(job: &'a Job) -> Self {
        Self { job, tasks: VecDeque::new(), spooled_objects: Vec::new() }
    }

    pub fn start_upload(&mut self, object: StoredObject, bytes: Bytes) -> Result<()> {
        self.wait_for_tasks(MAX_CONCURRENT_UPLOADS - 1)?;
        let (job, objects) = (self.job, self.job.objects.clone());
        let (branch, node) = (&job.branch, &job.branch.shard.node);
        // Nothing after a spooled object can be published before it.
        let prefers_spool = job.kind.uses_spool()
            && (!self.spooled_objects.is_empty() || branch.view.load().runs.iter().any(|run| !run.is_uploaded()));
        let pacer = match job.kind {
            // Directories and index copies are small, and the job's result waits for them.
            _ if prefers_spool || object.name.kind != ObjectKind::Layer => None,
            JobKind::Flush => Some(&node.flush_pacer),
            JobKind::Merge => Some(&node.merge_pacer),
            JobKind::Foreground | JobKind::SortedLoad => None,
        };
        let task = job.block_on(async {
            if let Some(pacer) = pacer {
                pacer.wait_for_turn(bytes.len(), || branch.has_backlog()).await;
            }
            if job.kind.uses_spool() {
                return Ok(tokio::spawn(upload_or_spool(objects, object, bytes, prefers_spool)));
            }
            let permit = node.reserve_upload(object.cacheable_bytes as usize).await?;
            Ok(tokio::spawn(async move {
                let _permit = permit;
                retry_request(|| objects.upload_object(object, bytes.clone())).await.map(|()| None)
            }))
        })?;
        self.tasks.push_back(task);
        Ok(())
    }

    fn wait_for_tasks(&mut self, max_remaining: usize) -> Result<()> {
        for task in self.tasks.drain(..self.tasks.len().saturating_sub(max_remaining)) {
            let spooled = self.job.block_on(async { task.await.map_err(convert_join_error)? })?;
            self.spooled_objects.extend(spooled.map(Arc::new));
        }
        Ok(())
    }

    /// Returns the objects that are in the spool. All others are in the object store.
    pub fn finish_uploads(mut self) -> Result<Vec<Arc<SpooledObject>>> {
        self.wait_for_tasks(0).map(|()| self.spooled_objects)
    }
}
