//! What a backend keeps between transactions. Text is in the server encoding.

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fmt::{self, Display};
use std::sync::Arc;

use branchline_types::BranchId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    pub name: CString,
    pub value: CString,
    /// PostgreSQL's `GucSource`.
    pub source: u32,
    /// The `GucContext` and the role that set the value. For a placeholder, their privileges are checked only when its
    /// library is loaded.
    pub context: u32,
    pub role: u32,
    pub is_placeholder: bool,
    /// For `role` and `session_authorization`, the OID of the role that `value` named when it was set, and its branch.
    pub named_role: Option<(u32, Option<BranchId>)>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreparedStatement {
    pub text: CString,
    /// For a statement from SQL, the offset in `text` of its `PREPARE`. `text` can have other statements too.
    pub prepare_offset: Option<i32>,
    /// The value of `standard_conforming_strings` with which `text` was parsed.
    pub has_standard_strings: bool,
    pub parameter_types: Vec<u32>,
    /// The `FormData_pg_attribute` array of the result, or `None` if the statement returns no rows.
    pub result_attributes: Option<Vec<u8>>,
    /// The types that are not built in, by their OIDs in the two fields above, which are those of the preparation.
    pub types: BTreeMap<u32, TypeDescription>,
}

/// A type as the connection has last seen it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TypeDescription {
    pub branch: Option<BranchId>,
    /// Its OID on `branch`. On another, an OID that is newer than the fork can be any type's.
    pub type_id: u32,
    /// Its schema and name.
    pub name: (CString, CString),
    /// Covers what decides a parameter's value: the kind of type, and its base types, modifiers and fields.
    pub conversion_hash: u64,
    /// Covers its labels and the names of its constraints.
    pub member_hash: u64,
    /// The number of fields of its outermost composite type. Only a type that has one can change its `conversion_hash`.
    pub field_count: Option<usize>,
    /// It is from the time at which the connection left `branch`. Otherwise the type may have changed since.
    pub is_final: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceValues {
    /// The result of `currval` for each sequence's OID, in ascending order of OID.
    pub current_values: Vec<(u32, i64)>,
    /// The sequence that `lastval` reads.
    pub last_sequence: Option<u32>,
    /// For a local gateway it replaces the other fields.
    pub sealed_values: Vec<u8>,
}

/// A transaction that has had no effect so far.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OpenTransaction {
    /// It is read-only, and all its statements use a snapshot that it has already taken. So it stays correct on a
    /// replaced server.
    FixedSnapshot,
    /// It is on a read-only endpoint, and can only roll back.
    Failed,
    /// It has no cursor, and its next statement takes a new snapshot. So a new transaction on another server can continue it.
    Restartable(RestartableTransaction),
}

/// An `ACCESS SHARE` lock. Both fields are OIDs, and `database` is zero for a shared catalog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelationLock {
    pub database: u32,
    pub relation: u32,
}

/// Each lock with the number of savepoints that precede it. An `Arc` of a sized type compares its pointers first, so an
/// unchanged list is neither copied nor compared.
pub type ShareLocks = Arc<Vec<(RelationLock, u32)>>;

/// A setting that the open transaction has set or reset.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UncommittedSetting {
    pub setting: Setting,
    pub is_local: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartableTransaction {
    /// The value of `now()`.
    pub start_time: i64,
    /// PostgreSQL's `XactIsoLevel`.
    pub isolation_level: i32,
    pub is_read_only: bool,
    pub is_deferrable: bool,
    /// `SET TRANSACTION` is restricted after the first query.
    pub has_run_query: bool,
    /// It has passed the check of its route. One that `AND CHAIN` has opened does so at its first statement.
    pub is_admitted: bool,
    /// The settings of those three modes that the transaction has set, and that its failure resets.
    pub assigned_modes: Vec<CString>,
    /// When its `transaction_timeout` expires.
    pub timeout_time: Option<i64>,
    pub locks: ShareLocks,
    /// They precede the first savepoint.
    pub settings: Vec<UncommittedSetting>,
    /// The names are ASCII, and the outermost is first.
    pub savepoints: Vec<String>,
}

