//! Compiles PL/pgSQL functions and plans their queries.
//!
//! A query's analysis needs the variables of a running call. So each step calls the function with null arguments, and a
//! PL/pgSQL plugin ends the step before the first declaration or statement runs.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_void;
use std::ptr;

use branchline_session_protocol::{CacheProfile, FunctionProfile, FunctionQuery, PlanHistory};

use super::compute_hash;
use super::plans::{PlanSource, hash_search_path};
use super::relations::TableTrigger;
use super::steps::{StepRunner, abort_step};
use super::sys::{
    self, CachedPlanSource, FunctionCallInfoBaseData, Oid, PLpgSQL_expr, PLpgSQL_function, PLpgSQL_plugin,
    PLpgSQL_stmt, SPIPrepareOptions, borrow_field, iterate_list,
};
use crate::postgres::borrow_text;

/// What the plugin does in the current step.
#[derive(Clone, Copy)]
struct Request {
    search_path_hash: u64,
    query: Option<FunctionQuery>,
    history: Option<PlanHistory>,
}

thread_local! {
    static REQUEST: Cell<Option<Request>> = const { Cell::new(None) };
    static PLUGIN: *mut PLpgSQL_plugin = {
        let plugin = Box::into_raw(Box::new([0usize; sys::PLUGIN_SIZE / size_of::<usize>()])).cast();
        // SAFETY: the allocation has the structure's size, and the other callbacks are optional.
        unsafe {
            PLpgSQL_plugin::func_setup.write_value(plugin, Some(check_search_path));
            PLpgSQL_plugin::func_beg.write_value(plugin, Some(prepare_requested_query));
        }
        plugin
    };
}

/// While it is installed, no PL/pgSQL code can run.
pub fn get_plugin() -> *mut PLpgSQL_plugin {
    PLUGIN.with(|plugin| *plugin)
}

/// Returns null if PL/pgSQL is not loaded.
fn find_parser_setup() -> *mut c_void {
    // SAFETY: the name is a C string. PostgreSQL loads libraries with `RTLD_GLOBAL`.
    unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"plpgsql_parser_setup".as_ptr()) }
}

pub fn list_functions(sources: &[PlanSource]) -> Vec<FunctionProfile> {
    let parser_setup = find_parser_setup();
    let mut profiles = BTreeMap::new();
    for source in sources {
        let search_path = source.read_field(CachedPlanSource::search_path);
        let is_in_function =
            source.read_field(CachedPlanSource::parserSetup).is_some_and(|hook| hook as *mut c_void == parser_setup);
        if !is_in_function || search_path.is_null() {
            continue;
        }
        // SAFETY: that hook's argument is the expression that owns the source. A replaced function has no key.
        unsafe {
            let expression = source.read_field(CachedPlanSource::parserSetupArg).cast();
            let function = PLpgSQL_expr::func.read_value(expression);
            let key: *mut sys::CachedFunctionHashKey = *borrow_field(function, sys::FUNCTION_KEY_OFFSET);
            if key.is_null() {
                continue;
            }
            let profile = profiles.entry(function).or_insert_with(|| FunctionProfile {
                function: PLpgSQL_function::fn_oid.read_value(function),
                collation: PLpgSQL_function::fn_input_collation.read_value(function),
                trigger: sys::CachedFunctionHashKey::trigOid.read_value(key),
                search_path_hash: hash_search_path(search_path),
                queries: Vec::new(),
            });
            if PLpgSQL_expr::expr_simple_expr.read_value(expression).is_null() && !source.is_utility_statement() {
                profile.queries.push(FunctionQuery {
                    text_hash: source.hash_text(),
                    analysis_hash: source.hash_analysis(),
                    cursor_options: source.read_field(CachedPlanSource::cursor_options),
                });
            }
        }
    }
    profiles.into_values().collect()
}

