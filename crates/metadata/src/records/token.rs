//! What compute agents and gateways know of API tokens.

use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::define_record;

/// Exists exactly as long as one API token, whose branch logins are valid until then or `expires_at`. Controllers write it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenGrantRecord {
    /// A new token of the same name has another ID.
    pub id: u64,
    #[serde(default)]
    pub expires_at: Option<Timestamp>,
}
define_record!(TokenGrantRecord, "token-grants", String, |grant| grant.id.to_string());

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
