//! The unfinished transactions whose changes of a whole database PostgreSQL cannot roll back.

use std::collections::BTreeMap;

use branchline_postgres_format::{DatabaseDirectory, Oid, Xid};
use branchline_types::Key;
use serde::{Deserialize, Serialize};

use super::document::Document;
use crate::keys::DATABASE_COMMANDS_KEY;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum DatabaseCommand {
    /// `DROP DATABASE` has marked this database as invalid.
    Drop(Oid),
    /// `ALTER DATABASE SET TABLESPACE` has copied `source` to `target`.
    Move { source: DatabaseDirectory, target: DatabaseDirectory },
}

/// Every shard knows the moves. The first shard and the one with the `pg_database` page know a drop.
#[derive(Serialize, Deserialize)]
pub struct DatabaseCommands(pub BTreeMap<Xid, DatabaseCommand>);

impl Document for DatabaseCommands {
    const KEY: Key = DATABASE_COMMANDS_KEY;
    const INITIAL_VALUE: Option<Self> = Some(Self(BTreeMap::new()));
    /// `None` ends the command.
    type Change = (Xid, Option<DatabaseCommand>);

    fn apply_change(&mut self, (xid, command): Self::Change) {
        match command {
            Some(command) => self.0.insert(xid, command),
            None => self.0.remove(&xid),
        };
    }
}

impl DatabaseCommands {
    pub fn has_drop(&self) -> bool {
        self.0.values().any(|command| matches!(command, DatabaseCommand::Drop(_)))
    }

    pub fn list_move_targets(&self) -> Vec<DatabaseDirectory> {
        let find_target = |command: &DatabaseCommand| match *command {
            DatabaseCommand::Move { target, .. } => Some(target),
            DatabaseCommand::Drop(_) => None,
        };
        self.0.values().filter_map(find_target).collect()
    }
}
