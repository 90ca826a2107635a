//! Plans a spare backend's prepared statements ahead of their first use.
//!
//! The invariant: such a plan is first used only under the role and the settings of its planning. Analysis converts
//! literals and checks privileges, and PostgreSQL keeps both results when a setting changes.
//!
//! A first use is a `Bind` or `Describe` message, or `EXECUTE` in a utility statement. No hook precedes the messages, so the
//! environment is compared whenever the previous request has ended. `EXECUTE` evaluates its arguments before it gets the
//! plan, and so gets no warmed one.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use branchline_session_protocol::PlanHistory;

use super::compute_hash;
use super::plans::{PlanSource, iterate_sources};
use super::steps::StepRunner;
use crate::postgres::{read_global, sys};

const MAX_STATEMENT_COUNT: usize = 128;
/// A plan that is still unused after this many comparisons is discarded, which ends their cost.
const MAX_CHECK_COUNT: u32 = 128;
/// The utility commands that cannot execute a prepared statement.
const SIMPLE_COMMANDS: [&[u8]; 9] =
    [b"BEGIN", b"START TRANSACTION", b"COMMIT", b"ROLLBACK", b"SAVEPOINT", b"RELEASE", b"SET", b"SHOW", b"UNLISTEN"];

/// Returns a hash of all settings that a session can change.
pub type HashSettings = fn() -> u64;

struct UnusedPlans {
    environment_hash: u64,
    /// Each source's use count after its planning, by its address.
    use_counts: BTreeMap<usize, i64>,
    check_count: u32,
}

impl UnusedPlans {
    fn contains_source(&self, source: PlanSource) -> bool {
        self.use_counts.get(&source.get_address()) == Some(&source.count_uses()) && source.can_plan_ahead()
    }
}

fn lock_unused_plans() -> MutexGuard<'static, Option<UnusedPlans>> {
    static UNUSED_PLANS: Mutex<Option<UnusedPlans>> = Mutex::new(None);
    UNUSED_PLANS.lock().expect("a panic aborts")
}

fn hash_environment(hash_settings: HashSettings) -> u64 {
    let (mut role, mut security_flags) = (0, 0);
    // SAFETY: it only reads two variables.
    unsafe { sys::GetUserIdAndSecContext(&mut role, &mut security_flags) };
    compute_hash((role, security_flags, read_global!(PgReloadTime), hash_settings()))
}

pub fn plan_statements(runner: &StepRunner, histories: &BTreeMap<u64, PlanHistory>, hash_settings: HashSettings) {
    check_unused_plans(hash_settings);
    let has_generic_plan =
        |source: &PlanSource| histories.get(&source.hash_text()).is_none_or(|history| history.may_use_generic_plan);
    let mut sources: Vec<_> =
        iterate_sources().filter(|source| source.can_plan_ahead()).filter(has_generic_plan).collect();
    // The most used have histories, unless the session is too young for a profile.
    sources.sort_by_cached_key(|source| !histories.contains_key(&source.hash_text()));
    sources.truncate(MAX_STATEMENT_COUNT);
    // A step that fails in the planner leaves the analysis.
    sources.iter().for_each(|source| runner.run_step(|| source.build_generic_plan()));
    let use_counts = sources.iter().map(|source| (source.get_address(), source.count_uses()));
    if !sources.is_empty() {
        let environment_hash = hash_environment(hash_settings);
        let plans = UnusedPlans { environment_hash, use_counts: BTreeMap::new(), check_count: 0 };
        lock_unused_plans().get_or_insert(plans).use_counts.extend(use_counts);
    }
}

/// Must run after each request that can have changed a setting.
pub fn check_unused_plans(hash_settings: HashSettings) {
    let is_outdated = lock_unused_plans().as_mut().is_some_and(|plans| {
        plans.check_count += 1;
        plans.check_count > MAX_CHECK_COUNT
            || !iterate_sources().any(|source| plans.contains_source(source))
            || plans.environment_hash != hash_environment(hash_settings)
    });
    if is_outdated {
        discard_unused_plans();
    }
}

/// Must run after a prepared statement was dropped, because a new one can get its address.
pub fn remove_dropped_plans() {
    if let Some(plans) = &mut *lock_unused_plans() {
        let find_entry = |source: PlanSource| plans.use_counts.remove_entry(&source.get_address());
        plans.use_counts = iterate_sources().filter_map(find_entry).collect();
    }
}

/// Must run before each utility statement.
pub fn observe_command(command: &[u8]) {
    if !SIMPLE_COMMANDS.contains(&command) {
        discard_unused_plans();
    }
}

fn discard_unused_plans() {
    let Some(plans) = lock_unused_plans().take() else { return };
    iterate_sources().filter(|&source| plans.contains_source(source)).for_each(PlanSource::discard_analysis);
}
