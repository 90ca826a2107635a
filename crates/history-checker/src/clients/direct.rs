//! Clients that bypass the gateways. They stay with a server after it is replaced, for as long as it accepts them.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::Clients;
use super::connection::{Connection, Session};
use super::traffic::Workload;
use crate::history::{ClientError, ConnectionPath};

/// The `compute` of `branch show`.
#[derive(Clone, PartialEq, Deserialize)]
pub(crate) struct Server {
    pub node: String,
    pub pid: i32,
    direct_uri: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Activity {
    Continuous,
    /// Idle until a successor has committed. A paused server then finds the request in its socket when it resumes,
    /// before anything can tell it that it was replaced.
    AfterReplacement,
}

impl Clients {
    pub async fn fetch_main_server(&self) -> Result<Server, ClientError> {
        let mut branch = self.command_line.run_json(&["branch", "show", &self.database]).await?;
        serde_json::from_value(branch["compute"].take())
            .map_err(|_| ClientError::new("no_server", "main has no server"))
    }

    pub async fn connect_directly(&self, server: &Server) -> Result<Connection, ClientError> {
        let connection = Connection::connect_to_uri(&server.direct_uri, &self.direct_tls).await?;
        // Another branch's server can have reused the port.
        if connection.read_postmaster_pid().await? != server.pid {
            return Err(ClientError::new("connection", "another server listens on the port"));
        }
        Ok(connection)
    }

    /// Starts clients on each new server of `main`.
    pub async fn run_direct_clients(self: Arc<Self>, mut random: StdRng) {
        let mut tasks = JoinSet::new();
        let mut current_server = None;
        let mut replacement = CancellationToken::new();
        while self.sleep_randomly(&mut random, 100..300).await {
            let Ok(server) = self.fetch_main_server().await else { continue };
            if current_server.replace(server.clone()).as_ref() == Some(&server) {
                continue;
            }
            std::mem::take(&mut replacement).cancel();
            let reads = Workload::Reads(ConnectionPath::Direct { node: server.node.clone(), pid: server.pid });
            for workload in [reads, Workload::Writes] {
                for activity in [Activity::Continuous, Activity::AfterReplacement] {
                    let client = DirectClient {
                        clients: self.clone(),
                        server: server.clone(),
                        workload: workload.clone(),
                        replacement: replacement.clone(),
                        random: StdRng::from_rng(&mut random),
                    };
                    tasks.spawn(client.run_sessions(activity));
                }
            }
        }
        tasks.join_all().await;
    }
}

struct DirectClient {
    clients: Arc<Clients>,
    server: Server,
    workload: Workload,
    /// Cancelled when `main` has another server.
    replacement: CancellationToken,
    random: StdRng,
}

impl DirectClient {
    async fn run_sessions(mut self, activity: Activity) {
        while self.clients.sleep_randomly(&mut self.random, 20..100).await {
            match self.open_session().await {
                Ok(session) => self.run_session(&session, activity).await,
                Err(_) if self.replacement.is_cancelled() => return,
                Err(_) => {}
            }
        }
    }

    async fn open_session(&self) -> Result<Session, ClientError> {
        self.clients.connect_directly(&self.server).await?.prepare_session().await
    }

    async fn run_session(&mut self, session: &Session, activity: Activity) {
        let clients = &self.clients;
        if activity == Activity::AfterReplacement {
            clients.stop.run_until_cancelled(self.replacement.cancelled()).await;
            clients.wait_for_new_commit("after a change of server").await;
        }
        while clients.sleep_randomly(&mut self.random, 0..20).await {
            let Err(error) = clients.run_request(session, &self.workload, &mut self.random).await else { continue };
            let is_timeout = error.code == "timeout";
            clients.recorder.record_failure("direct session", error);
            if is_timeout || session.connection.is_closed() || session.connection.execute_sql("ROLLBACK").await.is_err()
            {
                return;
            }
        }
    }
}
