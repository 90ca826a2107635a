//! The members of the local etcd cluster.

use std::path::Path;
use std::process::Command;

use branchline_runtime::{ServicePrograms, run_command};
use branchline_types::{Error, Result};

use crate::layout::{LOOPBACK_HOST, Layout};
use crate::spec::{ClusterSpec, NodeSpec, Role};

pub(crate) fn build_etcd_command(
    programs: &ServicePrograms,
    spec: &ClusterSpec,
    layout: &Layout,
    node: &NodeSpec,
    data_directory: &Path,
) -> Command {
    let peers: Vec<String> =
        spec.list_nodes(Role::Etcd).map(|peer| format!("{}={}", peer.name, spec.get_peer_url(peer))).collect();
    let initial_state = if spec.is_etcd_bootstrapped && peers.len() > 1 { "existing" } else { "new" };
    let listen_host = spec.get_relayed_addresses(node).map_or(LOOPBACK_HOST.to_owned(), |(host, _)| host);
    let mut command = Command::new(&programs.etcd);
    command.env_clear().arg("--data-dir").arg(data_directory).args([
        format!("--name={}", node.name),
        format!("--listen-client-urls={}", spec.get_control_url(node).replace(LOOPBACK_HOST, &listen_host)),
        format!("--advertise-client-urls={}", spec.get_control_url(node)),
        format!("--listen-peer-urls={}", spec.get_peer_url(node).replace(LOOPBACK_HOST, &listen_host)),
        format!("--initial-advertise-peer-urls={}", spec.get_peer_url(node)),
        format!("--initial-cluster={}", peers.join(",")),
        format!("--initial-cluster-state={initial_state}"),
    ]);
    command.args(["--logger=zap", "--log-level=warn", "--pre-vote"]);
    command.args(["--auto-compaction-mode=periodic", "--auto-compaction-retention=5m"]);
    // The password is 192 random bits, so a slow hash adds nothing.
    command.arg("--bcrypt-cost=4");
    if let Some(files) = spec.get_tls_files(layout) {
        for prefix in ["--", "--peer-"] {
            command.arg(format!("{prefix}client-cert-auth"));
            command.arg(format!("{prefix}trusted-ca-file")).arg(&files.ca_file);
            command.arg(format!("{prefix}cert-file")).arg(&files.certificate_file);
            command.arg(format!("{prefix}key-file")).arg(&files.key_file);
        }
    }
    command
}

/// Tells whether `node` lost its Raft log. It would have forgotten its votes, so it may rejoin only as a new member.
pub(crate) fn is_member_erased(spec: &ClusterSpec, node: &NodeSpec, data_directory: &Path) -> bool {
    let is_replicated = node.role == Role::Etcd && spec.list_nodes(Role::Etcd).count() > 1;
    is_replicated && spec.is_etcd_bootstrapped && !data_directory.join("member/wal").exists()
}

/// Registers `node` as a new member in place of its old identity. It needs a quorum of the others, and is repeatable.
pub(crate) fn replace_member(
    programs: &ServicePrograms,
    spec: &ClusterSpec,
    layout: &Layout,
    node: &NodeSpec,
) -> Result<()> {
    let mut config = spec.build_etcd_config();
    config.endpoints.retain(|endpoint| *endpoint != spec.get_control_url(node));
    let run_member_command = |arguments: &[&str]| {
        let mut command = Command::new(programs.etcd.with_file_name("etcdctl"));
        command.env_clear().env("ETCDCTL_USER", format!("{}:{}", config.user, config.password.expose_value()));
        if let Some(files) = spec.get_tls_files(layout) {
            command.arg("--cacert").arg(files.ca_file).arg("--cert").arg(files.certificate_file);
            command.arg("--key").arg(files.key_file);
        }
        command.args(["--endpoints", &config.endpoints.join(","), "member"]).args(arguments);
        run_command(&mut command).map_err(Error::unavailable)
    };
    // Each line is: ID, status, name, peer URL, client URL.
    let members = run_member_command(&["list"])?;
    let peer_url = spec.get_peer_url(node);
    match members.lines().map(|line| line.split(", ").collect::<Vec<_>>()).find(|fields| fields.contains(&&*peer_url)) {
        Some(fields) if fields[1] == "unstarted" => return Ok(()),
        Some(fields) => drop(run_member_command(&["remove", fields[0]])?),
        None => {}
    }
    run_member_command(&["add", &node.name, "--peer-urls", &peer_url]).map(drop)
}
