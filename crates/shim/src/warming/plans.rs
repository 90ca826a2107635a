//! Cached plans. PostgreSQL plans a query anew for its first five executions, and then once more for the generic plan.
//! With the previous backend's history and a generic plan, the first execution plans only if a later one would.

use std::collections::BTreeMap;
use std::ffi::c_void;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ptr;
use std::sync::LazyLock;

use branchline_session_protocol::PlanHistory;

use super::compute_hash;
use super::steps::StepRunner;
use super::sys::{self, CachedPlanSource, Oid, Param, iterate_linked_list, iterate_list};
use crate::postgres::borrow_text;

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
pub struct PlanSource(pub *mut CachedPlanSource);

fn iterate_sources() -> impl Iterator<Item = PlanSource> {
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

/// # Safety
/// `path` is live.
pub unsafe fn hash_search_path(path: *mut sys::SearchPathMatcher) -> u64 {
    // SAFETY: the list has OIDs.
    compute_hash(unsafe { iterate_list(sys::SearchPathMatcher::schemas.read_value(path)) }.collect::<Vec<Oid>>())
}

unsafe extern "C" fn hash_parameters(node: *mut sys::Node, hasher: *mut c_void) -> bool {
    // SAFETY: the node is null or starts with its tag, and `hash_analysis` passes the hasher.
    unsafe {
        match node.cast::<sys::NodeTag>().as_ref() {
            Some(&sys::T_Query) => sys::query_tree_walker_impl(node.cast(), Some(hash_parameters), hasher, 0),
            Some(&sys::T_Param) if Param::paramkind.read_value(node.cast()) == sys::PARAM_EXTERN => {
                let numbers = [Param::paramid, Param::paramtypmod].map(|field| field.read_value(node.cast()));
                let oids = [Param::paramtype, Param::paramcollid].map(|field| field.read_value(node.cast()));
                (numbers, oids).hash(&mut *hasher.cast::<DefaultHasher>());
                false
            }
            _ => sys::expression_tree_walker_impl(node, Some(hash_parameters), hasher),
        }
    }
}

impl PlanSource {
    pub fn read_field<T: Copy>(self, field: sys::Field<CachedPlanSource, T>) -> T {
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

    pub fn hash_analysis(self) -> u64 {
        let mut hasher = DefaultHasher::new();
        // SAFETY: the source owns both lists.
        unsafe {
            iterate_list::<Oid>(self.read_field(CachedPlanSource::relationOids)).for_each(|oid| oid.hash(&mut hasher));
            hash_parameters(self.read_field(CachedPlanSource::query_list).cast(), (&raw mut hasher).cast());
        }
        hasher.finish()
    }

    /// `hash_analysis` does not cover the query inside a utility statement.
    pub fn is_utility_statement(self) -> bool {
        // SAFETY: the source owns its list of queries.
        unsafe {
            iterate_list(self.read_field(CachedPlanSource::query_list))
                .any(|query| !sys::Query::utilityStmt.read_value(query).is_null())
        }
    }

    fn is_prepared_statement(self) -> bool {
        self.read_field(CachedPlanSource::fixed_result)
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

    /// Must run in a step.
    pub fn build_plan(self, history: Option<PlanHistory>) {
        // SAFETY: the source is live and saved. Without parameters, `GetCachedPlan` builds and keeps the generic plan.
        unsafe {
            if let Some(PlanHistory { custom_plan_count, mean_custom_cost, .. }) = history {
                CachedPlanSource::num_custom_plans.write_value(self.0, custom_plan_count.into());
                CachedPlanSource::total_custom_cost
                    .write_value(self.0, mean_custom_cost * f64::from(custom_plan_count));
            }
            if history.is_none_or(|history| history.may_use_generic_plan) {
                let plan = sys::GetCachedPlan(self.0, ptr::null_mut(), ptr::null_mut(), ptr::null_mut());
                sys::ReleaseCachedPlan(plan, ptr::null_mut());
                CachedPlanSource::num_generic_plans.write_value(self.0, 0);
            } else {
                sys::CachedPlanGetTargetList(self.0, ptr::null_mut());
            }
        }
    }
}

/// Plans the prepared statements, and the foreign-key checks that the previous backend has run.
pub fn plan_statements(runner: &StepRunner, histories: &BTreeMap<u64, PlanHistory>) {
    let mut sources: Vec<_> =
        iterate_sources().map(|source| (source, histories.get(&source.hash_text()).copied())).collect();
    sources.sort_by_key(|(_, history)| history.is_none());
    for (source, history) in sources.into_iter().take(MAX_PLAN_COUNT) {
        if source.is_prepared_statement() {
            runner.run_step(|| source.build_plan(history));
        } else if source.is_foreign_key_check() && history.is_some() {
            runner.run_step(|| {
                let flags = sys::SECURITY_LOCAL_USERID_CHANGE | sys::SECURITY_NOFORCE_RLS;
                // SAFETY: a check runs as its table's owner, with these flags. The end of the step restores both.
                unsafe { sys::SetUserIdAndSecContext(source.read_field(CachedPlanSource::rewriteRoleId), flags) };
                source.build_plan(history);
            });
        }
    }
}
