//! Readers of the endpoint `replicas`, which stays on `main`.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::connection::Session;
use crate::history::{ClientError, ConnectionPath, Event, Read};

pub(crate) const REPLICA_ENDPOINT: &str = "replicas";
/// Reads continue while nothing commits.
const COMMIT_WAIT_TIMEOUT: Duration = Duration::from_millis(20);

impl Clients {
    /// `reads` gets one replica, which must follow each of its moves.
    pub async fn create_replicas(&self, replica_count: usize) -> Result<(), ClientError> {
        let count_flag = format!("--replicas={replica_count}");
        self.command_line.run_json(&["endpoint", "create", &self.database, REPLICA_ENDPOINT, &count_flag]).await?;
        self.command_line.run_json(&["endpoint", "update", &self.database, "reads", "--replicas=1"]).await.map(drop)
    }

    /// Sends one read, or several in a READ COMMITTED transaction.
    pub async fn record_replica_reads(&self, session: &Session, random: &mut StdRng) -> Result<(), ClientError> {
        if random.random_ratio(7, 8) {
            return self.record_read_after_commit(session).await;
        }
        session.connection.execute_sql("BEGIN").await?;
        for _ in 0..random.random_range(1..5) {
            self.record_read_after_commit(session).await?;
        }
        session.connection.execute_sql("COMMIT").await
    }

    /// A replica is most likely to lack a commit right after its acknowledgment.
    async fn record_read_after_commit(&self, session: &Session) -> Result<(), ClientError> {
        tokio::time::timeout(COMMIT_WAIT_TIMEOUT, self.recent_commits.subscribe().changed()).await.ok();
        let (interval, result) = self.recorder.measure_interval(session.read_counters_and_role()).await;
        let (counters, is_replica) = result?;
        let path = if is_replica { ConnectionPath::Replica } else { ConnectionPath::Gateway };
        self.recorder.record_event(Event::Read(Read { path, interval, counters }));
        Ok(())
    }
}
