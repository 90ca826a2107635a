//! The first state of a root branch.

use std::sync::Arc;

use branchline_metadata::records::DatabaseRecord;
use branchline_page_protocol::import_data_directory;
use branchline_postgres_format::WalDecoder;
use branchline_runtime::PostgresInstallation;
use branchline_types::{BranchId, Error, LogPosition, Result, Timestamp};

use crate::agent::Agent;
use crate::directory::ServerDirectory;
use crate::postmaster::DATA_DIRECTORY_ALIAS;
use crate::{run_blocking, trial_server};

const PASSWORD_PATH: &str = "../password";

/// Runs `initdb`, and imports the result into the page servers.
pub async fn initialize_branch(agent: &Agent, branch: BranchId) -> Result<LogPosition> {
    let database = agent.context.metadata.get_required::<DatabaseRecord>(&branch.get_database()).await?.value;
    if database.is_ready {
        return Err(Error::refused(format!("database {} is already initialized", database.name)));
    }
    trial_server::validate_settings(agent, &database.settings).await?;
    let directory = Arc::new(agent.create_server_directory()?);
    let (installation, new_directory) = (agent.default_installation.clone(), directory.clone());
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

    let credential = agent.context.issue_node_credential();
    let import =
        move |routes: &_| import_data_directory(routes, &credential, branch, position.lsn, &directory.get_data_path());
    agent.routes.call_page_servers(branch.get_database(), import).await?;
    Ok(position)
}

pub fn run_initdb(installation: &PostgresInstallation, directory: &ServerDirectory, options: &[String]) -> Result<()> {
    let mut command = installation.build_command("initdb");
    command.args(["--pgdata", DATA_DIRECTORY_ALIAS, "--auth=trust", "--no-sync"]).args(options);
    // Storage has its own checksums. The built-in collation provider sorts identically on every host, so a server can
    // move between C library versions without invalidating indexes.
    command.args(["--no-data-checksums", "--encoding=UTF8", "--locale=C.UTF-8", "--locale-provider=builtin"]);
    directory.run_program(command)
}

/// Returns the position after the shutdown checkpoint of a cleanly stopped data directory.
fn read_final_position(directory: &ServerDirectory) -> Result<LogPosition> {
    let control = directory.read_control_file()?;
    let wal = directory.read_wal(&control, control.checkpoint_lsn)?;
    let mut decoder = WalDecoder::new(control.checkpoint_lsn, control.segment_size);
    decoder.decode_record(&mut &wal[..])?.ok_or_else(|| Error::corruption("initdb's checkpoint is incomplete"))?;
    Ok(LogPosition { commit_time: Timestamp::now(), ..decoder.get_position() })
}
