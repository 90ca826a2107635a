//! Writers and readers.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::connection::{Connection, Session};
use crate::history::{COUNTER_COUNT, ClientError, Commit, ConnectionPath, Event, Read};

/// A connection ends after one in this many requests, so that new connections are checked along with old ones.
const MEAN_REQUESTS_PER_CONNECTION: u32 = 2000;

#[derive(Clone)]
pub(crate) enum Workload {
    Writes,
    /// `synchronous_commit=off` must not weaken durability.
    AsynchronousWrites,
    /// Keeps transactions open, so that a swap spends time holding connections.
    SlowWrites,
    Reads(ConnectionPath),
}

impl Clients {
    pub async fn run_gateway_client(&self, uri: &str, workload: Workload, mut random: StdRng) {
        while self.sleep_randomly(&mut random, 20..100).await {
            if let Err(error) = self.run_gateway_session(uri, &workload, &mut random).await {
                self.recorder.record_failure("gateway session", error);
            }
        }
    }

    async fn run_gateway_session(
        &self,
        uri: &str,
        workload: &Workload,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        let session = Connection::connect_to_uri(uri).await?.prepare_session().await?;
        if matches!(workload, Workload::AsynchronousWrites) {
            session.connection.execute_sql("SET synchronous_commit = off").await?;
        }
        while self.sleep_randomly(random, 0..20).await && !random.random_ratio(1, MEAN_REQUESTS_PER_CONNECTION) {
            self.run_request(&session, workload, random).await?;
        }
        Ok(())
    }

    /// After an error the connection may be in a failed transaction.
    pub async fn run_request(
        &self,
        session: &Session,
        workload: &Workload,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        if let Workload::Reads(path) = workload {
            let (interval, counters) = self.recorder.measure_interval(session.read_counters()).await;
            self.recorder.record_event(Event::Read(Read { path: path.clone(), interval, counters: counters? }));
            return Ok(());
        }
        session.connection.execute_sql("BEGIN").await?;
        if matches!(workload, Workload::SlowWrites) {
            tokio::time::sleep(Duration::from_millis(random.random_range(0..300))).await;
        }
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        // Ascending order prevents deadlocks.
        let first_index = random.random_range(0..COUNTER_COUNT - 1);
        let second_index = random.random_range(first_index + 1..COUNTER_COUNT);
        let (first_value, xid) = session.increment_counter(first_index, id).await?;
        let (second_value, _) = session.increment_counter(second_index, id).await?;
        let (interval, result) = self.recorder.measure_interval(session.connection.execute_sql("COMMIT")).await;
        let updates = [(first_index, first_value), (second_index, second_value)];
        let commit = Commit { id, xid, updates, interval, is_acknowledged: result.is_ok() };
        self.recorder.record_event(Event::Commit(commit.clone()));
        result?;
        self.last_commit.send_replace(Some(commit));
        Ok(())
    }
}
