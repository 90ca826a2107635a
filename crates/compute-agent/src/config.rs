//! The agent's command-line and file options.

use std::path::PathBuf;
use std::time::Duration;

use branchline_metadata::records::Pool;
use serde::Deserialize;

use crate::isolation::PortRange;

#[derive(Clone, Debug, Default, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
#[group(id = "compute-agent")]
pub struct Config {
    /// Stock PostgreSQL 18 installation for servers that name none [default: the pinned release]
    #[arg(long, value_name = "DIRECTORY")]
    pub postgres_directory: Option<PathBuf>,
    /// Memory for the page caches of servers other than test branches; caches beyond it go to disk [default: a quarter of the memory]
    #[arg(long, value_name = "MEGABYTES")]
    pub cache_memory_megabytes: Option<u32>,
    /// Ports of the servers, one each and two during a swap [default: 7500-7999; any free port on loopback]
    #[arg(long, value_name = "FIRST-LAST")]
    pub server_ports: Option<PortRange>,
    /// Which servers this host runs: those of test branches, all others (production), or any
    #[arg(long, value_name = "any|production|test", default_value_t)]
    pub pool: Pool,
    /// Time between the checkpoints of an import's copy, which an interruption repeats [default: 30000]
    #[arg(long, value_name = "MILLISECONDS")]
    pub import_checkpoint_millis: Option<u64>,
}

impl Config {
    pub(crate) fn get_import_checkpoint_interval(&self) -> Duration {
        Duration::from_millis(self.import_checkpoint_millis.unwrap_or(30_000))
    }
}
