//! Bounds the agent's logins that wait for a lock. Their backends keep a connection slot, also after the socket is closed.

use std::collections::HashMap;
use std::sync::Arc;

use branchline_types::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

const MAX_PENDING_LOGIN_COUNT: usize = 2;

/// Each startup packet has its own limit, because a lock blocks only some databases and users.
#[derive(Default)]
pub struct LoginLimit(Mutex<HashMap<Vec<u8>, Arc<Semaphore>>>);

impl LoginLimit {
    /// `login` connects, and returns the exchange with the server. That counts until it ends, even if the caller is cancelled.
    pub async fn run_login<T: Send + 'static>(
        &self,
        startup_packet: Vec<u8>,
        login: impl Future<Output = Result<impl Future<Output = T> + Send + 'static>>,
    ) -> Result<T> {
        let semaphore = {
            let mut semaphores = self.0.lock();
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            semaphores.entry(startup_packet).or_insert_with(|| Semaphore::new(MAX_PENDING_LOGIN_COUNT).into()).clone()
        };
        let permit = semaphore.acquire_owned().await.map_err(Error::internal)?;
        let exchange = login.await?;
        let task = tokio::spawn(async move {
            let _permit = permit;
            exchange.await
        });
        task.await.map_err(Error::internal)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::{pending, ready};

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn abandoned_logins_block_only_equal_ones() {
        let (limit, connection_count) = (LoginLimit::default(), Cell::new(0));
        for _ in 0..10 {
            let login = async {
                connection_count.set(connection_count.get() + 1);
                Ok(pending::<()>())
            };
            assert_eq!(limit.run_login(b"locked".into(), login).now_or_never(), None);
        }
        assert_eq!(connection_count.get(), MAX_PENDING_LOGIN_COUNT);
        assert_eq!(limit.run_login(b"other".into(), ready(Ok(ready(7)))).await, Ok(7));
    }
}
