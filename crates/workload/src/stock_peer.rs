//! The stock PostgreSQL server that benchmarks compare with, and its synchronous standbys.

use std::fs::{self, Permissions};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use branchline_local_cluster::start_delayed_link;
use branchline_runtime::{StockServer, install_postgres, run_command};
use branchline_types::{Error, Result, parse_duration};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

/// Stock PostgreSQL keeps its defaults for durability. These spare it small buffers and frequent checkpoints.
const SETTINGS: [(&str, &str); 3] = [("shared_buffers", "1GB"), ("max_wal_size", "8GB"), ("max_connections", "500")];
const REPLAY_TIMEOUT: Duration = Duration::from_secs(600);
const REPLAY_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct StockArguments {
    /// A setting of the stock server.
    #[arg(long, value_name = "SETTING=VALUE")]
    stock_set: Vec<String>,
    /// Standbys of the stock server, one of which must flush each commit. Two give Branchline's durability.
    #[arg(long, value_name = "COUNT", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..=8))]
    stock_standbys: u8,
    /// Round-trip time from the stock server to its clients and standbys, like `cluster up --link-delay`.
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    stock_link_delay: Option<Duration>,
}

/// Its servers are stopped and deleted on drop.
pub struct StockPeer {
    primary: StockServer,
    standbys: Vec<StockServer>,
    pub uri: String,
}

/// Gives the stopped `server` a self-signed certificate, and returns the URI parameters that verify it.
fn install_certificate(server: &StockServer) -> Result<String> {
    let certificate = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).map_err(Error::internal)?;
    let [certificate_path, key_path] = ["server.crt", "server.key"].map(|name| server.get_data_directory().join(name));
    fs::write(&certificate_path, certificate.cert.pem())?;
    fs::write(&key_path, certificate.signing_key.serialize_pem())?;
    fs::set_permissions(key_path, Permissions::from_mode(0o600))?;
    let encoded_path = utf8_percent_encode(&certificate_path.to_string_lossy(), NON_ALPHANUMERIC).to_string();
    Ok(format!("?sslmode=verify-full&sslrootcert={encoded_path}"))
}

/// Returns a URI of `server` whose connections have `round_trip_time`.
fn delay_connections(server: &StockServer, round_trip_time: Duration) -> Result<String> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, server.get_port()));
    Ok(server.get_uri().replace(&address.to_string(), &start_delayed_link(address, round_trip_time)?.to_string()))
}

fn start_standby(
    primary: &StockServer,
    delayed_uri: Option<&str>,
    index: u8,
    settings: &[(&str, &str)],
) -> Result<StockServer> {
    let standby = StockServer::create(primary.get_installation().clone())?;
    let mut backup = primary.build_client_command("pg_basebackup");
    backup.args(delayed_uri.map(|uri| format!("--dbname={uri}?sslmode=disable")));
    // The slot keeps the WAL that a lagging standby still needs.
    backup.args(["--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--create-slot"]);
    run_command(backup.arg(format!("--slot=standby_{index}")).arg("--pgdata").arg(standby.get_data_directory()))?;
    standby.start_server(settings)?;
    Ok(standby)
}

impl StockPeer {
    /// `uses_tls` applies to clients. Without a link delay, standbys replicate over a Unix socket, which favors the peer.
    pub fn start(arguments: &StockArguments, uses_tls: bool) -> Result<Self> {
        let mut settings = SETTINGS.to_vec();
        settings.extend(uses_tls.then_some(("ssl", "on")));
        settings.extend((arguments.stock_standbys > 0).then_some(("synchronous_standby_names", "ANY 1 (*)")));
        for setting in &arguments.stock_set {
            let build_error = || Error::invalid_input(format!("--stock-set {setting:?} is not SETTING=VALUE"));
            settings.push(setting.split_once('=').ok_or_else(build_error)?);
        }
        let primary = StockServer::create(install_postgres()?)?;
        // PostgreSQL's default. Creating a segment delays commits, so smaller ones would handicap the peer.
        primary.run_initdb(&["--wal-segsize=16"])?;
        let tls_parameters = if uses_tls { install_certificate(&primary)? } else { String::new() };
        let delayed_uri = arguments.stock_link_delay.map(|delay| delay_connections(&primary, delay)).transpose()?;
        let uri = delayed_uri.clone().unwrap_or_else(|| primary.get_uri()) + &tls_parameters;
        primary.start_server(&settings)?;
        let standbys = (0..arguments.stock_standbys)
            .map(|index| start_standby(&primary, delayed_uri.as_deref(), index, &settings));
        Ok(Self { standbys: standbys.collect::<Result<_>>()?, primary, uri })
    }

    pub fn write_checkpoint(&self) -> Result<()> {
        self.primary.run_sql("CHECKPOINT").map(drop)
    }

    /// Returns once every standby has replayed the current WAL, so that replay takes no CPU from the next measurement.
    pub async fn wait_for_replay(&self) -> Result<()> {
        let lsn = self.primary.run_sql("SELECT pg_current_wal_flush_lsn()")?;
        let query = format!("SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '{lsn}'");
        let deadline = Instant::now() + REPLAY_TIMEOUT;
        while self.primary.run_sql(&query)? != self.standbys.len().to_string() {
            if Instant::now() > deadline {
                return Err(Error::unavailable(format!("a stock standby did not replay {lsn} in {REPLAY_TIMEOUT:?}")));
            }
            tokio::time::sleep(REPLAY_POLL_INTERVAL).await;
        }
        Ok(())
    }
}
