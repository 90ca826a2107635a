//! Times the first read that no longer sees a mistake.

use std::time::Duration;

use branchline_types::{Error, Result, Timestamp};
use tokio_postgres::{Client, Statement};

use crate::{connect_client, convert_error};

const QUERY_INTERVAL: Duration = Duration::from_millis(2);

/// One connection that repeats a query whose single value is true for a correct answer.
pub struct CorrectReadProbe {
    client: Client,
    statement: Statement,
}

impl CorrectReadProbe {
    /// Fails unless `query` returns false now.
    pub async fn connect(uri: &str, query: &str) -> Result<Self> {
        let client = connect_client(uri).await?;
        let build_error = |error: Error| Error::invalid_input(format!("--correct-read-query: {error}"));
        let statement = client.prepare(query).await.map_err(convert_error).map_err(build_error)?;
        let probe = Self { client, statement };
        match probe.is_correct().await.map_err(build_error)? {
            true => Err(Error::invalid_input("--correct-read-query returned true before the event")),
            false => Ok(probe),
        }
    }

    async fn is_correct(&self) -> Result<bool> {
        self.client.query_one(&self.statement, &[]).await.and_then(|row| row.try_get(0)).map_err(convert_error)
    }

    /// Returns the time of the first true answer. It fails if a query that starts after `has_event_ended` returns false.
    pub async fn wait_for_correct_read(&self, has_event_ended: impl Fn() -> bool) -> Result<Timestamp> {
        loop {
            let is_last_query = has_event_ended();
            if self.is_correct().await? {
                return Ok(Timestamp::now());
            }
            if is_last_query {
                return Err(Error::corruption("--correct-read-query returned false after the event"));
            }
            tokio::time::sleep(QUERY_INTERVAL).await;
        }
    }
}
