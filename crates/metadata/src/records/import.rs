//! Imports of stock PostgreSQL servers that have not been cut over.

use std::collections::BTreeSet;

use branchline_types::{BranchId, Lsn, NodeName, RelationFork, Secret};
use serde::{Deserialize, Serialize};

use crate::define_record;

/// A controller creates it and sets `node` and `cutover`. The compute agent `node` writes the other changes. The database is
/// not ready, and has no name, for as long as this record exists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportRecord {
    /// The name that the database takes at the cutover.
    pub name: String,
    pub branch: BranchId,
    pub node: NodeName,
    pub source_uri: Secret,
    pub state: ImportState,
    /// A base backup omits the rows of these tables and indexes.
    pub unlogged_relation_count: u64,
    pub cutover: Option<Cutover>,
    /// By the OID of a PostgreSQL database. Each is recorded before the log has the WAL that needs it.
    #[serde(default)]
    pub repairs: BTreeSet<(u32, ImportRepair)>,
    /// The OIDs of the databases that `STRATEGY file_copy` copied during the base backup. Recorded like `repairs`.
    #[serde(default)]
    pub copied_templates: BTreeSet<u32>,
    /// False if an earlier release began the import, and so recorded neither `repairs` nor `copied_templates`.
    #[serde(default)]
    pub has_all_repairs: bool,
    /// The limit on the connections that read the source's files. `None` is the agent's default.
    pub job_count: Option<u32>,
    #[serde(default)]
    pub copy: CopyCheckpoint,
}
define_record!(ImportRecord, "imports", String, |import| import.name.clone());

/// What an interrupted copy needs in order to continue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyCheckpoint {
    /// All shards have published the pages before this fork and block, and the files that are not relations.
    pub next_page: Option<(RelationFork, u32)>,
    /// The session that started the source's backup mode ended before the copy. Recorded before any further read.
    pub has_lost_backup_mode: bool,
    /// The source had `full_page_writes` off at some time of the copy. Recorded like `ImportRecord::repairs`.
    pub lacks_full_page_writes: bool,
    /// The source's last checkpoint during the copy, if that was a shutdown checkpoint. Recorded like the previous field.
    pub restart_lsn: Option<Lsn>,
    /// Two shutdown checkpoints were consecutive. The second can be the end of crash recovery, and then no record has the
    /// `full_page_writes` of the run between them, because a server logs no change of it at its start.
    pub has_run_without_checkpoint: bool,
}

impl CopyCheckpoint {
    /// Adds the source's checkpoint record at `lsn`. A follower that reconnects can add the latest ones again.
    pub fn add_source_checkpoint(&mut self, lsn: Lsn, is_shutdown: bool) {
        self.has_run_without_checkpoint |= is_shutdown && self.restart_lsn.is_some_and(|restart_lsn| restart_lsn < lsn);
        self.restart_lsn = is_shutdown.then_some(lsn);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    pub copied_bytes: u64,
    pub total_bytes: u64,
    /// Why the copy is interrupted. The agent keeps trying.
    pub error: Option<String>,
}

/// The objects that a cutover must repair, because the source's WAL describes them incompletely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportRepair {
    /// A rewritten or copied sequence issues its next `log_cnt` values without WAL.
    Sequences,
    /// The images of a copied database omit the contents of range maps.
    BrinIndexes,
    /// An extension's access method does not log its init fork.
    UnloggedIndexes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cutover {
    /// The agent stops following once the log has committed this LSN.
    pub lsn: Lsn,
    /// The API request that chose `lsn`. It may not cover the commits that precede a later request.
    pub request_id: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportState {
    Pending,
    /// The branch has no log yet, so an interrupted copy starts over. `total_bytes` is the source's estimate.
    Copying {
        copied_bytes: u64,
        total_bytes: u64,
    },
    /// The branch's log exists, and receives the source's WAL.
    Following(FollowState),
    /// A cutover stopped the agent, and the log has the source's WAL up to `end_lsn`.
    Finished {
        end_lsn: Lsn,
    },
    Failed {
        message: String,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowState {
    pub system_identifier: u64,
    pub timeline: u32,
    /// The end of the copy, or `None` while it runs. Files were copied while they changed, so no earlier state is valid.
    pub consistent_lsn: Option<Lsn>,
    #[serde(default)]
    pub copy_progress: CopyProgress,
    /// The log has committed the source's WAL up to here.
    pub imported_lsn: Lsn,
    /// The end of the source's WAL when it last reported it.
    pub source_lsn: Lsn,
    /// The record that ends at `imported_lsn` is a shutdown checkpoint.
    pub is_source_shut_down: bool,
    /// Why the agent is not connected to the source. It keeps trying.
    pub connection_error: Option<String>,
}

impl FollowState {
    /// Tells whether the copy is durable, and ended at or before `lsn`.
    pub fn is_consistent_at(&self, lsn: Lsn) -> bool {
        self.consistent_lsn.is_some_and(|consistent_lsn| consistent_lsn <= lsn)
    }
}
