//! The alert rules and the dashboard refer only to metrics that the nodes export.

use branchline_local_cluster::Role;

use crate::harness::{TestCluster, wait_until};

const RULES: &str = include_str!("../../../../deploy/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

#[tokio::test]
async fn every_metric_of_an_alert_or_panel_is_exported() {
    let cluster = TestCluster::start_with_arguments(&["--tls"]).await;
    cluster.create_database("shop", &[]).await;
    cluster.run_json(&["endpoint", "update", "shop", "reads", "--replicas=1"]).await;
    let _client = cluster.connect_to_branch("shop").await;
    let text = format!("{RULES}{}", serde_json::from_str::<serde_json::Value>(DASHBOARD).unwrap());
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let metrics: Vec<_> = words.filter(|word| word.starts_with("branchline_")).collect();
    assert!(!metrics.is_empty());
    for metric in metrics {
        wait_until(&format!("a node exports {metric}"), async || {
            let mut samples = Vec::new();
            for role in [Role::Controller, Role::LogServer, Role::PageServer, Role::ComputeAgent, Role::Gateway] {
                samples.extend(cluster.read_samples(role, metric).await);
            }
            !samples.is_empty()
        })
        .await;
    }
}