/// Calls `function` with null arguments.
///
/// # Safety
/// The function accepts those, and `trigger_context`, which can be null.
pub unsafe fn call_function(function: Oid, collation: Oid, trigger_context: *mut sys::TriggerData) {
    // SAFETY: the call has capacity for any number of arguments.
    unsafe {
        let info = sys::palloc0(sys::FUNCTION_INFO_SIZE).cast();
        sys::fmgr_info(function, info);
        let call: *mut FunctionCallInfoBaseData =
            sys::palloc0(sys::FUNCTION_ARGUMENTS_OFFSET + sys::MAX_ARGUMENT_COUNT * sys::FUNCTION_ARGUMENT_SIZE).cast();
        FunctionCallInfoBaseData::flinfo.write_value(call, info);
        FunctionCallInfoBaseData::context.write_value(call, trigger_context.cast());
        FunctionCallInfoBaseData::fncollation.write_value(call, collation);
        for index in 0..sys::MAX_ARGUMENT_COUNT {
            *borrow_field(call, sys::FUNCTION_NULL_FLAG_OFFSET + index * sys::FUNCTION_ARGUMENT_SIZE) = true;
        }
        sys::FmgrInfo::fn_addr.read_value(info).expect("fmgr_info sets the address")(call);
    }
}

fn is_plpgsql_function(function: Oid) -> bool {
    // SAFETY: a step has a transaction. The function's row is read last, so `fmgr_info` finds the same version cached.
    unsafe {
        let language = sys::get_language_oid(c"plpgsql".as_ptr(), false);
        language < sys::FirstNormalObjectId
            && language == sys::GetSysCacheOid(sys::PROCOID, sys::Anum_pg_proc_prolang, function as sys::Datum, 0, 0, 0)
    }
}

pub fn prepare_functions(runner: &StepRunner, profile: &CacheProfile, triggers: &[TableTrigger]) {
    for function in &profile.functions {
        let trigger = triggers.iter().find(|trigger| trigger.trigger == function.trigger);
        for query in function.queries.iter().copied().map(Some).chain(function.queries.is_empty().then_some(None)) {
            let history = query.and_then(|query| profile.plan_histories.get(&query.text_hash).copied());
            REQUEST.set(Some(Request { search_path_hash: function.search_path_hash, query, history }));
            runner.run_step(|| {
                let context = trigger.map_or(ptr::null_mut(), |trigger| trigger.build_context());
                if is_plpgsql_function(function.function) {
                    // SAFETY: PL/pgSQL accepts null arguments, and checks the context.
                    unsafe { call_function(function.function, function.collation, context) };
                }
            });
        }
    }
    REQUEST.set(None);
}

/// The compilation has resolved the variables' types. If the session's calls have another `search_path`, for example from
/// `SET LOCAL`, the first of them must compile the function again.
unsafe extern "C" fn check_search_path(_: *mut sys::PLpgSQL_execstate, function: *mut PLpgSQL_function) {
    // SAFETY: PostgreSQL discards a function whose `fn_xmin` differs from that of its catalog row.
    unsafe {
        let hash = hash_search_path(sys::GetSearchPathMatcher(sys::CurrentMemoryContext));
        if REQUEST.get().is_none_or(|request| request.search_path_hash != hash) {
            *borrow_field::<sys::TransactionId>(function, sys::FUNCTION_XMIN_OFFSET) = 0;
            abort_step();
        }
    }
}

unsafe extern "C" fn prepare_requested_query(_: *mut sys::PLpgSQL_execstate, function: *mut PLpgSQL_function) {
    if let Some(Request { query: Some(query), history, .. }) = REQUEST.take() {
        // SAFETY: the function is running, so its statements are live.
        unsafe {
            let body = PLpgSQL_function::action.read_value(function).cast();
            visit_queries(body, &|expression| prepare_query(expression, query, history));
        }
    }
    abort_step();
}

/// Does what PL/pgSQL's private `exec_prepare_plan` does for a query that is not a simple expression.
///
/// # Safety
/// `expression` belongs to the running function.
unsafe fn prepare_query(expression: *mut PLpgSQL_expr, query: FunctionQuery, history: Option<PlanHistory>) {
    // SAFETY: the call handler has connected to SPI, and the symbol is a `ParserSetupHook`.
    unsafe {
        let text = PLpgSQL_expr::query.read_value(expression);
        if !PLpgSQL_expr::plan.read_value(expression).is_null() || compute_hash(borrow_text(text)) != query.text_hash {
            return;
        }
        let options = sys::palloc0(sys::PREPARE_OPTIONS_SIZE).cast();
        let parser_setup = std::mem::transmute::<*mut c_void, sys::ParserSetupHook>(find_parser_setup());
        SPIPrepareOptions::parserSetup.write_value(options, parser_setup);
        SPIPrepareOptions::parserSetupArg.write_value(options, expression.cast());
        SPIPrepareOptions::parseMode.write_value(options, PLpgSQL_expr::parseMode.read_value(expression));
        SPIPrepareOptions::cursorOptions.write_value(options, query.cursor_options);
        let plan = sys::SPI_prepare_extended(text, options);
        let source = iterate_list(sys::_SPI_plan::plancache_list.read_value(plan)).next().map(PlanSource);
        // A variable of type `record` has its real type only once it is assigned.
        if let Some(source) = source.filter(|source| source.hash_analysis() == query.analysis_hash) {
            sys::SPI_keepplan(plan);
            PLpgSQL_expr::plan.write_value(expression, plan);
            source.build_plan(history);
        }
    }
}

