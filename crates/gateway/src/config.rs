//! The operator's settings.

use std::num::NonZeroUsize;
use std::path::PathBuf;

use serde::Deserialize;

/// See journal/gateway-forwarding.md.
const CORES_PER_THREAD: NonZeroUsize = NonZeroUsize::new(4).unwrap();

#[derive(Clone, Debug, Deserialize, clap::Args)]
#[group(skip)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// PEM certificate chain for clients' TLS. The default is the node's own.
    #[arg(long, value_name = "FILE")]
    pub client_tls_certificate_file: Option<PathBuf>,
    /// PEM private key of that certificate.
    #[arg(long, value_name = "FILE")]
    pub client_tls_key_file: Option<PathBuf>,
    /// Route TLS clients by host name: DATABASE.DOMAIN, DATABASE--ENDPOINT.DOMAIN or DATABASE--branch--BRANCH.DOMAIN.
    #[arg(long, value_name = "DOMAIN")]
    pub route_domain: Option<String>,
    /// Accept clients of other machines without TLS, and use none to servers. It saves CPU, and is off because queries
    /// and results are then readable on the network. Turn it on in a network that is already encrypted.
    // See journal/gateway-tls.md.
    #[arg(long)]
    pub allow_plaintext: bool,
    /// Most client connections at one time.
    #[arg(long, default_value_t = Self::default().max_connections)]
    pub max_connections: u32,
    /// Largest protocol message from a client. Messages stream through, so memory does not depend on it.
    #[arg(long, default_value_t = Self::default().max_message_bytes)]
    pub max_message_bytes: usize,
    /// Time for a client to send its startup packet, and again to authenticate.
    #[arg(long, default_value_t = Self::default().login_timeout_seconds)]
    pub login_timeout_seconds: u32,
    /// Time that a client waits for its branch to have a running server.
    #[arg(long, default_value_t = Self::default().server_timeout_seconds)]
    pub server_timeout_seconds: u32,
    /// Connections of one endpoint with replicas that may use production's primary while no replica is available. The
    /// others take turns.
    #[arg(long, default_value_t = Self::default().max_fallback_connections)]
    pub max_fallback_connections: usize,
    /// Most threads that forward messages. The default is one for every 4 cores.
    #[arg(long, default_value_t = Self::default().forwarding_threads)]
    pub forwarding_threads: NonZeroUsize,
    /// A thread that is busier passes connections to another. Higher values use less CPU and add latency; 0 spreads
    /// connections over all threads.
    #[arg(long, default_value_t = Self::default().max_thread_utilization_percent)]
    pub max_thread_utilization_percent: u8,
    /// Bind each forwarding thread to its own CPU, counting down from the last. On a busy host it gave statement-at-a-time
    /// clients 1.3 to 1.7 times the throughput. It is off because two gateways, or two containers, would select the same
    /// CPUs. Turn it on for a host's only gateway if the host also runs servers or clients.
    // See journal/gateway-forwarding.md.
    #[arg(long)]
    pub pin_threads: bool,
    /// After this many round trips, a client without TLS exchanges messages directly with a backend on this host, until
    /// its connection must move. 0 forwards every message.
    // See journal/socket-loans.md.
    #[arg(long, default_value_t = Self::default().socket_loan_threshold)]
    pub socket_loan_threshold: u32,
}

impl Default for Config {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        Self {
            client_tls_certificate_file: None,
            client_tls_key_file: None,
            route_domain: None,
            allow_plaintext: false,
            max_connections: 10_000,
            max_message_bytes: 1 << 30,
            login_timeout_seconds: 15,
            server_timeout_seconds: 60,
            max_fallback_connections: 8,
            forwarding_threads: core_count.div_ceil(CORES_PER_THREAD),
            max_thread_utilization_percent: 60,
            pin_threads: false,
            socket_loan_threshold: 16,
        }
    }
}
