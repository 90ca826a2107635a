//! The backend that a session opens in advance on its branch's replacement server.

use std::sync::Arc;

use futures::FutureExt;
use tokio_util::task::AbortOnDropHandle;

use super::Session;
use crate::Gateway;
use crate::backend::{Backend, Login};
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
struct Preparation {
    gateway: Arc<Gateway>,
    handle: Arc<SessionHandle>,
    login: Arc<Login>,
}

impl Preparation {
    async fn prepare_backend(
        self,
        previous: Option<SpareBackend>,
        target: Target,
        state: Arc<SessionState>,
    ) -> SqlResult<Backend> {
        if let Some(previous) = previous
            && let Some(mut backend) = previous.into_backend(&target).await
            && state.prepare_backend(&mut backend).await.is_ok()
        {
            return Ok(backend);
        }
        let _permit = self.gateway.preparation_permits.acquire().await;
        let opened = Backend::open(target.clone(), &self.login).await;
        let refusal = opened.as_ref().err().filter(|error| !error.is_transient());
        self.handle.progress.lock().login_refusal = refusal.map(|error| format!("the new server answered: {error}"));
        let mut backend = opened?;
        match state.prepare_backend(&mut backend).await {
            Ok(()) => state.warm_backend(&mut backend).await.map(|()| backend),
            // A standby refuses some states, such as serializable isolation. They are restored after the promotion.
            Err(_) => Backend::open(target, &self.login).await,
        }
    }
}

impl Drop for Preparation {
    fn drop(&mut self) {
        self.gateway.registry.update_progress(&self.handle, |progress| progress.preparation_count -= 1);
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
        let preparation =
            Preparation { gateway: self.gateway.clone(), handle: self.handle.clone(), login: self.login.clone() };
        let task = tokio::spawn(preparation.prepare_backend(previous, target.clone(), self.state.clone()));
        self.spare = Some(SpareBackend { target, state: self.state.clone(), task: AbortOnDropHandle::new(task) });
    }
}
