//! Cached plans. PostgreSQL plans a query anew for its first five executions, and then once more for the generic plan.
//! With the previous backend's history, it skips those five.

use std::collections::BTreeMap;
use std::ptr;
use std::sync::LazyLock;

use branchline_session_protocol::PlanHistory;

use super::compute_hash;
use super::steps::StepRunner;
use crate::postgres::borrow_text;
use crate::postgres::sys::{self, CachedPlanSource, iterate_linked_list};

const MAX_PLAN_COUNT: usize = 512;
/// The number of custom plans after which `choose_custom_plan` considers the generic plan.
const TRIAL_PLAN_COUNT: i64 = 5;

/// The address of PostgreSQL's private `saved_plan_list`. The list is circular, so its head follows its newest member.
static LIST_ADDRESS: LazyLock<usize> = LazyLock::new(|| {
    // SAFETY: these are the steps for an empty statement, which need no transaction.
    unsafe {
        let source = sys::CreateCachedPlan(ptr::null_mut(), c"".as_ptr(), sys::CMDTAG_UNKNOWN);
        sys::CompleteCachedPlan(
            source,
            ptr::null_mut(),
            ptr::null_mut(),
            ptr::null_mut(),
            0,
            None,
            ptr::null_mut(),
            0,
            false,
        );
        sys::SaveCachedPlan(source);
        let head = sys::dlist_node::next.read_value(source.byte_add(sys::PLAN_LINK_OFFSET).cast());
        sys::DropCachedPlan(source);
        head.expose_provenance()
    }
});

/// A live `CachedPlanSource`. Only its owner drops one: a statement, a function or a foreign key's trigger.
#[derive(Clone, Copy)]
pub struct PlanSource(*mut CachedPlanSource);

pub fn iterate_sources() -> impl Iterator<Item = PlanSource> {
    let head = ptr::with_exposed_provenance_mut(*LIST_ADDRESS);
    // SAFETY: the list has the saved plans, and the callers collect it before they change it.
    unsafe { iterate_linked_list(head, sys::PLAN_LINK_OFFSET) }.map(PlanSource)
}

/// Returns the most used of the saved plans, in the order of their addresses.
pub fn list_sources() -> Vec<PlanSource> {
    let mut sources: Vec<_> = iterate_sources().collect();
    sources.sort_by_key(|source| std::cmp::Reverse(source.count_uses()));
    sources.truncate(MAX_PLAN_COUNT);
    sources.sort_by_key(|source| source.0);
    sources
}

impl PlanSource {
    fn read_field<T: Copy>(self, field: sys::Field<CachedPlanSource, T>) -> T {
        // SAFETY: the source is live.
        unsafe { field.read_value(self.0) }
    }

    fn count_uses(self) -> i64 {
        self.read_field(CachedPlanSource::num_custom_plans) + self.read_field(CachedPlanSource::num_generic_plans)
    }

    fn get_text(&self) -> &[u8] {
        // SAFETY: the source owns its text.
        unsafe { borrow_text(self.read_field(CachedPlanSource::query_string)) }
    }

    pub fn hash_text(self) -> u64 {
        compute_hash(self.get_text())
    }

    fn is_prepared_statement(self) -> bool {
        self.read_field(CachedPlanSource::fixed_result)
    }

    pub fn can_plan_ahead(self) -> bool {
        let tree = self.read_field(CachedPlanSource::raw_parse_tree);
        // SAFETY: the source owns its parse tree.
        self.is_prepared_statement() && !tree.is_null() && unsafe { sys::stmt_requires_parse_analysis(tree) }
    }

    /// The next use analyzes and plans the statement again.
    pub fn discard_analysis(self) {
        // SAFETY: the source is live, and an invalidation makes the same change.
        unsafe { CachedPlanSource::is_valid.write_value(self.0, false) }
    }

    /// Must run in a step.
    pub fn build_generic_plan(self) {
        // SAFETY: the source is live and saved. Without parameters, `GetCachedPlan` builds and keeps the generic plan.
        unsafe {
            let plan = sys::GetCachedPlan(self.0, ptr::null_mut(), ptr::null_mut(), ptr::null_mut());
            sys::ReleaseCachedPlan(plan, ptr::null_mut());
            CachedPlanSource::num_generic_plans.write_value(self.0, 0);
        }
    }

    pub fn is_foreign_key_check(self) -> bool {
        !self.is_prepared_statement()
            && self.read_field(CachedPlanSource::parserSetup).is_none()
            && self.get_text().ends_with(b" FOR KEY SHARE OF x")
    }

    pub fn read_history(self) -> PlanHistory {
        let count = self.read_field(CachedPlanSource::num_custom_plans);
        PlanHistory {
            custom_plan_count: count.min(TRIAL_PLAN_COUNT) as u8,
            mean_custom_cost: self.read_field(CachedPlanSource::total_custom_cost) / count.max(1) as f64,
            may_use_generic_plan: count <= TRIAL_PLAN_COUNT || self.read_field(CachedPlanSource::generic_cost) >= 0.0,
        }
    }

    fn write_history(self, history: PlanHistory) {
        let total_cost = history.mean_custom_cost * f64::from(history.custom_plan_count);
        // SAFETY: the source is live.
        unsafe {
            CachedPlanSource::num_custom_plans.write_value(self.0, history.custom_plan_count.into());
            CachedPlanSource::total_custom_cost.write_value(self.0, total_cost);
        }
    }

    /// Must run in a step. The check's text is PostgreSQL's, has no literal, and qualifies every name.
    fn plan_foreign_key_check(self) {
        let flags = sys::SECURITY_LOCAL_USERID_CHANGE | sys::SECURITY_NOFORCE_RLS;
        // SAFETY: a check runs as its table's owner, with these flags, and the end of the step restores both.
        unsafe { sys::SetUserIdAndSecContext(self.read_field(CachedPlanSource::rewriteRoleId), flags) };
        self.build_generic_plan();
    }
}

/// Gives the prepared statements their histories, and plans the foreign-key checks that the previous backend has run.
pub fn restore_plans(runner: &StepRunner, histories: &BTreeMap<u64, PlanHistory>) {
    let find_history = |source: PlanSource| Some((source, *histories.get(&source.hash_text())?));
    let sources: Vec<_> = iterate_sources().filter_map(find_history).collect();
    for (source, history) in sources {
        source.write_history(history);
        if source.is_foreign_key_check() && history.may_use_generic_plan {
            runner.run_step(|| source.plan_foreign_key_check());
        }
    }
}
