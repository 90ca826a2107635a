//! Writers and readers.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::Clients;
use super::appends::AppendStyle;
use super::connection::Session;
use super::hot_rows::UpdateStyle;
use crate::history::{
    AppendPath, COUNTERS_PER_GROUP, ClientError, Commit, ConnectionPath, Database, Event, Interval, OutputKind, Read,
};

/// A connection ends after one in this many requests, so that new connections are checked along with old ones.
const MEAN_REQUESTS_PER_CONNECTION: u32 = 2000;

#[derive(Clone, Debug)]
pub(crate) enum Workload {
    Writes,
    /// `synchronous_commit=off` must not weaken durability.
    AsynchronousWrites,
    /// Keeps transactions open, so that a swap spends time holding connections.
    SlowWrites,
    /// Does not pause between transactions.
    ContinuousWrites,
    /// Does not pause between transactions.
    HotUpdates(UpdateStyle),
    HotOutputs(OutputKind),
    Reads(ConnectionPath),
    ReplicaReads,
    RepeatableReads,
    /// Several reads in each READ COMMITTED transaction.
    CommittedReads,
    SequenceValues(Database),
    Appends(AppendPath, AppendStyle),
    /// Changes and reads the state of its session.
    SessionState,
}

impl Workload {
    fn is_plain_writer(&self) -> bool {
        matches!(self, Self::Writes | Self::AsynchronousWrites | Self::SlowWrites | Self::ContinuousWrites)
    }
}

impl Clients {
    pub async fn run_gateway_client(&self, uri: &str, workload: Workload, mut random: StdRng) {
        while self.sleep_randomly(&mut random, 20..100).await {
            if let Err(error) = self.run_gateway_session(uri, &workload, &mut random).await {
                self.recorder.record_failure(&format!("gateway session of {workload:?}"), error);
            }
        }
    }

    async fn run_gateway_session(
        &self,
        uri: &str,
        workload: &Workload,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        let mut reply_time = self.recorder.get_time();
        let session = self.connect_to_any_gateway(uri, random).await?.prepare_session().await?;
        if matches!(workload, Workload::AsynchronousWrites) {
            session.connection.execute_sql("SET synchronous_commit = off").await?;
        }
        while !self.stop.is_cancelled() && !random.random_ratio(1, MEAN_REQUESTS_PER_CONNECTION) {
            if let Err(error) = self.run_request(&session, workload, random).await {
                if workload.is_plain_writer() && error.is_connection_end() {
                    let interval = Interval { start: reply_time, end: self.recorder.get_time() };
                    self.recorder.record_event(Event::ConnectionEnd { interval, error: error.clone() });
                }
                return Err(error);
            }
            reply_time = self.recorder.get_time();
            match workload {
                Workload::SessionState => break,
                Workload::ContinuousWrites
                | Workload::HotUpdates(_)
                | Workload::Appends(AppendPath::Main, AppendStyle::Autocommit) => {}
                // Some of these hold a hot row's lock for a round trip.
                Workload::HotOutputs(_) => _ = self.sleep_randomly(random, 0..100).await,
                _ => _ = self.sleep_randomly(random, 0..20).await,
            }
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
        match workload {
            Workload::Reads(path) => self.record_read(session, path.clone()).await,
            Workload::HotUpdates(style) => self.record_hot_update(&session.connection, *style, random).await,
            Workload::HotOutputs(kind) => self.record_hot_output(&session.connection, *kind, random).await,
            Workload::ReplicaReads => self.record_replica_reads(session, random).await,
            Workload::RepeatableReads => self.record_repeatable_read(session, random).await,
            Workload::CommittedReads => self.record_committed_reads(session, random).await,
            Workload::SequenceValues(database) => {
                self.record_sequence_value(&session.connection, *database, random).await
            }
            Workload::Appends(path, style) => self.record_append(&session.connection, *path, *style, random).await,
            Workload::SessionState => self.run_state_session(&session.connection, random).await,
            _ => self.record_commit(session, workload, random).await,
        }
    }

    pub async fn record_read(&self, session: &Session, path: ConnectionPath) -> Result<(), ClientError> {
        let (interval, counters) = self.recorder.measure_interval(session.read_counters()).await;
        self.recorder.record_event(Event::Read(Read { path, interval, counters: counters? }));
        Ok(())
    }

    async fn record_commit(
        &self,
        session: &Session,
        workload: &Workload,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        session.connection.execute_sql("BEGIN").await?;
        if matches!(workload, Workload::SlowWrites) {
            tokio::time::sleep(Duration::from_millis(random.random_range(0..300))).await;
        }
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let group_start = random.random_range(0..self.group_count) * COUNTERS_PER_GROUP;
        let group_end = group_start + COUNTERS_PER_GROUP;
        let first_index = random.random_range(group_start..group_end - 1);
        let second_index = random.random_range(first_index + 1..group_end);
        let update_time = self.recorder.get_time();
        // The driver pipelines the updates in the order of their first polls. Ascending order prevents deadlocks.
        let ((first_value, xid, _), (second_value, _, update_lsn)) = tokio::try_join!(
            biased;
            session.increment_counter(first_index, id),
            session.increment_counter(second_index, id)
        )?;
        let (interval, result) = self.recorder.measure_interval(session.connection.execute_sql("COMMIT")).await;
        let updates = [(first_index, first_value), (second_index, second_value)];
        let commit = Commit { id, xid, updates, update_time, update_lsn, interval, is_acknowledged: result.is_ok() };
        self.recorder.record_event(Event::Commit(commit.clone()));
        self.recorder.record_rejection(id, &result);
        result?;
        self.recent_commits.send_modify(|commits| commits.add_commit(commit));
        Ok(())
    }
}
