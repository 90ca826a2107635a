//! Calls with which a controller moves logical replication subscriptions between branches. Compute agents serve them.

use std::collections::BTreeSet;

use branchline_types::{BranchId, Lsn};
use serde::{Deserialize, Serialize};

use crate::define_call;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscription {
    pub oid: u32,
    /// `DATABASE.NAME`, with SQL quoting.
    pub name: String,
    pub slot_name: Option<String>,
    pub is_enabled: bool,
    /// A hash of the options that select which changes the publisher sends.
    pub filter_hash: i64,
    /// The publisher's LSN of the last transaction that the branch has received, even if it skipped every change.
    pub applied_lsn: Lsn,
    /// A table's initial copy has a slot of its own on the publisher.
    pub is_copying_table: bool,
    /// The OID of each subscribed table, and the publisher's LSN at which its copy ended, or zero. `None` if unknown.
    #[serde(default)]
    pub tables: Option<BTreeSet<(u32, Lsn)>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListSubscriptions {
    pub branch: BranchId,
}
define_call!(ListSubscriptions => Vec<Subscription>);

/// Does nothing once the branch runs subscriptions, so a delayed call cannot undo a user's `ENABLE`.
#[derive(Debug, Serialize, Deserialize)]
pub struct DisableSubscriptions {
    pub branch: BranchId,
    pub oids: Vec<u32>,
}
define_call!(DisableSubscriptions => ());
