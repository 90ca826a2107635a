//! Runs a whole cluster on one machine, with every node as its own background process on loopback.
//!
//! No supervisor stays behind: the cluster directory records the nodes, their ports and their processes, and each
//! operation reads it under a lock. Ports and credentials are chosen once, so URIs stay valid across restarts. An
//! interrupted operation can be repeated.
//!
//! ```no_run
//! # async fn run_example() -> branchline_types::Result<()> {
//! use branchline_local_cluster::{ClusterOptions, LocalCluster};
//!
//! let options = ClusterOptions::default();
//! let cluster = LocalCluster::start_cluster("/tmp/example".as_ref(), &options, &|step| println!("{step}")).await?;
//! cluster.stop_node("log-server-1").await?;
//! cluster.destroy_cluster().await
//! # }
//! ```

mod cluster;
mod etcd;
mod launch;
mod layout;
mod network;
mod process;
mod spec;

pub use cluster::{LocalCluster, NodeStatus};
pub use layout::get_default_directory;
pub use network::{run_relay, start_delayed_link};
pub use process::{Process, ProcessState, list_process_tree};
pub use spec::{ClusterOptions, Role};
