//! The additions to the PostgreSQL protocol that let a gateway move a connection to another backend.
//!
//! A backend whose startup packet has the report token sends each change of its [`SessionState`] before the
//! `ReadyForQuery` of the transaction that caused it. So the gateway knows the state of every idle connection without a
//! query, also after the server has crashed. To restore a state, it sends [`RESTORE_QUERY`] and then a `CopyData`
//! message with a [`Restoration`]. A backend whose restoration fails exits, so requests can be pipelined behind it.
//!
//! ```
//! use branchline_session_protocol::{SessionState, StateChange};
//!
//! let mut state = SessionState::default();
//! state.apply_change(StateChange::Channels(vec![c"events".into()]));
//! assert_eq!(state.list_changes_since(&SessionState::default()).len(), 1);
//! ```

mod error_mark;
mod profile;
mod sealing;
mod state;
mod ticket;

use branchline_types::{BranchId, Error, Result, Secret};
pub use error_mark::{ErrorMark, encode_error};
pub use profile::{CacheProfile, CatalogEntry, CatalogKey, PlanHistory};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use state::{
    BlockingReason, OpenTransaction, PreparedStatement, RelationLock, RestartableTransaction, SequenceValues,
    SessionState, Setting, ShareLocks, StateChange, TypeDescription, UncommittedSetting,
};
pub use ticket::Ticket;

/// The bodies of the messages with this tag that precede a `ReadyForQuery` form one encoded `Vec<StateChange>`.
///
/// After the end of a listener's input, an empty one says that every notification has been sent.
pub const REPORT_TAG: u8 = b'~';
pub const MAX_REPORT_MESSAGE_BYTES: usize = 32 << 10;
/// The startup parameter for [`SessionKey::derive_report_token`], or for a [`Ticket`].
pub const REPORT_TOKEN_SETTING: &std::ffi::CStr = c"branchline.report_token";
/// The startup parameter for the client's `IP:PORT`. It takes effect only if a valid report token follows it.
pub const CLIENT_ADDRESS_SETTING: &std::ffi::CStr = c"branchline.client_address";
/// The startup parameter that is `on` for a spare backend. A standby refuses every other login.
pub const STANDBY_LOGIN_SETTING: &std::ffi::CStr = c"branchline.accepts_standby";
/// A `ParameterStatus` of the login, with the OIDs of the database and the role. A later login by their names must get the same.
pub const LOGIN_IDENTITY_PARAMETER: &[u8] = b"branchline.login_identity";
/// A `ParameterStatus` that a replica's backend sends before its first effect outside the server.
pub const EXTERNAL_EFFECT_PARAMETER: &[u8] = b"branchline.has_external_effect";
/// The postmaster's environment variable for the keys that it accepts, in hexadecimal and separated by commas.
pub const SESSION_KEY_VARIABLE: &str = "BRANCHLINE_SESSION_KEY";
/// No client has a statement of this name. The error for describing it has an [`ErrorMark`], as a cancellation's has.
pub const INTERNAL_STATEMENT: &[u8] = b"branchline.internal";
/// `UNLISTEN` needs no snapshot and no privilege, and is allowed on a standby.
pub const RESTORE_QUERY: &[u8] = b"/* branchline session state */ UNLISTEN *";
/// Fails the transaction that replaces one that a forced swap has rolled back. The client's next request in it, `COMMIT`
/// included, fails with SQLSTATE 40001, unless it is `ROLLBACK`. The savepoint keeps the transaction's modes for a chain.
pub const FAILED_TRANSACTION_QUERY: &[u8] =
    b"/* branchline session state */ SAVEPOINT \"branchline.internal\"; UNLISTEN *";
/// The message with which a server refuses a new snapshot or lock after its handover.
pub const REPLACEMENT_MESSAGE: &str = "the server has been replaced";
pub const FORCED_ROLLBACK_MESSAGE: &str = "the transaction was rolled back by a forced swap of its server";

/// Authenticates gateways to one branch's servers. A state can hold settings that its role may neither read nor set.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SessionKey([u8; blake3::OUT_LEN]);

impl SessionKey {
    pub fn derive_for_branch(cluster_secret: &Secret, branch: BranchId) -> Self {
        let material = format!("{branch} {}", cluster_secret.expose_value());
        Self(blake3::derive_key("branchline session key v1", material.as_bytes()))
    }

    pub fn parse_hex(text: &str) -> Option<Self> {
        blake3::Hash::from_hex(text).ok().map(|key| Self(key.into()))
    }

    pub fn format_hex(&self) -> String {
        blake3::Hash::from(self.0).to_string()
    }

    /// The startup packet precedes the server's authentication, so it carries a value that cannot restore a state.
    pub fn derive_report_token(&self) -> Self {
        Self(blake3::derive_key("branchline report token v1", &self.0))
    }
}

impl PartialEq for SessionKey {
    /// `blake3::Hash` compares in constant time.
    fn eq(&self, other: &Self) -> bool {
        blake3::Hash::from(self.0) == other.0
    }
}

#[derive(Serialize, Deserialize)]
pub struct Restoration {
    /// A local gateway has none, and sends the changes as [`StateChange::seal_values`] left them.
    pub key: Option<SessionKey>,
    /// On a standby, the restoration first waits for the promotion. Then no request behind it runs in recovery.
    pub must_wait_for_promotion: bool,
    /// From [`SessionState::list_changes_since`].
    pub changes: Vec<StateChange>,
}

/// Returns the tag and the size, with the header, of the protocol message at the start of `bytes`, once that header is
/// complete. The error is an invalid value of its length field.
#[inline]
pub fn parse_message_header(bytes: &[u8]) -> Result<Option<(u8, usize)>, i32> {
    let Some(&[tag, length @ ..]) = bytes.first_chunk::<5>() else { return Ok(None) };
    match i32::from_be_bytes(length) {
        length @ 4.. => Ok(Some((tag, length as usize + 1))),
        length => Err(length),
    }
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a message has only sequences of known length")
}

/// Returns the length of the result of [`encode_message`].
pub fn measure_message(message: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default())
        .expect("a message has only sequences of known length")
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| Error::invalid_input(format!("a session state is malformed: {error}")))
}

/// Returns the body of the `ErrorResponse` for a transaction that a forced swap has rolled back.
pub fn encode_forced_rollback_error() -> Vec<u8> {
    encode_error("ERROR", "40001", FORCED_ROLLBACK_MESSAGE)
}
