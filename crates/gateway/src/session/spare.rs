//! The backend that a session opens in advance on its branch's replacement server.

use std::sync::Arc;

use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use crate::Gateway;
use crate::backend::Backend;
use crate::directory::Target;
use crate::protocol::SqlResult;
use crate::registry::SessionHandle;
use crate::state::SessionState;

/// It is prepared by its own task, so the client's requests do not wait for it.
pub struct SpareBackend {
    target: Target,
    state: Arc<SessionState>,
    task: AbortOnDropHandle<SqlResult<Backend>>,
}

impl SpareBackend {
    /// Returns `None` if the backend is for another target, could not be prepared, or has ended since.
    pub async fn into_backend(self, target: &Target) -> Option<Backend> {
        let spare = (self.target == *target).then_some(self)?;
        let mut backend = spare.task.await.ok()?.ok()?;
        // An unused backend sends nothing but its last error.
        backend.peer.receive_bytes().now_or_never().is_none().then_some(backend)
    }
}

/// Counts in the session's `preparation_count` until it is dropped.
struct Preparation(Arc<Gateway>, Arc<SessionHandle>);

impl Drop for Preparation {
    fn drop(&mut self) {
        self.0.registry.update_progress(&self.1, |progress| progress.preparation_count -= 1);
    }
}

impl Session<'_> {
    /// Starts bringing the spare backend to `target` and the captured state, or closes it.
    pub(super) fn update_spare(&mut self, target: Option<Target>) {
        let previous = self.spare.take();
        let Some(target) = target.filter(|_| self.state.obstacle.is_none()) else { return };
        if previous.as_ref().is_some_and(|spare| spare.target == target && Arc::ptr_eq(&spare.state, &self.state)) {
            self.spare = previous;
            return;
        }
        self.gateway.registry.update_progress(self.handle, |progress| progress.preparation_count += 1);
        let preparation = Preparation(self.gateway.clone(), self.handle.clone());
        let (task_target, state, login) = (target.clone(), self.state.clone(), self.login.clone());
        let task = tokio::spawn(async move {
            let (Preparation(gateway, _), target) = (&preparation, task_target);
            let reused = match previous {
                Some(previous) => previous.into_backend(&target).await,
                None => None,
            };
            let (mut backend, _permit) = match reused {
                Some(backend) => (backend, None),
                None => {
                    let permit = gateway.preparation_permits.acquire().await.ok();
                    (Backend::open(target, &login).await?, permit)
                }
            };
            state.prepare_backend(&mut backend).await.map(|()| backend)
        });
        self.spare = Some(SpareBackend { target, state: self.state.clone(), task: AbortOnDropHandle::new(task) });
    }
}
