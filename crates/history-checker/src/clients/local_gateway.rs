//! A gateway on the clients' machine. It is no node of the cluster, so the checker runs it and injects its faults.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::process::Stdio;

use anyhow::{Context, Result, anyhow, bail};
use rand::RngExt;
use rand::rngs::StdRng;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::Clients;
use super::command_line::get_text;
use super::connection::Connection;
use crate::history::{ClientError, Event, Interval};

/// Below the ephemeral ports and those of local clusters, so that the port stays free while the process restarts.
const PORTS: Range<u16> = 2400..5400;

pub(crate) struct LocalGateway {
    command: Command,
    process: Child,
}

pub(crate) fn find_free_port() -> Result<u16> {
    let mut ports = PORTS.map(|_| rand::random_range(PORTS));
    let port = ports.find(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok());
    port.with_context(|| format!("no port in {PORTS:?} is free"))
}

impl LocalGateway {
    /// Returns once a client has logged in through it.
    pub async fn start_process(clients: &Clients, port: u16) -> Result<Self> {
        let convert_error = |error: ClientError| anyhow!("preparing the local gateway: {}", error.message);
        let token_arguments = ["token", "create", &clients.database, "--scope=gateway"];
        let token = clients.command_line.run_json(&token_arguments).await.map_err(convert_error)?;
        let uri = clients.command_line.fetch_uri(&[&clients.database]).await.map_err(convert_error)?;
        let [_, hosts, ..] = split_uri(&uri).map_err(convert_error)?;
        let mut command = Command::new(&clients.command_line.program);
        command.args(["serve", "local-gateway", "--gateways", hosts, "--port", &port.to_string()]);
        command.env("BRANCHLINE_TOKEN", get_text(&token["token"]));
        command.envs(clients.gateway_ca_file.iter().map(|path| ("BRANCHLINE_CA_FILE", path)));
        let process = command.stdin(Stdio::null()).kill_on_drop(true).spawn()?;
        let connect = || clients.connect_to_local_gateway(&uri, port);
        clients.retry_until_success("local gateway login", connect).await.context("starting the local gateway")?;
        Ok(Self { command, process })
    }

    /// Pauses or kills the process at random times, until the clients stop. It must then accept a login again.
    pub async fn inject_faults(&mut self, clients: &Clients, mut random: StdRng) -> Result<()> {
        while clients.sleep_randomly(&mut random, 10_000..60_000).await {
            if let Some(status) = self.process.try_wait()? {
                bail!("the local gateway exited by itself with {status}");
            }
            let pid = self.process.id().and_then(|id| Pid::from_raw(id as i32)).expect("the process was not reaped");
            let is_kill = random.random_ratio(1, 3);
            let start = clients.recorder.get_time();
            kill_process(pid, if is_kill { Signal::KILL } else { Signal::STOP })?;
            clients.record_fault(format!("{} the local gateway", if is_kill { "Kill" } else { "Pause" }));
            clients.sleep_randomly(&mut random, 0..8000).await;
            if is_kill {
                self.process.wait().await?;
                self.process = self.command.spawn()?;
            } else {
                kill_process(pid, Signal::CONT)?;
            }
            clients.recorder.record_event(Event::Disruption(Interval { start, end: clients.recorder.get_time() }));
        }
        let port = clients.local_gateway_port.expect("a local gateway has a port");
        let connect = || async {
            clients.connect_to_local_gateway(&clients.command_line.fetch_uri(&[&clients.database]).await?, port).await
        };
        clients.retry_until_success("local gateway login after the last fault", connect).await;
        Ok(())
    }
}

impl Clients {
    /// Half of the connections use the local gateway, if there is one.
    pub async fn connect_to_any_gateway(&self, uri: &str, random: &mut StdRng) -> Result<Connection, ClientError> {
        match self.local_gateway_port.filter(|_| random.random_bool(0.5)) {
            Some(port) => self.connect_to_local_gateway(uri, port).await,
            None => Connection::connect_to_uri(uri, &self.gateway_tls).await,
        }
    }

    async fn connect_to_local_gateway(&self, uri: &str, port: u16) -> Result<Connection, ClientError> {
        let [login, _, database, query] = split_uri(uri)?;
        let parameters: Vec<&str> = query.split('&').filter(|parameter| !parameter.starts_with("ssl")).collect();
        let local_uri = format!("{login}@127.0.0.1:{port}/{database}?{}", parameters.join("&"));
        let connection = Connection::connect_to_uri(&local_uri, &self.direct_tls).await?;
        self.recorder.record_event(Event::LocalGatewayLogin);
        Ok(connection)
    }
}

/// Returns the text before the hosts, the hosts, the name of the PostgreSQL database, and the query.
fn split_uri(uri: &str) -> Result<[&str; 4], ClientError> {
    let parts = uri.split_once('@').and_then(|(login, rest)| {
        let mut parts = rest.splitn(3, ['/', '?']);
        Some([login, parts.next()?, parts.next()?, parts.next()?])
    });
    parts.ok_or_else(|| ClientError::new("output", "the URI lacks a user, a host, a database or a query"))
}
