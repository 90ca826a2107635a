//! Consumers of logical replication slots on `main`. Each records its changes before it confirms them.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;

use super::Clients;
use crate::history::{ClientError, ConsumerFailure, DecodedEntry, Event, Interval, MAIN_BRANCH};

const EMIT_END_MESSAGE: &str = "SELECT pg_logical_emit_message(true, 'checker-end', '')";
const END_MESSAGE_PREFIX: &str = "message: transactional: 1 prefix: checker-end,";
const MAX_CHANGES_PER_POLL: usize = 100_000;
const MEAN_POLLS_PER_LONG_PAUSE: u32 = 60;
const RECONNECT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone)]
pub(crate) enum SlotConsumer {
    SqlFunctions,
    /// Uses the replication protocol, through this `pg_recvlogical` executable.
    Stream(PathBuf),
}

impl SlotConsumer {
    fn get_slot_name(&self) -> &'static str {
        match self {
            Self::SqlFunctions => "polled",
            Self::Stream(_) => "streamed",
        }
    }
}

impl Clients {
    pub async fn create_slot(&self, consumer: &SlotConsumer) -> Option<()> {
        let sql = format!(
            "SELECT pg_create_logical_replication_slot('{slot}', 'test_decoding')
             WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '{slot}')",
            slot = consumer.get_slot_name()
        );
        self.execute_on_main("slot creation", &sql).await
    }

    /// Each consumer returns when it has received this message.
    pub async fn emit_end_message(&self) -> Option<()> {
        self.execute_on_main("end message", EMIT_END_MESSAGE).await
    }

    async fn execute_on_main(&self, operation: &str, sql: &str) -> Option<()> {
        let attempt = || async { self.connect_to_branch(MAIN_BRANCH).await?.execute_sql(sql).await };
        self.retry_until_success(operation, attempt).await
    }

    pub async fn run_slot_consumer(&self, consumer: SlotConsumer, mut random: StdRng) {
        let slot = consumer.get_slot_name();
        loop {
            let start = self.recorder.get_time();
            let mut server_pid = None;
            let result = match &consumer {
                SlotConsumer::SqlFunctions => self.poll_changes(slot, &mut server_pid, &mut random).await,
                SlotConsumer::Stream(program) => self.stream_changes(slot, program).await,
            };
            let Err(error) = result else { break };
            let interval = Interval { start, end: self.recorder.get_time() };
            let failure = ConsumerFailure { slot: slot.to_owned(), server_pid, interval, error };
            self.recorder.record_event(Event::ConsumerFailure(failure));
            tokio::time::sleep(RECONNECT_INTERVAL).await;
        }
        self.recorder.record_event(Event::SlotDrained { slot: slot.to_owned() });
    }

    async fn poll_changes(
        &self,
        slot: &str,
        server_pid: &mut Option<i32>,
        random: &mut StdRng,
    ) -> Result<(), ClientError> {
        let connection = self.connect_to_branch(MAIN_BRANCH).await?;
        let query =
            format!("SELECT lsn, data FROM pg_logical_slot_peek_changes('{slot}', NULL, {MAX_CHANGES_PER_POLL})");
        let retention_millis = self.retention_micros as u64 / 1000;
        loop {
            // After a long pause, only the slot retains the WAL that it needs.
            let is_long_pause = random.random_ratio(1, MEAN_POLLS_PER_LONG_PAUSE);
            let pause_millis = if is_long_pause { retention_millis..2 * retention_millis } else { 0..1500 };
            self.sleep_randomly(random, pause_millis).await;
            let rows = connection.query_and_identify_server(&query, server_pid).await?;
            if self.record_changes(slot, rows.iter().map(|row| row[1].as_str())) {
                return Ok(());
            }
            let Some(lsn) = rows.last().map(|row| &row[0]) else { continue };
            // The slot's `restart_lsn` advances only to a logged snapshot.
            let sql = format!("SELECT pg_replication_slot_advance('{slot}', '{lsn}'), pg_log_standby_snapshot()");
            connection.query_and_identify_server(&sql, server_pid).await?;
        }
    }

    /// The program confirms only what it has written to the pipe, which is read to its end.
    async fn stream_changes(&self, slot: &str, program: &Path) -> Result<(), ClientError> {
        let convert_error = |error| ClientError::new("pg_recvlogical", error);
        let uri = self.command_line.fetch_uri(&[&self.qualify_branch(MAIN_BRANCH)]).await?;
        let uri =
            if self.gateway_ca_file.is_some() { uri } else { uri.replace("sslmode=verify-full", "sslmode=require") };
        let mut command = Command::new(program);
        command.args(["--start", "--no-loop", "--file=-", "--fsync-interval=1", "--status-interval=1"]);
        command.args(["--slot", slot, "--dbname", &uri]);
        command.envs(self.gateway_ca_file.iter().map(|path| ("PGSSLROOTCERT", path)));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().map_err(convert_error)?;
        let mut lines = BufReader::new(child.stdout.take().expect("piped above")).lines();
        while let Some(line) = lines.next_line().await.map_err(convert_error)? {
            if self.record_changes(slot, std::iter::once(line.as_str())) {
                return Ok(());
            }
        }
        let output = child.wait_with_output().await.map_err(convert_error)?;
        Err(ClientError::new("pg_recvlogical", String::from_utf8_lossy(&output.stderr)))
    }

    /// `changes` are lines of `test_decoding`. Returns whether they include the end message.
    fn record_changes<'a>(&self, slot: &str, mut changes: impl Iterator<Item = &'a str> + Clone) -> bool {
        let entries: Vec<_> = changes.clone().filter_map(parse_entry).collect();
        if !entries.is_empty() {
            let time = self.recorder.get_time();
            self.recorder.record_event(Event::DecodedEntries { slot: slot.to_owned(), entries, time });
        }
        changes.any(|change| change.starts_with(END_MESSAGE_PREFIX))
    }
}

fn parse_entry(change: &str) -> Option<DecodedEntry> {
    let mut columns = change.strip_prefix("table public.entries: INSERT: ")?.split(' ');
    let mut parse_column = || columns.next()?.split_once(':')?.1.parse::<usize>().ok();
    Some((parse_column()?, parse_column()?, parse_column()? as i64))
}
