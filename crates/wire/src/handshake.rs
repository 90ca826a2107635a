//! Credentials, and the first frame of a connection.

use std::time::Duration;

use branchline_types::{BranchId, DatabaseId, Error, Generation, Result, Secret};
use serde::{Deserialize, Serialize};

use crate::session::TlsSession;
use crate::tls::ClientTls;
use crate::{MAX_FRAME_BYTES, NodeTls};

const PROTOCOL_VERSION: u32 = 3;
pub(crate) const MAX_HELLO_BYTES: usize = 512;
/// A compute sends only read requests.
const MAX_BRANCH_REQUEST_BYTES: usize = 1 << 20;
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

    pub(crate) fn get_max_request_bytes(self) -> usize {
        if self == Self::Node { MAX_FRAME_BYTES } else { MAX_BRANCH_REQUEST_BYTES }
    }

    /// Checks that `token` was issued for this scope.
    pub fn verify_token(self, token: &Secret, cluster_secret: &Secret) -> Result<()> {
        // `blake3::Hash` compares in constant time.
        match blake3::Hash::from_hex(token.expose_value()) {
            Ok(token) if token == sign_scope(cluster_secret, self) => Ok(()),
            _ => Err(Error::unauthorized("the credential was not issued with this cluster's secret")),
        }
    }
}

/// A scope signed with the cluster secret. Its serialized form reveals neither that secret nor a node's key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credential {
    pub scope: Scope,
    pub token: Secret,
    tls: Option<ClientTls>,
    /// A page server refuses the connection while one of its shards of this database can be of an earlier generation.
    pub min_generation: Option<(DatabaseId, Generation)>,
}

fn sign_scope(cluster_secret: &Secret, scope: Scope) -> blake3::Hash {
    let key = blake3::derive_key("branchline credential v1", cluster_secret.expose_value().as_bytes());
    blake3::keyed_hash(&key, &postcard::to_stdvec(&scope).expect("a scope serializes into memory"))
}

impl Credential {
    /// Its connections are plaintext.
    pub fn issue(cluster_secret: &Secret, scope: Scope) -> Self {
        let token = Secret::new(sign_scope(cluster_secret, scope).to_hex().as_str());
        Self { scope, token, tls: None, min_generation: None }
    }

    /// Makes its connections use TLS. Only `Scope::Node` presents the node's certificate.
    pub fn add_tls(self, tls: Option<&NodeTls>) -> Self {
        Self { tls: tls.map(|tls| tls.build_client(self.scope == Scope::Node)), ..self }
    }

    pub(crate) fn start_session(&self, address: &str) -> Result<Option<TlsSession>> {
        self.tls.as_ref().map(|tls| TlsSession::start_client(tls, address)).transpose()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    protocol_version: u32,
    scope: Scope,
    token: Secret,
    pub min_generation: Option<(DatabaseId, Generation)>,
}

impl Hello {
    pub fn new(credential: &Credential) -> Self {
        let Credential { scope, min_generation, .. } = *credential;
        Self { protocol_version: PROTOCOL_VERSION, scope, token: credential.token.clone(), min_generation }
    }

    pub fn verify_client(&self, cluster_secret: &Secret, session: Option<&TlsSession>) -> Result<Scope> {
        if self.protocol_version != PROTOCOL_VERSION {
            let version = self.protocol_version;
            return Err(Error::invalid_input(format!("protocol_version={version} is not {PROTOCOL_VERSION}")));
        }
        if self.scope == Scope::Node && session.is_some_and(|session| !session.has_peer_certificate()) {
            return Err(Error::unauthorized("a node's credential requires a certificate of the cluster's authority"));
        }
        self.scope.verify_token(&self.token, cluster_secret).map(|()| self.scope)
    }
}

pub(crate) fn build_timeout_error() -> Error {
    Error::unavailable(format!("no handshake within {HANDSHAKE_TIMEOUT:?}"))
}
