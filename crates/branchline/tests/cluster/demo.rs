//! `branchline demo`, which verifies its own results.

use tokio::process::Command;

use crate::harness::{PROGRAM, acquire_cluster_permit, capture_output};

#[tokio::test]
async fn demo_passes_its_checks_and_leaves_no_files() {
    let _permit = acquire_cluster_permit().await;
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["demo", "--json", "--size=10MB", "--rate=300"]).env("TMPDIR", directory.path());
    let output = capture_output(&mut command).await;
    assert_eq!(output.exit_code, Some(0), "{}{}", output.stdout, output.stderr);
    let report: serde_json::Value = serde_json::from_str(&output.stdout).unwrap();
    for stage in ["restore", "revert", "swap"] {
        assert!(report[stage]["verified_order_count"].as_u64().unwrap() > 0, "{report}");
    }
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}