/// Why a connection cannot move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockingReason {
    TemporaryObjects,
    AdvisoryLocks,
    HeldCursors,
    ReplicationOrigin,
    TemporarySlot,
    RunningBackup,
    RandomSeed,
    LoadedLibrary,
    /// The library's name.
    ExtensionState(String),
    /// Also for any other part of the state.
    OversizedStatements,
    ReplicationConnection,
    UnreportedState,
}

impl BlockingReason {
    /// Tells whether a later request of the client can remove the reason.
    pub fn is_transient(&self) -> bool {
        use BlockingReason::*;
        matches!(
            self,
            TemporaryObjects | AdvisoryLocks | HeldCursors | ReplicationOrigin | TemporarySlot | RunningBackup
        )
    }
}

impl Display for BlockingReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::TemporaryObjects => "it has temporary objects",
            Self::AdvisoryLocks => "it holds advisory locks",
            Self::HeldCursors => "it has held cursors",
            Self::ReplicationOrigin => "it has set up a replication origin",
            Self::TemporarySlot => "it has a temporary replication slot",
            Self::RunningBackup => "it has started a backup",
            Self::RandomSeed => "it has set the random seed",
            Self::LoadedLibrary => "it has loaded a library with LOAD",
            Self::ExtensionState(name) => return write!(formatter, "it can have state in the library {name:?}"),
            Self::OversizedStatements => "its prepared statements or settings are too large",
            Self::ReplicationConnection => "it is a replication connection",
            Self::UnreportedState => "its server does not report session state",
        })
    }
}

/// Replaces the field of [`SessionState`] with the same name, or one of its statements.
#[derive(Clone, Serialize, Deserialize)]
pub enum StateChange {
    Libraries(Vec<CString>),
    Defaults(Vec<Setting>),
    Placeholders(Vec<CString>),
    Settings(Vec<Setting>),
    Statement {
        name: CString,
        statement: Option<Arc<PreparedStatement>>,
    },
    Sequences(SequenceValues),
    Channels(Vec<CString>),
    BlockingReason(Option<BlockingReason>),
    OpenTransaction(Option<OpenTransaction>),
    /// Only in a restoration. The backend holds `locks` until the next such change, for a statement that still runs on
    /// the previous server. With `is_awaited`, the server has been delaying DDL for this connection.
    TransferredLocks {
        locks: Vec<RelationLock>,
        is_awaited: bool,
    },
    /// Only in a restoration. This later version of the connection's route points to the backend's branch again.
    RouteVersion(u64),
    /// Only in a restoration. The connection leaves this backend for another branch, so the next report has a final
    /// [`TypeDescription`] of each type of its statements.
    BranchDeparture,
    /// In a restoration, it makes the backend warm its caches before it answers.
    CacheProfile(Arc<[u8]>),
    /// Only in a report. The session has committed or prepared a write, and has a [`BlockingReason`].
    UnmovableWrite,
}

#[derive(Clone, Default)]
pub struct SessionState {
    /// The paths of the stateless libraries whose functions the session has used.
    pub libraries: Vec<CString>,
    /// What `ALTER ROLE` and `ALTER DATABASE` had set when the client logged in.
    pub defaults: Vec<Setting>,
    /// The custom settings that exist. After `RESET` or `SET LOCAL` they have no value, but reading them is no error.
    pub placeholders: Vec<CString>,
    /// What the session has set, by any means.
    pub settings: Vec<Setting>,
    pub statements: BTreeMap<CString, Arc<PreparedStatement>>,
    pub sequences: SequenceValues,
    /// The `LISTEN` registrations.
    pub channels: Vec<CString>,
    pub blocking_reason: Option<BlockingReason>,
    /// `None` also for a transaction that a swap must wait for.
    pub open_transaction: Option<OpenTransaction>,
    /// Empty, or an encoded [`CacheProfile`](crate::CacheProfile). Only spare backends receive it.
    pub cache_profile: Arc<[u8]>,
    /// Set by [`StateChange::UnmovableWrite`], until the gateway has taken it.
    pub has_new_write: bool,
}

