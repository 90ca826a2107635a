//! The ways in which a branch gets a new server.

use branchline_local_cluster::list_process_tree;

use crate::harness::{Signal, TestCluster, wait_until};

#[derive(Clone, Copy, Debug)]
pub enum ServerEvent {
    Swap,
    BackendCrash,
    LostHost,
    CleanStop,
}

impl ServerEvent {
    pub const ALL: [Self; 4] = [Self::Swap, Self::BackendCrash, Self::LostHost, Self::CleanStop];

    /// Returns once `branch`, which must be running, has another server.
    pub async fn replace_server(self, cluster: &TestCluster, branch: &str) {
        let old = cluster.get_compute(branch).await.unwrap();
        let node = old.node.to_string();
        match self {
            Self::Swap => drop(cluster.run_json(&["swap", branch]).await),
            Self::BackendCrash => {
                let client = cluster.connect_to_branch(branch).await;
                let pid: i32 = client.query_typed("SELECT pg_backend_pid()", &[]).await.unwrap()[0].get(0);
                list_process_tree(pid).iter().for_each(|process| process.send_signal(Signal::KILL));
            }
            Self::LostHost => cluster.erase_node(&node).await,
            Self::CleanStop => cluster.stop_node(&node).await,
        }
        if matches!(self, Self::LostHost | Self::CleanStop) {
            cluster.start_node(&node).await;
        }
        let has_new_server = async || cluster.get_compute(branch).await.is_some_and(|compute| compute.pid != old.pid);
        wait_until("the branch has a new server", has_new_server).await;
    }
}
