//! Finds the settings in which a running server differs from one that would start with its configuration files.

use branchline_types::Result;
use serde::Deserialize;
use tokio_postgres::Client;

use crate::admin::query_json;

/// Reading the files marks the settings that no reload has seen.
const PENDING_SETTINGS_SQL: &str = "SELECT to_json(ARRAY(
    SELECT json_build_object('name', name, 'is_managed', source = 'command line') FROM pg_show_all_settings()
    WHERE (SELECT count(*) >= 0 FROM pg_show_all_file_settings()) AND pending_restart))";

/// A setting that only a restart would change.
#[derive(Deserialize)]
pub struct PendingSetting {
    pub name: String,
    /// The agent has overridden the files' value.
    pub is_managed: bool,
}

pub async fn list_pending_settings(session: &Client) -> Result<Vec<PendingSetting>> {
    query_json(session, PENDING_SETTINGS_SQL).await
}
