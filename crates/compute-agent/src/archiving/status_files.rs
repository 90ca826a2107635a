//! The files in `pg_wal/archive_status`. `pg_backup_stop` waits for them, and checkpoints keep a segment until its
//! file says that it is done.

use branchline_types::Result;

use crate::directory::ServerDirectory;

const STATUS_DIRECTORY: &str = "pg_wal/archive_status";

fn format_status_path(name: &str, status: &str) -> String {
    format!("{STATUS_DIRECTORY}/{name}.{status}")
}

pub fn list_ready_names(directory: &ServerDirectory) -> Result<Vec<String>> {
    let names = directory.list_file_names(STATUS_DIRECTORY)?;
    Ok(names.iter().filter_map(|name| Some(name.strip_suffix(".ready")?.to_owned())).collect())
}

pub fn mark_ready(directory: &ServerDirectory, name: &str) -> Result<()> {
    directory.open_for_update(&format_status_path(name, "ready"))?;
    directory.remove_file_if_present(&format_status_path(name, "done"))
}

pub fn mark_done(directory: &ServerDirectory, name: &str) -> Result<()> {
    directory.rename_file(&format_status_path(name, "ready"), &format_status_path(name, "done"))
}

/// Removes the file `name` from `pg_wal`, with its status.
pub fn remove_wal_file(directory: &ServerDirectory, name: &str) -> Result<()> {
    let paths = [format!("pg_wal/{name}"), format_status_path(name, "ready"), format_status_path(name, "done")];
    paths.iter().try_for_each(|path| directory.remove_file_if_present(path))
}
