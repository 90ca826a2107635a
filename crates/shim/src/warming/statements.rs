//! Plans a spare backend's prepared statements, which loads the catalog entries that their first use needs.
//!
//! The invariant: no such analysis is ever used. It depends on the role, the settings, the time and the absence of objects
//! that would hide a name, and PostgreSQL does not invalidate it when those change.

use std::collections::BTreeMap;

use branchline_session_protocol::PlanHistory;

use super::plans::{PlanSource, iterate_sources};
use super::steps::StepRunner;

const MAX_STATEMENT_COUNT: usize = 128;

pub fn plan_statements(runner: &StepRunner, histories: &BTreeMap<u64, PlanHistory>) {
    let has_generic_plan =
        |source: &PlanSource| histories.get(&source.hash_text()).is_none_or(|history| history.may_use_generic_plan);
    let mut sources: Vec<_> =
        iterate_sources().filter(|source| source.can_plan_ahead()).filter(has_generic_plan).collect();
    // The most used have histories, unless the session is too young for a profile.
    sources.sort_by_cached_key(|source| !histories.contains_key(&source.hash_text()));
    sources.truncate(MAX_STATEMENT_COUNT);
    for source in sources {
        runner.run_step(|| source.build_generic_plan());
        source.discard_analysis();
    }
}