/// Visits the expressions in `statement` that are commonly queries. It skips cursors and exception handlers.
///
/// # Safety
/// `statement` is live.
unsafe fn visit_queries(statement: *mut PLpgSQL_stmt, visit: &dyn Fn(*mut PLpgSQL_expr)) {
    // SAFETY: `cmd_type` determines the structure, and so the offsets of its expressions and of its lists of statements.
    unsafe {
        let visit_body = |parent: *mut PLpgSQL_stmt, offset| {
            iterate_list(*borrow_field(parent, offset)).for_each(|child| visit_queries(child, visit))
        };
        let visit_branches = |list_offset, body_offset| {
            iterate_list(*borrow_field(statement, list_offset)).for_each(|branch| visit_body(branch, body_offset))
        };
        let (expression_offset, body_offsets): (_, &[usize]) = match PLpgSQL_stmt::cmd_type.read_value(statement) {
            sys::PLPGSQL_STMT_ASSIGN => (Some(sys::ASSIGN_EXPRESSION_OFFSET), &[]),
            sys::PLPGSQL_STMT_EXECSQL => (Some(sys::SQL_STATEMENT_OFFSET), &[]),
            sys::PLPGSQL_STMT_PERFORM => (Some(sys::PERFORM_EXPRESSION_OFFSET), &[]),
            sys::PLPGSQL_STMT_RETURN => (Some(sys::RETURN_EXPRESSION_OFFSET), &[]),
            sys::PLPGSQL_STMT_RETURN_QUERY => (Some(sys::RETURN_QUERY_OFFSET), &[]),
            sys::PLPGSQL_STMT_BLOCK => (None, &[sys::BLOCK_BODY_OFFSET]),
            sys::PLPGSQL_STMT_LOOP => (None, &[sys::LOOP_BODY_OFFSET]),
            sys::PLPGSQL_STMT_WHILE => (None, &[sys::WHILE_BODY_OFFSET]),
            sys::PLPGSQL_STMT_FORI => (None, &[sys::FOR_INTEGER_BODY_OFFSET]),
            sys::PLPGSQL_STMT_FOREACH_A => (None, &[sys::FOREACH_BODY_OFFSET]),
            sys::PLPGSQL_STMT_FORS => (Some(sys::FOR_QUERY_OFFSET), &[sys::FOR_QUERY_BODY_OFFSET]),
            sys::PLPGSQL_STMT_FORC | sys::PLPGSQL_STMT_DYNFORS => (None, &[sys::FOR_QUERY_BODY_OFFSET]),
            sys::PLPGSQL_STMT_IF => {
                visit_branches(sys::IF_BRANCHES_OFFSET, sys::ELSIF_BODY_OFFSET);
                (Some(sys::IF_CONDITION_OFFSET), &[sys::IF_THEN_OFFSET, sys::IF_ELSE_OFFSET])
            }
            sys::PLPGSQL_STMT_CASE => {
                visit_branches(sys::CASE_BRANCHES_OFFSET, sys::CASE_BRANCH_BODY_OFFSET);
                (None, &[sys::CASE_ELSE_OFFSET])
            }
            _ => (None, &[]),
        };
        body_offsets.iter().for_each(|&offset| visit_body(statement, offset));
        let expression = expression_offset.map(|offset| *borrow_field::<*mut PLpgSQL_expr>(statement, offset));
        expression.into_iter().filter(|expression| !expression.is_null()).for_each(visit);
    }
}
