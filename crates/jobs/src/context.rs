//! What a running job can use.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use branchline_log::LogClient;
use branchline_types::{BranchId, Error, Lsn, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Client;

use crate::session::{confine_session, roll_back_prepared_transactions};
use crate::{JobInput, SnapshotId};

const SERVER_START_TIMEOUT: Duration = Duration::from_secs(60);
const SERVER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A controller of an older release can take over the job, and answers no query.
const INPUT_TIMEOUT: Duration = Duration::from_secs(60);
const OUTPUT_PAGE_BYTES: usize = 1 << 20;
const TERMINATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A later backend can get the same PID.
const SESSION_ID_SQL: &str = "pg_catalog.concat(pid, ' ', EXTRACT(epoch FROM backend_start))";

#[async_trait::async_trait]
pub trait SessionSource: Send + Sync {
    /// Opens a superuser's session, to which the write fence applies. `None` selects any PostgreSQL database.
    async fn open_session(&self, branch: BranchId, database: Option<&str>) -> Result<Client>;

    /// Returns `pg_dump`'s archive of the definitions in `database`, in its custom format and in UTF-8.
    async fn dump_schema(&self, branch: BranchId, database: &str) -> Result<Vec<u8>>;
}

#[derive(Clone)]
pub struct JobHost {
    pub sessions: Arc<dyn SessionSource>,
    pub log: LogClient,
    /// For unnamed temporary files.
    pub directory: PathBuf,
}

#[derive(Default)]
pub(crate) struct JobState {
    pub needed_snapshots: BTreeMap<SnapshotId, Lsn>,
    pub snapshots: BTreeMap<SnapshotId, BranchId>,
    pub input_query: Option<JobInput>,
    pub input: Option<JobInput>,
    pub result: Option<Result<serde_json::Value>>,
}

pub struct JobContext {
    /// It stays the same when the job starts again.
    pub id: String,
    pub branch: BranchId,
    pub host: JobHost,
    pub(crate) state: watch::Sender<JobState>,
    pub(crate) progress: Mutex<String>,
    output: Mutex<BufWriter<File>>,
    /// The sessions on `branch` that may still exist, as `SESSION_ID_SQL` identifies them.
    session_ids: Mutex<Vec<String>>,
}

impl JobContext {
    pub(crate) fn new(id: String, branch: BranchId, host: JobHost) -> Result<Self> {
        let output = Mutex::new(BufWriter::new(tempfile::tempfile_in(&host.directory)?));
        Ok(Self {
            id,
            branch,
            host,
            state: watch::Sender::default(),
            progress: Mutex::default(),
            output,
            session_ids: Mutex::default(),
        })
    }

    /// Connects to the server of the job's branch.
    pub async fn open_session(&self, database: Option<&str>) -> Result<Client> {
        let client = confine_session(self.host.sessions.open_session(self.branch, database).await?).await?;
        let query =
            format!("SELECT {SESSION_ID_SQL} FROM pg_catalog.pg_stat_get_activity(pg_catalog.pg_backend_pid())");
        let row = client.query_one(&query, &[]).await.map_err(Error::unavailable)?;
        self.session_ids.lock().push(row.get(0));
        Ok(client)
    }

    /// Returns once no session of the job exists on its branch. A statement outlives its dropped client, with its locks.
    pub(crate) async fn end_sessions(&self) -> Result<()> {
        let ids = self.session_ids.lock().clone();
        if ids.is_empty() {
            return Ok(());
        }
        let terminate_backends = async {
            let client = self.host.sessions.open_session(self.branch, None).await?;
            let query = format!(
                "SELECT pg_catalog.pg_terminate_backend(pid) FROM pg_catalog.pg_stat_get_activity(NULL)
                WHERE {SESSION_ID_SQL} OPERATOR(pg_catalog.=) ANY ($1)"
            );
            while !client.query(&query, &[&ids]).await.map_err(Error::unavailable)?.is_empty() {
                sleep(SERVER_POLL_INTERVAL).await;
            }
            self.session_ids.lock().clear();
            Ok(())
        };
        let result = timeout(TERMINATION_TIMEOUT, terminate_backends).await;
        result
            .map_err(|_| Error::unavailable(format!("the job's sessions did not end within {TERMINATION_TIMEOUT:?}")))?
    }

    /// Requests a branch at the last record boundary at or before `lsn`. Its server starts in the background.
    pub fn open_snapshot(&self, lsn: Lsn) -> Snapshot<'_> {
        let id = rand::random();
        self.state.send_modify(|state| _ = state.needed_snapshots.insert(id, lsn));
        Snapshot { context: self, id }
    }

    /// Returns the controller's response to `query`. Calls must not overlap.
    pub async fn request_input<T: DeserializeOwned>(&self, query: &impl Serialize) -> Result<T> {
        let (id, query) = (rand::random(), serde_json::to_value(query).map_err(Error::internal)?);
        self.state.send_modify(|state| state.input_query = Some((id, query)));
        let mut states = self.state.subscribe();
        let response = states.wait_for(|state| state.input.as_ref().is_some_and(|input| input.0 == id));
        let input = timeout(INPUT_TIMEOUT, response).await.ok().and_then(|state| state.ok()?.input.clone());
        self.state.send_modify(|state| state.input_query = None);
        let (_, value) = input
            .ok_or_else(|| Error::unavailable(format!("the controller sent no job input within {INPUT_TIMEOUT:?}")))?;
        serde_json::from_value(value).map_err(Error::internal)
    }

    pub fn report_progress(&self, text: String) {
        *self.progress.lock() = text;
    }

    /// Appends a line of JSON, which the client can read once the job has finished.
    pub fn write_output(&self, value: &impl Serialize) -> Result<()> {
        let mut output = self.output.lock();
        serde_json::to_writer(&mut *output, value).map_err(Error::unavailable)?;
        Ok(output.write_all(b"\n")?)
    }

    pub(crate) fn read_output(&self, offset: u64) -> Result<String> {
        let mut output = self.output.lock();
        output.seek(SeekFrom::Start(offset))?;
        let (mut reader, mut lines) = (BufReader::new(output.get_ref()), String::new());
        while lines.len() < OUTPUT_PAGE_BYTES && reader.read_line(&mut lines)? > 0 {}
        Ok(lines)
    }
}

/// A private, writable branch, which is deleted after this value is dropped.
pub struct Snapshot<'a> {
    context: &'a JobContext,
    id: SnapshotId,
}

impl Snapshot<'_> {
    pub async fn wait_for_branch(&self) -> BranchId {
        let mut states = self.context.state.subscribe();
        let state = states.wait_for(|state| state.snapshots.contains_key(&self.id)).await;
        state.expect("the context has the sender").snapshots[&self.id]
    }

    pub async fn open_session(&self, database: Option<&str>) -> Result<Client> {
        let branch = self.wait_for_branch().await;
        let deadline = Instant::now() + SERVER_START_TIMEOUT;
        let client = loop {
            match self.context.host.sessions.open_session(branch, database).await {
                Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(SERVER_POLL_INTERVAL).await,
                result => break confine_session(result?).await?,
            }
        };
        roll_back_prepared_transactions(&client).await.map_err(Error::unavailable)?;
        Ok(client)
    }
}

impl Drop for Snapshot<'_> {
    fn drop(&mut self) {
        self.context.state.send_modify(|state| _ = state.needed_snapshots.remove(&self.id));
    }
}
