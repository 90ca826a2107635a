//! Credentials, and the first frame of a connection.

use std::time::Duration;

use branchline_types::{BranchId, Error, Result, Secret};
use serde::{Deserialize, Serialize};

const PROTOCOL_VERSION: u32 = 1;
pub(crate) const MAX_HELLO_BYTES: usize = 512;
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// What the holder of a credential may reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    Node,
    /// A compute, which runs users' code.
    Branch(BranchId),
}

impl Scope {
    pub fn check_branch(self, branch: BranchId) -> Result<()> {
        match self {
            Self::Branch(permitted) if permitted != branch => {
                Err(Error::unauthorized(format!("the credential of branch {permitted} cannot reach branch {branch}")))
            }
            _ => Ok(()),
        }
    }
}

/// A scope signed with the cluster secret. It does not reveal the secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credential {
    pub scope: Scope,
    pub token: Secret,
}

fn sign_scope(cluster_secret: &Secret, scope: Scope) -> blake3::Hash {
    let key = blake3::derive_key("branchline credential v1", cluster_secret.expose_value().as_bytes());
    blake3::keyed_hash(&key, &postcard::to_stdvec(&scope).expect("a scope serializes into memory"))
}

impl Credential {
    pub fn issue(cluster_secret: &Secret, scope: Scope) -> Self {
        Self { scope, token: Secret::new(sign_scope(cluster_secret, scope).to_hex().as_str()) }
    }

    pub fn verify_token(&self, cluster_secret: &Secret) -> Result<Scope> {
        // `blake3::Hash` compares in constant time.
        match blake3::Hash::from_hex(self.token.expose_value()) {
            Ok(token) if token == sign_scope(cluster_secret, self.scope) => Ok(self.scope),
            _ => Err(Error::unauthorized("the credential was not issued with this cluster's secret")),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    protocol_version: u32,
    credential: Credential,
}

impl Hello {
    pub fn new(credential: &Credential) -> Self {
        Self { protocol_version: PROTOCOL_VERSION, credential: credential.clone() }
    }

    pub fn verify_client(self, cluster_secret: &Secret) -> Result<Scope> {
        if self.protocol_version != PROTOCOL_VERSION {
            let version = self.protocol_version;
            return Err(Error::invalid_input(format!("protocol_version={version} is not {PROTOCOL_VERSION}")));
        }
        self.credential.verify_token(cluster_secret)
    }
}
