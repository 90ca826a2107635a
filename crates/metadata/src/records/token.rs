//! What compute agents and gateways know of API tokens.

use std::collections::BTreeMap;

use branchline_types::{Secret, Timestamp};
use serde::{Deserialize, Serialize};

use crate::define_record;

/// Exists exactly as long as one API token, whose branch logins are valid until then or `expires_at`. Controllers write it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenGrantRecord {
    /// A new token of the same name has another ID.
    pub id: u64,
    #[serde(default)]
    pub expires_at: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub storage_limit: Option<StorageLimit>,
}
define_record!(TokenGrantRecord, "token-grants", String, |grant| grant.id.to_string());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StorageLimit {
    pub token_name: String,
    pub max_bytes: u64,
    /// While it is true, the servers of the token's branches refuse writes.
    pub is_exceeded: bool,
}

/// The passwords of one token on one of its branches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenLogins {
    /// The logins last as long as this `TokenGrantRecord`.
    pub grant_id: u64,
    /// Changes with the passwords, and does not reveal them.
    pub password_id: String,
    pub owner_verifier: Secret,
    /// The SCRAM verifiers of the application's roles, by name.
    pub role_verifiers: BTreeMap<String, Secret>,
}

/// Exists exactly as long as an API token with the scope `gateway`. Controllers write it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayTokenRecord {
    pub name: String,
    /// BLAKE3 of the whole token, in hexadecimal.
    pub hash: String,
    /// Names of the databases that the token reaches. Empty means all.
    pub databases: Vec<String>,
    pub expires_at: Option<Timestamp>,
}
define_record!(GatewayTokenRecord, "gateway-tokens", String, |token| token.hash.clone());
