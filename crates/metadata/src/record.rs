//! How records map to keys and values.

use std::fmt::{Debug, Write};
use std::ops::Deref;

use branchline_types::{BranchId, ComputeId, DatabaseId, NodeName, ShardId};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const KEY_ROOT: &str = "branchline/v1/";

/// etcd's cluster-wide modification counter. It is positive.
pub type Revision = i64;

pub trait Record: Serialize + DeserializeOwned + Clone + Debug + Send + Sync + 'static {
    const TABLE: &'static str;
    type Key: RecordKey;

    fn get_key(&self) -> Self::Key;
}

/// A key, or a prefix of a table's keys: `DatabaseId` is a prefix of `BranchId`, and `A` is a prefix of `(A, B)`.
pub trait RecordKey: Send + Sync {
    /// Appends path components that each end with `/`.
    fn append_path(&self, path: &mut String);

    fn format_path(&self) -> String {
        let mut path = String::new();
        self.append_path(&mut path);
        path
    }
}

macro_rules! implement_record_key {
    ($($key:ty),*) => {
        $(impl RecordKey for $key {
            fn append_path(&self, path: &mut String) {
                write!(path, "{self}/").expect("a String accepts any text");
            }
        })*
    };
}
implement_record_key!(DatabaseId, ComputeId, NodeName, ShardId, String, u64);

impl RecordKey for () {
    fn append_path(&self, _: &mut String) {}
}

impl RecordKey for BranchId {
    fn append_path(&self, path: &mut String) {
        write!(path, "{}/{:016x}/", self.get_database(), self.get_number()).expect("a String accepts any text");
    }
}

impl<A: RecordKey, B: RecordKey> RecordKey for (A, B) {
    fn append_path(&self, path: &mut String) {
        self.0.append_path(path);
        self.1.append_path(path);
    }
}

pub fn format_key<R: Record>(key: &impl RecordKey) -> String {
    // Every look-up in a cache formats a key, and most keys fit this allocation.
    let mut path = String::with_capacity(96);
    path.extend([KEY_ROOT, R::TABLE, "/"]);
    key.append_path(&mut path);
    path
}

/// A record with the revision of its last modification.
#[derive(Clone, Debug)]
pub struct Versioned<R> {
    pub value: R,
    pub revision: Revision,
}

impl<R> Deref for Versioned<R> {
    type Target = R;

    fn deref(&self) -> &R {
        &self.value
    }
}

/// Implements [`Record`]: `define_record!(Type, "table", KeyType, |record| record.key)`.
#[macro_export]
macro_rules! define_record {
    ($record:ty, $table:expr, $key:ty, |$value:ident| $get_key:expr) => {
        impl $crate::Record for $record {
            const TABLE: &'static str = $table;
            type Key = $key;

            fn get_key(&self) -> $key {
                let $value = self;
                $get_key
            }
        }
    };
}
