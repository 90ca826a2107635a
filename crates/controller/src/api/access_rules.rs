//! Which clients may log in to a database.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// `GET` and `PUT /v1/databases/{database}/access-rules`. `PUT` returns once the gateways apply the rules.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessRulesText {
    /// In the format of `pg_hba.conf`. Null admits every role with its password, from every address.
    // The attribute makes the field mandatory, so that an empty body does not remove the rules.
    #[serde(deserialize_with = "Option::deserialize")]
    pub rules: Option<String>,
}
