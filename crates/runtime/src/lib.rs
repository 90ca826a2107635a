//! Pinned builds of PostgreSQL, etcd and an S3 server, and the means to run them on this machine.
//!
//! An installation is verified against the SHA-256 hashes in `locks/`, and is either complete or absent, whatever the
//! number of concurrent callers and wherever one is interrupted. PostgreSQL refuses to run as root, so a root process
//! runs it as `nobody`. Every function blocks, and may be called inside an asynchronous runtime.
//!
//! ```
//! let server = branchline_runtime::StockServer::start_new(&[("work_mem", "7MB")])?;
//! assert_eq!(server.run_sql("SHOW work_mem")?, "7MB");
//! # Ok::<(), branchline_types::Error>(())
//! ```

mod cache;
mod install;
mod ports;
mod postgres;
mod private_file;
mod process;
mod stock_server;

pub use cache::RUNTIME_DIRECTORY_VARIABLE;
pub use install::{ServicePrograms, install_postgres, install_previous_postgres, install_services};
pub use ports::reserve_ports;
pub use postgres::{
    PostgresInstallation, create_postgres_temp_directory, get_postgres_user, is_reachable_by_postgres_user,
    transfer_to_postgres_user, transfer_to_user,
};
pub use private_file::write_private_file;
pub use process::{CleanupGuard, run_command};
pub use stock_server::{StockServer, StopMode};

/// Returns 192 random bits as hexadecimal text, which needs no escaping in a URI or a configuration file.
pub fn generate_secret() -> branchline_types::Secret {
    branchline_types::Secret::new(hex::encode(rand::random::<[u8; 24]>()))
}
