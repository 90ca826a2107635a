//! Starts a client's backend while the client still computes its SCRAM proof, which takes about as long.
//!
//! The client is not yet authenticated, so these backends are few and short-lived. A login that gets none opens its
//! backend after the authentication.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, oneshot};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Gateway;
use crate::backend::{Backend, ChallengedBackend, Login};
use crate::directory::SessionRoute;
use crate::protocol::SqlResult;
use crate::route::StartupParameters;

const MAX_EARLY_BACKENDS: usize = 8;
/// An early backend that is not claimed in this time is closed. It keeps its permit until then, which bounds the rate at
/// which clients without a password can make servers fork.
const CLAIM_TIMEOUT: Duration = Duration::from_millis(500);

pub struct EarlyBackendPermits(Arc<Semaphore>);

impl Default for EarlyBackendPermits {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(MAX_EARLY_BACKENDS)))
    }
}

pub struct EarlyBackend {
    claim_sender: oneshot::Sender<()>,
    backend_receiver: oneshot::Receiver<ChallengedBackend>,
}

impl Gateway {
    pub(crate) fn start_early_backend(
        &self,
        route: &SessionRoute,
        parameters: &StartupParameters,
    ) -> Option<EarlyBackend> {
        let target = self.directory.find_target(route).ok()??;
        if self.login_queue.has_waiting_logins(route) {
            return None;
        }
        let permit = self.early_backend_permits.0.clone().try_acquire_owned().ok()?;
        let parameters = parameters.clone();
        let connector = self.backend_connector.clone();
        let ((claim_sender, claim_receiver), (backend_sender, backend_receiver)) =
            (oneshot::channel(), oneshot::channel());
        tokio::spawn(async move {
            let deadline = Instant::now() + CLAIM_TIMEOUT;
            let handover = async {
                let backend = ChallengedBackend::open(target, &parameters, &connector, false).await.ok()?;
                claim_receiver.await.ok()?;
                backend_sender.send(backend).ok()
            };
            if timeout_at(deadline, handover).await != Ok(Some(())) {
                sleep_until(deadline).await;
            }
            drop(permit);
        });
        Some(EarlyBackend { claim_sender, backend_receiver })
    }

    /// Returns `None` if the caller must open another backend.
    pub(crate) async fn claim_early_backend(
        &self,
        early: Option<EarlyBackend>,
        route: &SessionRoute,
        login: &Login,
    ) -> Option<SqlResult<Backend>> {
        let EarlyBackend { claim_sender, backend_receiver } = early?;
        claim_sender.send(()).ok()?;
        let backend = backend_receiver.await.ok()?;
        let target = self.directory.find_target(route).ok()?.filter(|target| target == backend.get_target())?;
        let result = self.run_attempt(route, &target, backend.complete_login(&login.keys)).await;
        Some(result).filter(|result| !result.as_ref().is_err_and(|error| error.is_transient()))
    }
}
