//! A gateway on an application's host, which removes a network hop from each request.
//!
//! It is not a node, and holds only a token with the scope `gateway`. Its `uplink` attaches it to a cluster gateway, where
//! `attachment` answers it and `forwarding` includes it in swaps. It is trusted no more than its clients:
//!
//! - the cluster gateway checks passwords, and reveals a role's keys only after a correct proof;
//! - each backend needs a ticket, which the cluster gateway issues if the access rules and the route allow it;
//! - servers seal the session state that it stores;
//! - its part in a swap has the limits of a client's open transaction.
//!
//! journal/local-gateway.md compares the designs.

mod attachment;
pub mod calls;
mod forwarding;
mod logins;
mod uplink;

use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use branchline_types::{Error, Result, ResultExt, Secret};
use tokio::net::UnixListener;

pub use self::attachment::Attachments;
use self::calls::UpdateRoutes;
pub use self::forwarding::forward_call;
pub use self::uplink::Uplink;
use self::uplink::UplinkConnector;
use crate::metrics::Metrics;
use crate::upstream::Upstream;
use crate::{Config, Gateway, control};

#[derive(clap::Args)]
pub struct LocalConfig {
    /// The client addresses of the cluster's gateways, separated by commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true, value_parser = parse_address)]
    pub gateways: Vec<String>,
    /// Port for clients, on 127.0.0.1
    #[arg(long, default_value_t = 6432, value_parser = clap::value_parser!(u16).range(1..))]
    pub port: u16,
    /// Also accept clients on the Unix socket .s.PGSQL.PORT in this directory
    #[arg(long, value_name = "DIRECTORY")]
    pub socket_directory: Option<PathBuf>,
    #[command(flatten)]
    pub gateway: Config,
}

fn parse_address(text: &str) -> Result<String> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    is_valid.then(|| text.to_owned()).ok_or_else(|| Error::invalid_input("expected HOST:PORT"))
}

/// Like PostgreSQL's, the socket is open to every user who can reach its directory.
fn bind_unix_listener(path: &Path) -> std::io::Result<UnixListener> {
    let is_socket = path.symlink_metadata().is_ok_and(|metadata| metadata.file_type().is_socket());
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err() {
        std::fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    std::fs::set_permissions(path, PermissionsExt::from_mode(0o777)).map(|()| listener)
}

/// Returns only on failure. `ca_file` has the authority of the cluster gateways' certificates.
pub async fn run_local_gateway(config: LocalConfig, token: Secret, ca_file: Option<PathBuf>) -> Result<()> {
    let LocalConfig { gateways, port, socket_directory, gateway: config } = config;
    if config.client_tls_certificate_file.is_some()
        || config.client_tls_key_file.is_some()
        || config.route_domain.is_some()
    {
        return Err(Error::invalid_input(
            "a local gateway offers no TLS to its clients, so it takes no certificate and no route domain",
        ));
    }
    let connector = UplinkConnector::new(gateways, token, ca_file.as_deref(), config.allow_plaintext)?;
    // Until it can serve, it refuses connections instead of leaving them unanswered.
    let first_stream = connector.attach_first().await?;
    let listener =
        TcpListener::bind((Ipv4Addr::LOCALHOST, port)).add_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
    let socket_path = socket_directory.map(|directory| directory.join(format!(".s.PGSQL.{port}")));
    let bind_path =
        |path: PathBuf| bind_unix_listener(&path).add_context(|| format!("cannot listen on {}", path.display()));
    let unix_listener = socket_path.map(bind_path).transpose()?;

    let uplink = Arc::new(Uplink::new(&config));
    let metrics = Metrics::register_in(&mut Default::default());
    let gateway = Gateway::create(config, Upstream::Uplink(uplink.clone()), None, metrics);
    let build_router = || {
        let uplink = uplink.clone();
        control::build_router(gateway.clone()).add_handler(move |gateway, call: UpdateRoutes| {
            let database = call.database;
            uplink.apply_updates(call);
            gateway.record_route_change(database);
            std::future::ready(Ok(()))
        })
    };
    tokio::select! {
        result = gateway.accept_clients(listener, unix_listener) => result,
        never = uplink.maintain_link(&connector, first_stream, build_router) => match never {},
    }
}
