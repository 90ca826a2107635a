//! Command lines and configuration of the nodes. Secrets travel in private files or the environment, never in arguments.

use std::path::Path;
use std::process::Command;

use branchline_certificates::{Authority, DEFAULT_VALIDITY};
use branchline_runtime::{ServicePrograms, write_private_file};
use branchline_types::{Error, Result};
use toml::{Table, Value};

use crate::layout::{LOOPBACK_HOST, Layout, PRIVATE_MODE, create_directory};
use crate::spec::{ClusterSpec, NodeSpec};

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
        let files = authority.create_certificate(&LOOPBACK_HOST.parse()?, DEFAULT_VALIDITY)?;
        sections.insert("tls".to_owned(), Table::try_from(files).map_err(Error::invalid_input)?);
    }
    let mut config = Table::try_from(sections).map_err(Error::internal)?;
    config.insert("cluster_secret".to_owned(), spec.cluster_secret.expose_value().into());
    let header = "# Each `branchline cluster up` rewrites this file. Change it with `cluster up --set`.";
    write_private_file(&layout.get_config_path(), &format!("{header}\n{config}"))?;
    write_private_file(&layout.get_token_path(), spec.api_token.expose_value())
}

/// Runs this executable's `serve` command.
pub(crate) fn build_serve_command(layout: &Layout, node: &NodeSpec, data_directory: &Path) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["serve", &node.role.to_string(), "--name", &node.name]);
    command.arg("--config").arg(layout.get_config_path()).arg("--data-directory").arg(data_directory);
    command.args(["--control-port", &node.control_port.to_string(), "--data-port", &node.data_port.to_string()]);
    // A proxy could not reach this machine's loopback addresses.
    command.env("NO_PROXY", "127.0.0.1").env_remove("no_proxy");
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
    let config = spec.build_object_store_config(layout);
    let mut command = Command::new(&programs.minio);
    command.args(["server", "--quiet", "--address", &format!("127.0.0.1:{}", node.control_port)]);
    command.arg(data_directory.join("objects")).env_clear().env("HOME", data_directory).envs([
        ("MINIO_ROOT_USER", config.access_key_id.as_str()),
        ("MINIO_ROOT_PASSWORD", config.secret_access_key.expose_value()),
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
