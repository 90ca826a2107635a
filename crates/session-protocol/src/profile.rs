//! What a backend has in its private caches. A spare backend loads the same, from its own server's catalogs.

use std::collections::BTreeMap;
use std::ffi::CString;

use serde::{Deserialize, Serialize};

/// Any entry can be outdated, or from another branch.
#[derive(Default, Serialize, Deserialize)]
pub struct CacheProfile {
    pub catalog_entries: Vec<CatalogEntry>,
    pub relations: Vec<u32>,
    /// OIDs, with the parts of their entries in the type cache.
    pub types: Vec<(u32, i32)>,
    /// By the hash of the query's text.
    pub plan_histories: BTreeMap<u64, PlanHistory>,
    pub has_foreign_key_plans: bool,
}

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub struct CatalogEntry {
    /// PostgreSQL's `SysCacheIdentifier`.
    pub cache_id: u8,
    /// `keys` is a prefix of the cache's key, and the entry lists all rows that match it.
    pub is_list: bool,
    pub keys: Vec<CatalogKey>,
}

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
pub enum CatalogKey {
    Integer(u32),
    Name(CString),
}

/// What PostgreSQL uses to choose between a query's generic plan and a new custom plan.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PlanHistory {
    pub custom_plan_count: u8,
    pub mean_custom_cost: f64,
    pub may_use_generic_plan: bool,
}
