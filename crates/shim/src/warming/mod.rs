//! Gives a spare backend the private caches of the backend that it will replace (journal/backend-warming.md).
//!
//! A backend reports its [`CacheProfile`] with its session state, and the gateway passes it to the spare backend. Warming
//! runs no statement and no function of a user, and whatever fails only stays cold.
//!
//! The analysis of a user's text depends on the role and the settings, and a transaction or a calling function can set its
//! own. So only `statements` analyzes any, and it discards the result.

#![allow(unsafe_code)]

mod catalogs;
mod foreign_keys;
mod memory;
mod plans;
mod relations;
mod statements;
mod status_files;
mod steps;
mod types;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use branchline_session_protocol::{CacheProfile, StateChange, decode_message, encode_message};

pub use self::catalogs::locate_catalog_caches;
pub use self::status_files::load_status_files;
use self::steps::StepRunner;

/// A profile is collected after this many transactions, then whenever their count has doubled, and at least at
/// `MAX_REPORT_INTERVAL`. Most shorter sessions end before any swap.
const FIRST_REPORT_TRANSACTION_COUNT: u64 = 8;
const MAX_REPORT_INTERVAL: u64 = 2048;

static PENDING_PROFILE: Mutex<Option<CacheProfile>> = Mutex::new(None);

/// Another build of the shim can compute other hashes, which only leaves plans cold.
pub fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// Runs after each transaction. Returns the profile if it is due and has changed.
pub fn read_profile() -> Option<StateChange> {
    static TRANSACTION_COUNT: AtomicU64 = AtomicU64::new(0);
    static REPORTED_HASH: AtomicU64 = AtomicU64::new(0);
    let count = TRANSACTION_COUNT.fetch_add(1, Relaxed);
    if count < FIRST_REPORT_TRANSACTION_COUNT || !(count.is_power_of_two() || count.is_multiple_of(MAX_REPORT_INTERVAL))
    {
        return None;
    }
    let sources = plans::list_sources();
    let profile = encode_message(&CacheProfile {
        catalog_entries: catalogs::list_entries(),
        relations: relations::list_relations(),
        types: types::list_types(),
        plan_histories: sources.iter().map(|source| (source.hash_text(), source.read_history())).collect(),
        has_foreign_key_plans: sources.iter().any(|source| source.is_foreign_key_check()),
    });
    let hash = compute_hash(&profile);
    (REPORTED_HASH.swap(hash, Relaxed) != hash).then(|| StateChange::CacheProfile(profile.into()))
}

pub fn request_warming(profile: &[u8]) {
    *PENDING_PROFILE.lock().expect("a panic aborts") = Some(decode_message(profile).unwrap_or_default());
}

/// No transaction may be open.
pub fn run_requested_warming() {
    let Some(profile) = PENDING_PROFILE.lock().expect("a panic aborts").take() else { return };
    let runner = StepRunner::start();
    catalogs::load_entries(&runner, &profile.catalog_entries);
    types::load_types(&runner, &profile.types);
    let triggers = relations::load_relations(&runner, &profile.relations);
    if profile.has_foreign_key_plans {
        foreign_keys::prepare_checks(&runner, &triggers);
    }
    plans::restore_plans(&runner, &profile.plan_histories);
    statements::plan_statements(&runner, &profile.plan_histories);
    // The first checksum detects the processor's features, which is slow in a virtual machine.
    std::hint::black_box(branchline_postgres_format::compute_crc32c(&[0; branchline_types::PAGE_SIZE]));
    memory::populate_page_tables(&runner);
}
