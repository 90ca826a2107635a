//! Resource manager identifiers, and the opcodes that several modules of this crate use.

use std::fmt::{self, Display};

/// The PostgreSQL subsystem that defines a record's meaning (`RmgrId`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ResourceManager(pub u8);

crate::define_layout!(ResourceManager, size = 1, { 0 @ 0 });

macro_rules! define_resource_managers {
    ($($constant:ident = $id:literal $name:literal),*) => {
        impl ResourceManager {
            $(pub const $constant: Self = Self($id);)*
        }

        /// Uses the names that `pg_waldump` prints.
        impl Display for ResourceManager {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self.0 {
                    $($id => formatter.write_str($name),)*
                    id => write!(formatter, "custom{id:03}"),
                }
            }
        }
    };
}

define_resource_managers!(
    XLOG = 0 "XLOG", XACT = 1 "Transaction", STORAGE = 2 "Storage", CLOG = 3 "CLOG", DATABASE = 4 "Database",
    TABLESPACE = 5 "Tablespace", MULTIXACT = 6 "MultiXact", RELATION_MAP = 7 "RelMap", STANDBY = 8 "Standby",
    HEAP2 = 9 "Heap2", HEAP = 10 "Heap", BTREE = 11 "Btree", HASH = 12 "Hash", GIN = 13 "Gin", GIST = 14 "Gist",
    SEQUENCE = 15 "Sequence", SPGIST = 16 "SPGist", BRIN = 17 "BRIN", COMMIT_TS = 18 "CommitTs",
    REPLICATION_ORIGIN = 19 "ReplicationOrigin", GENERIC = 20 "Generic", LOGICAL_MESSAGE = 21 "LogicalMessage"
);

impl ResourceManager {
    /// Extracts the record type from `xl_info`. Some resource managers use its top bit as a flag.
    #[inline]
    pub fn get_opcode(self, info: u8) -> u8 {
        match self {
            Self::XACT | Self::HEAP2 | Self::HEAP | Self::BRIN => info & 0x70,
            _ => info & 0xF0,
        }
    }
}

pub(crate) mod xlog_opcode {
    pub const CHECKPOINT_SHUTDOWN: u8 = 0x00;
    pub const CHECKPOINT_ONLINE: u8 = 0x10;
    pub const NOOP: u8 = 0x20;
    pub const NEXT_OID: u8 = 0x30;
    pub const SWITCH: u8 = 0x40;
    pub const BACKUP_END: u8 = 0x50;
    pub const PARAMETER_CHANGE: u8 = 0x60;
    pub const RESTORE_POINT: u8 = 0x70;
    pub const FULL_PAGE_WRITES_CHANGE: u8 = 0x80;
    pub const END_OF_RECOVERY: u8 = 0x90;
    pub const IMAGE_FOR_HINT: u8 = 0xA0;
    pub const IMAGE: u8 = 0xB0;
    pub const OVERWRITE_CONTINUATION: u8 = 0xD0;
    pub const CHECKPOINT_REDO: u8 = 0xE0;
}

pub(crate) mod xact_opcode {
    pub const COMMIT: u8 = 0x00;
    pub const PREPARE: u8 = 0x10;
    pub const ABORT: u8 = 0x20;
    pub const COMMIT_PREPARED: u8 = 0x30;
    pub const ABORT_PREPARED: u8 = 0x40;
    pub const ASSIGNMENT: u8 = 0x50;
    pub const INVALIDATIONS: u8 = 0x60;
}

pub(crate) mod standby_opcode {
    pub const LOCK: u8 = 0x00;
    pub const RUNNING_TRANSACTIONS: u8 = 0x10;
    pub const INVALIDATIONS: u8 = 0x20;
}
