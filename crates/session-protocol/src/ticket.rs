//! A cluster gateway's permission for a local gateway to open backends.

use branchline_types::Timestamp;
use serde::{Deserialize, Serialize};

use crate::SessionKey;

const CONTEXT: &str = "ticket";

/// It shows that the access rules allow a login, and that its route is genuine. The server still checks the password.
#[derive(Serialize, Deserialize)]
pub struct Ticket {
    pub expires_at: Timestamp,
    pub role: Vec<u8>,
    /// Empty for physical replication.
    pub database: Vec<u8>,
    /// The startup parameters that must directly precede the ticket, where they override all others.
    pub settings: Vec<(String, String)>,
    /// Seals the session's state. It is the same for every backend of this role, database and route.
    pub state_key: SessionKey,
}

impl Ticket {
    /// Only the servers of the branch that has `branch_key` can read the result.
    pub fn format_sealed(&self, branch_key: &SessionKey) -> String {
        hex::encode(branch_key.seal_value(&CONTEXT, self))
    }

    pub fn parse_sealed(text: &[u8], branch_key: &SessionKey) -> Option<Self> {
        branch_key.unseal_value(&CONTEXT, &hex::decode(text).ok()?)
    }
}
