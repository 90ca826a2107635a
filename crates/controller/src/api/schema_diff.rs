//! Differences between the schemas of two branches.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `POST /v1/databases/{database}/branches/{branch}/schema-diff` returns a [`SchemaDiff`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiffSchemas {
    /// The branch or template to compare with. Defaults to the parent.
    pub base: Option<String>,
    /// One PostgreSQL database. The default is all of them, and the roles.
    pub database: Option<String>,
}

/// What distinguishes the latest commit of `branch` from that of `base`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SchemaDiff {
    pub branch: String,
    pub base: String,
    pub changes: Vec<SchemaChange>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SchemaChange {
    /// The PostgreSQL database, or null for a role or a database itself.
    pub database: Option<String>,
    /// As `pg_identify_object` prints it, such as `table`, `table column` or `index`.
    pub kind: String,
    pub name: String,
    /// The definition on `base`, or null for an added object. It is not executable SQL.
    pub before: Option<String>,
    /// The definition on `branch`, or null for a removed object.
    pub after: Option<String>,
}
