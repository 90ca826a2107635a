//! Removes the `ALTER SYSTEM` settings that a Branchline source has logged during an import.

use branchline_metadata::Metadata;
use branchline_metadata::records::DatabaseRecord;
use branchline_page_protocol::SmallFile;
use branchline_types::Result;

use crate::admin::{AdminSessions, convert_sql_error, query_json};
use crate::settings::AUTO_CONFIGURATION_PATH;

/// Keeps the source's settings from a server that starts before the cutover has published `database`. The line that replaces
/// them makes `reset_source_settings` run, and lets it succeed.
pub async fn replace_source_settings(
    metadata: &Metadata,
    database: &DatabaseRecord,
    files: &mut [SmallFile],
) -> Result<()> {
    // `database` is from a cache, which can be older than the publication.
    if !database.is_ready
        && let Some(file) = files.iter_mut().find(|file| file.path == AUTO_CONFIGURATION_PATH)
        && !metadata.get_required::<DatabaseRecord>(&database.id).await?.is_ready
    {
        file.contents = b"allow_alter_system = on\n".to_vec();
    }
    Ok(())
}

/// Logs an empty file for the later servers.
pub async fn reset_source_settings(admin: &AdminSessions) -> Result<()> {
    let session = admin.open_session().await?;
    let query = format!(
        "SELECT to_json(EXISTS (SELECT FROM pg_file_settings WHERE sourcefile LIKE '%/{AUTO_CONFIGURATION_PATH}'))"
    );
    if query_json(&session, &query).await? {
        for statement in ["ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()"] {
            session.batch_execute(statement).await.map_err(convert_sql_error)?;
        }
    }
    Ok(())
}
