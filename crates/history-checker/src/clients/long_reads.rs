//! Read-only transactions through the endpoint `reads` that stay open during swaps and route changes.

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::connection::Session;
use crate::history::{ClientError, ConnectionPath, Event, Interval, Read};

impl Clients {
    /// The second statement reads all tables, so a replaced server must fetch pages that its successor has changed.
    pub async fn record_repeatable_read(&self, session: &Session, random: &mut StdRng) -> Result<(), ClientError> {
        let first_read = self.begin_reading(session, "REPEATABLE READ").await?;
        self.sleep_randomly(random, 1000..4000).await;
        let snapshot = session.connection.read_snapshot("", || self.recorder.get_time()).await?;
        self.recorder.record_event(Event::RepeatableRead { first_read, snapshot });
        session.connection.execute_sql("COMMIT").await
    }

    /// Each statement takes a new snapshot, so a replaced server may answer none of them.
    pub async fn record_committed_reads(&self, session: &Session, random: &mut StdRng) -> Result<(), ClientError> {
        let path = ConnectionPath::OpenTransaction(self.begin_reading(session, "READ COMMITTED").await?.interval);
        while self.sleep_randomly(random, 0..100).await && !random.random_ratio(1, 10) {
            self.record_read(session, path.clone()).await?;
        }
        session.connection.execute_sql("COMMIT").await
    }

    async fn begin_reading(&self, session: &Session, isolation_level: &str) -> Result<Read, ClientError> {
        let start = self.recorder.get_time();
        session.connection.execute_sql(&format!("BEGIN ISOLATION LEVEL {isolation_level}")).await?;
        let counters = session.read_counters().await?;
        let interval = Interval { start, end: self.recorder.get_time() };
        let read = Read { path: ConnectionPath::ReadsEndpoint, interval, counters };
        self.recorder.record_event(Event::Read(read.clone()));
        Ok(read)
    }
}