impl SessionState {
    pub fn is_listening(&self) -> bool {
        !self.channels.is_empty()
    }

    pub fn get_restartable_transaction(&self) -> Option<&RestartableTransaction> {
        match &self.open_transaction {
            Some(OpenTransaction::Restartable(transaction)) => Some(transaction),
            _ => None,
        }
    }

    pub fn has_restartable_transaction(&self) -> bool {
        self.get_restartable_transaction().is_some()
    }

    /// Tells whether applying `change` would have no effect.
    pub fn contains_change(&self, change: &StateChange) -> bool {
        match change {
            StateChange::Libraries(libraries) => self.libraries == *libraries,
            StateChange::Defaults(defaults) => self.defaults == *defaults,
            StateChange::Placeholders(placeholders) => self.placeholders == *placeholders,
            StateChange::Settings(settings) => self.settings == *settings,
            StateChange::Statement { name, statement } => self.statements.get(name) == statement.as_ref(),
            StateChange::Sequences(sequences) => self.sequences == *sequences,
            StateChange::Channels(channels) => self.channels == *channels,
            StateChange::CacheProfile(profile) => self.cache_profile == *profile,
            StateChange::BlockingReason(reason) => self.blocking_reason == *reason,
            StateChange::OpenTransaction(transaction) => self.open_transaction == *transaction,
            StateChange::TransferredLocks { .. } | StateChange::RouteVersion(_) | StateChange::BranchDeparture => false,
            StateChange::UnmovableWrite => false,
        }
    }

    pub fn apply_change(&mut self, change: StateChange) {
        match change {
            StateChange::Libraries(libraries) => self.libraries = libraries,
            StateChange::Defaults(defaults) => self.defaults = defaults,
            StateChange::Placeholders(placeholders) => self.placeholders = placeholders,
            StateChange::Settings(settings) => self.settings = settings,
            StateChange::Statement { name, statement: Some(statement) } => {
                drop(self.statements.insert(name, statement))
            }
            StateChange::Statement { name, statement: None } => drop(self.statements.remove(&name)),
            StateChange::Sequences(sequences) => self.sequences = sequences,
            StateChange::Channels(channels) => self.channels = channels,
            StateChange::CacheProfile(profile) => self.cache_profile = profile,
            StateChange::BlockingReason(reason) => self.blocking_reason = reason,
            StateChange::OpenTransaction(transaction) => self.open_transaction = transaction,
            StateChange::TransferredLocks { .. } | StateChange::RouteVersion(_) | StateChange::BranchDeparture => {}
            StateChange::UnmovableWrite => self.has_new_write = true,
        }
    }

    /// Returns what a backend with the state `base` must restore, in order, to have this state.
    pub fn list_changes_since(&self, base: &Self) -> Vec<StateChange> {
        let mut changes = vec![
            StateChange::Libraries(self.libraries.clone()),
            StateChange::Defaults(self.defaults.clone()),
            StateChange::Placeholders(self.placeholders.clone()),
            StateChange::Settings(self.settings.clone()),
            StateChange::Sequences(self.sequences.clone()),
            StateChange::Channels(self.channels.clone()),
        ];
        // Removing a default also removes its placeholder, which this state may have for another reason.
        let may_lose_placeholder = self.defaults != base.defaults;
        changes.retain(|change| match change {
            StateChange::Placeholders(_) if may_lose_placeholder => true,
            // `RESTORE_QUERY` removes the registrations of `base`, and their restoration checks for missed notifications.
            StateChange::Channels(channels) if !channels.is_empty() => true,
            _ => !base.contains_change(change),
        });
        let removed_names = base.statements.keys().filter(|name| !self.statements.contains_key(*name));
        for name in removed_names.chain(self.statements.keys()) {
            let statement = self.statements.get(name);
            if statement != base.statements.get(name) {
                changes.push(StateChange::Statement { name: name.clone(), statement: statement.cloned() });
            }
        }
        changes
    }
}
