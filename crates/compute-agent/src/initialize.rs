//! The first state of a root branch.

use std::sync::Arc;

use branchline_metadata::records::DatabaseRecord;
use branchline_page_protocol::{ImportId, import_data_directory};
use branchline_postgres_format::WalDecoder;
use branchline_runtime::PostgresInstallation;
use branchline_types::{BranchId, Error, LogPosition, Result};

use crate::blocking::run_blocking;
use crate::cluster_client::ClusterClient;
use crate::directory::{DirectoryAllocator, ServerDirectory};
use crate::installation::run_initdb;
use crate::trial_server;

const PASSWORD_PATH: &str = "../password";

/// Runs `initdb`, and imports the result into the page servers.
pub async fn initialize_branch(
    cluster: &ClusterClient,
    directories: &DirectoryAllocator,
    installation: &PostgresInstallation,
    branch: BranchId,
) -> Result<LogPosition> {
    let database = cluster.context.metadata.get_required::<DatabaseRecord>(&branch.get_database()).await?.value;
    if database.is_ready {
        return Err(Error::refused(format!("database {} is already initialized", database.name)));
    }
    trial_server::validate_settings(directories, installation, &database.settings, database.wal_segment_bytes).await?;
    let directory = Arc::new(directories.create_directory()?);
    let installation = installation.clone();
    let new_directory = directory.clone();
    let position = run_blocking(move || {
        let DatabaseRecord { superuser, superuser_password, wal_segment_bytes, .. } = database;
        new_directory.write_file(PASSWORD_PATH, superuser_password.expose_value().as_bytes())?;
        let options = [
            format!("--pwfile={PASSWORD_PATH}"),
            format!("--username={superuser}"),
            format!("--wal-segsize={}", wal_segment_bytes >> 20),
        ];
        run_initdb(&installation, &new_directory, &options)?;
        read_final_position(&new_directory)
    })
    .await?;

    let credential = cluster.context.issue_node_credential();
    let id = ImportId(rand::random());
    let import = move |routes: &_| {
        import_data_directory(routes, &credential, branch, position.lsn, id, &directory.get_data_path())
    };
    cluster.routes.exclude_replicas().call_page_servers(branch.get_database(), import).await?;
    Ok(position)
}

/// Returns the position after the shutdown checkpoint of a cleanly stopped data directory.
fn read_final_position(directory: &ServerDirectory) -> Result<LogPosition> {
    let control = directory.read_control_file()?;
    let wal = directory.read_wal(&control, control.checkpoint_lsn)?;
    let mut decoder = WalDecoder::new(control.checkpoint_lsn, control.segment_size);
    decoder.decode_record(&mut &wal[..])?.ok_or_else(|| Error::corruption("initdb's checkpoint is incomplete"))?;
    Ok(decoder.get_position())
}
