//! Calls that carry over what an endpoint's move must not take back in time. Compute agents serve them.

use std::collections::{BTreeMap, BTreeSet};

use branchline_types::{BranchId, CatalogText, Lsn, Secret};
use serde::{Deserialize, Serialize};

use crate::define_call;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadLogins {
    pub branch: BranchId,
}
define_call!(ReadLogins => Logins);

/// Gives the branch's roles the names, attributes and memberships of `logins`, and disables the login of all others.
/// It also works on a read-only branch.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReplaceLogins {
    pub branch: BranchId,
    pub logins: Logins,
    /// `None` if `logins` are from the branch's own past.
    pub source: Option<LoginSource>,
}
define_call!(ReplaceLogins => ());

/// Returns the names that both branches have for roles which may or may not be the same. It changes nothing.
/// [`ReplaceLogins`] takes them for different roles.
#[derive(Debug, Serialize, Deserialize)]
pub struct ListAmbiguousRoles(pub ReplaceLogins);
define_call!(ListAmbiguousRoles => Vec<CatalogText>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoginSource {
    pub branch: BranchId,
    /// The last log position that the target shares with `branch`.
    pub shared_end: (BranchId, Lsn),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Logins {
    pub roles: Vec<Role>,
    pub memberships: BTreeSet<Membership>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Role {
    pub oid: u32,
    pub name: CatalogText,
    pub can_log_in: bool,
    /// In the serialized form of [`CatalogText`].
    pub verifier: Option<Secret>,
    /// The other columns of `pg_authid`, as assignments of an `UPDATE`.
    pub attributes: String,
    /// The superuser's comment, if it names the rotation that `verifier` includes.
    pub rotation_comment: Option<CatalogText>,
    /// The `NAME=VALUE` entries of `ALTER ROLE SET`, by database. `None` stands for all databases.
    pub settings: Vec<(Option<CatalogText>, Vec<CatalogText>)>,
    /// The branch that created the role and its OID there, if this is a copy.
    pub origin: Option<String>,
}

/// A row of `pg_auth_members`. An OID that no [`Role`] has belongs to a predefined role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Membership {
    pub role: u32,
    pub member: u32,
    pub grantor: u32,
    pub has_admin: bool,
    pub has_inherit: bool,
    pub has_set: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadWriteState {
    pub branch: BranchId,
    /// The branch exists only for this call. Its prepared transactions are rolled back, because they can lock sequences.
    pub is_temporary: bool,
}
define_call!(ReadWriteState => WriteState);

/// What a move of the read-write endpoint needs from the branch that it leaves.
#[derive(Debug, Serialize, Deserialize)]
pub struct WriteState {
    pub logins: Logins,
    pub sequences: Vec<DatabaseSequences>,
    /// Each has the form `'GID' in database NAME`.
    pub prepared_transactions: Vec<String>,
    /// The names of the persistent logical replication slots.
    pub logical_slots: Vec<String>,
    /// The state is that of a temporary branch, which lacks the positions of unlogged sequences.
    pub is_temporary: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SequenceReadMode {
    All,
    UnloggedOnly,
    /// A sequence that stays locked against `setval` is returned with `is_locked`, and a locked database with
    /// `locking_transaction`.
    SkipLocked,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReadSequences {
    pub branch: BranchId,
    pub mode: SequenceReadMode,
}
define_call!(ReadSequences => Vec<DatabaseSequences>);

/// Durably advances each of the branch's sequences that is still behind its new position. Sessions then discard the
/// values that they have cached, of any sequence.
#[derive(Debug, Serialize, Deserialize)]
pub struct AdvanceSequences {
    pub branch: BranchId,
    /// By database OID.
    pub databases: BTreeMap<u32, Vec<SequenceAdvance>>,
}
define_call!(AdvanceSequences => ());

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SequenceAdvance {
    pub oid: u32,
    pub last_value: i64,
    pub is_called: bool,
    pub is_ascending: bool,
    /// The new position is in the sequence's next cycle, and applies only if `last_value` is still this value.
    pub cycles_from: Option<i64>,
}

/// The sequences of one PostgreSQL database.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DatabaseSequences {
    pub oid: u32,
    pub name: CatalogText,
    pub sequences: Vec<Sequence>,
    /// An unfinished `DROP DATABASE` keeps its sequences from being read.
    pub is_invalid: bool,
    /// Describes the open or prepared transaction whose lock keeps its sequences from being read.
    pub locking_transaction: Option<CatalogText>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sequence {
    pub oid: u32,
    /// `SCHEMA.NAME`, with SQL quoting.
    pub name: CatalogText,
    /// The form in which the shim logs `name`.
    pub name_hash: i64,
    /// The same hash of `SCHEMA.TABLE.COLUMN`, for each column that owns the sequence or uses it in its default.
    pub column_hashes: Vec<i64>,
    /// Those of `column_hashes` whose default or identity uses the sequence.
    pub default_column_hashes: Vec<i64>,
    /// The hashes of the tables of `default_column_hashes`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub default_table_hashes: Vec<i64>,
    /// The hashes of the functions and domains that call `nextval` with its name, and of the tables that use those, or that
    /// name it as text in a default.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub function_hashes: Vec<i64>,
    pub last_value: i64,
    /// `last_value` was issued. Otherwise it is the next value.
    pub is_called: bool,
    pub start_value: i64,
    pub increment: i64,
    pub min_value: i64,
    pub max_value: i64,
    pub is_cyclic: bool,
    pub is_unlogged: bool,
    /// The position was not read.
    pub is_locked: bool,
}

/// Drops each logical replication slot that has one of `names` and is not in use. `None` matches every name.
#[derive(Debug, Serialize, Deserialize)]
pub struct DropLogicalSlots {
    pub branch: BranchId,
    pub names: Option<Vec<String>>,
}
define_call!(DropLogicalSlots => ());

/// Does nothing if no transaction with this XID is prepared.
#[derive(Debug, Serialize, Deserialize)]
pub struct RollBackPrepared {
    pub branch: BranchId,
    pub xid: u32,
}
define_call!(RollBackPrepared => ());

/// Gives the superuser the password of the database's latest rotation, unless the branch already had that rotation.
#[derive(Debug, Serialize, Deserialize)]
pub struct ApplyPasswordRotation {
    pub branch: BranchId,
    /// The agent waits until it knows of this rotation.
    pub min_number: u64,
}
define_call!(ApplyPasswordRotation => ());
