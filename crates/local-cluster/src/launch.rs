//! Command lines and configuration of the nodes. Secrets travel in private files or the environment, never in arguments.

use std::path::Path;
use std::process::Command;

use branchline_certificates::{Authority, DEFAULT_VALIDITY};
use branchline_runtime::{ServicePrograms, write_private_file};
use branchline_types::{Error, Result};
use toml::{Table, Value};

use crate::layout::{LOOPBACK_HOST, Layout, PRIVATE_MODE, create_directory};
use crate::network::SERVER_PORTS;
use crate::spec::{ClusterSpec, NodeSpec, Role};

/// Writes the files that `serve` and the API's clients read.
pub(crate) fn write_node_files(spec: &ClusterSpec, layout: &Layout) -> Result<()> {
    let mut sections = spec.settings.clone();
    let token_file = Value::try_from(layout.get_token_path()).map_err(Error::invalid_input)?;
    sections.entry("controller".to_owned()).or_default().insert("token_file".to_owned(), token_file);
    sections.insert("etcd".to_owned(), Table::try_from(spec.build_etcd_config()).map_err(Error::internal)?);
    let object_store = Table::try_from(spec.build_object_store_config(layout)).map_err(Error::internal)?;
    sections.insert("object_store".to_owned(), object_store);
    if spec.has_tls {
        let authority = Authority::open_or_create(&layout.get_authority_directory())?;
        let addresses = spec.nodes.iter().filter_map(|node| spec.get_relayed_addresses(node));
        let hosts = addresses.fold(LOOPBACK_HOST.to_owned(), |hosts, (_, host)| format!("{hosts},{host}"));
        let files = authority.create_certificate(&hosts.parse()?, DEFAULT_VALIDITY)?;
        sections.insert("tls".to_owned(), Table::try_from(files).map_err(Error::invalid_input)?);
    }
    let mut config = Table::try_from(sections).map_err(Error::internal)?;
    config.insert("cluster_secret".to_owned(), spec.cluster_secret.expose_value().into());
    let header = "# Each `branchline cluster up` rewrites this file. Change it with `cluster up --set`.";
    write_private_file(&layout.get_config_path(), &format!("{header}\n{config}"))?;
    write_private_file(&layout.get_token_path(), spec.api_token.expose_value())
}

/// Runs this executable's `serve` command.
pub(crate) fn build_serve_command(
    spec: &ClusterSpec,
    layout: &Layout,
    node: &NodeSpec,
    data_directory: &Path,
) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["serve", &node.role.to_string(), "--name", &node.name]);
    command.arg("--config").arg(layout.get_config_path()).arg("--data-directory").arg(data_directory);
    command.args(["--control-port", &node.control_port.to_string(), "--data-port", &node.data_port.to_string()]);
    command.args(["--failure-domain", &spec.get_failure_domain(node)]);
    if let Some((listen_address, advertised_address)) = spec.get_relayed_addresses(node) {
        let is_public = matches!(node.role, Role::Gateway | Role::Controller);
        let host = if is_public { LOOPBACK_HOST } else { &advertised_address };
        command.args(["--listen-address", &listen_address, "--advertise-host", host]);
        if node.role == Role::ComputeAgent {
            command.arg(format!("--server-ports={}-{}", SERVER_PORTS.start(), SERVER_PORTS.end()));
        }
    }
    // A proxy could not reach this machine's loopback addresses.
    command.env("NO_PROXY", "127.0.0.1").env_remove("no_proxy");
    // A local cluster never uses the machine's cloud role, even if its configuration loses the static key.
    command.env("AWS_EC2_METADATA_DISABLED", "true").env_remove("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI");
    command.env_remove("AWS_CONTAINER_CREDENTIALS_FULL_URI").env_remove("AWS_ROLE_ARN");
    Ok(command)
}

pub(crate) fn build_minio_command(
    programs: &ServicePrograms,
    spec: &ClusterSpec,
    layout: &Layout,
    node: &NodeSpec,
    data_directory: &Path,
) -> Result<Command> {
    if let Some(files) = spec.get_tls_files(layout) {
        // MinIO looks for these names under its home directory.
        let directory = data_directory.join(".minio/certs");
        create_directory(&directory, PRIVATE_MODE)?;
        std::fs::copy(files.certificate_file, directory.join("public.crt"))?;
        std::fs::copy(files.key_file, directory.join("private.key"))?;
    }
    let mut command = Command::new(&programs.minio);
    // MinIO always listens on 127.0.0.1 too, so behind the relay it changes its port and not its address.
    let port = if spec.network.is_some() { node.data_port } else { node.control_port };
    command.args(["server", "--quiet", "--address", &format!("127.0.0.1:{port}")]);
    command.arg(data_directory.join("objects")).env_clear().env("HOME", data_directory).envs([
        ("MINIO_ROOT_USER", crate::spec::OBJECT_STORE_KEY_ID),
        ("MINIO_ROOT_PASSWORD", spec.object_store_key.expose_value()),
        ("MINIO_BROWSER", "off"),
        ("MINIO_UPDATE", "off"),
        ("MINIO_CALLHOME_ENABLE", "off"),
        // Allows the root file system, and avoids preallocating gigabytes of buffers.
        ("MINIO_CI_CD", "on"),
        ("MINIO_SCANNER_SPEED", "slowest"),
        // By default, deleted objects occupy the disk for another five minutes.
        ("MINIO_API_DELETE_CLEANUP_INTERVAL", "10s"),
    ]);
    Ok(command)
}

pub(crate) fn build_relay_command(layout: &Layout) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["cluster", "relay", "--cluster-dir"]).arg(&layout.root);
    Ok(command)
}
