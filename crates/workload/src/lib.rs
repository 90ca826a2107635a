//! The order workload: a benchmark that checks every answer, for Branchline and for any other PostgreSQL server.
//!
//! Each write transaction inserts an order with two lines and a shipment, and updates one stock row. Every value is a
//! function of the order's ID, so readers and the verifier know the right answer without storing it. Writers are open
//! loop: transactions are due at a fixed rate, whether or not the server keeps up.
//!
//! ```no_run
//! # use branchline_workload::*;
//! # async fn run_example(uri: &str) -> branchline_types::Result<()> {
//! load_orders(uri, 100 << 20, |_fraction| {}).await?;
//! let traffic = Traffic::start(uri, uri, &TrafficConfig::default()).await?;
//! tokio::time::sleep(std::time::Duration::from_secs(10)).await;
//! let history = traffic.stop().await;
//! println!("{}", history.summarize_writes(history.started_at..history.stopped_at));
//! verify_orders(uri, &history, None).await?;
//! # Ok(()) }
//! ```

mod bench;
mod clients;
mod connection;
mod correct_read;
mod external;
mod history;
mod load;
mod orders;
mod server_uri;
mod statistics;
mod stock_peer;
mod timeline;
mod traffic;
mod verify;

pub use bench::{BenchCommand, run_bench};
use branchline_types::{Error, Result};
pub use history::{Counters, Failure, FailureKind, Outcome, ReadRecord, TrafficHistory, WriteRecord};
pub use load::load_orders;
pub use server_uri::ServerUri;
pub use statistics::{FULL_SPEED_DURATION, Summary};
pub use traffic::{ClientMode, Traffic, TrafficConfig};
pub use verify::{Verification, verify_orders};

fn convert_error(error: tokio_postgres::Error) -> Error {
    match std::error::Error::source(&error) {
        Some(cause) => Error::unavailable(format!("{error}: {cause}")),
        None => Error::unavailable(error),
    }
}

async fn connect_client(uri: &str) -> Result<tokio_postgres::Client> {
    ServerUri::parse(uri)?.connect_client().await
}
