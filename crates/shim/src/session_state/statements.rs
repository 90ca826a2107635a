//! A session's named prepared statements.
//!
//! A statement is restored as PostgreSQL keeps one whose plan was invalidated: parsed, with its parameter and result
//! types, and not analyzed. So its next use succeeds or fails as it would have on the previous backend.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::{CStr, CString, c_int};
use std::mem::ManuallyDrop;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::{ptr, slice};

use branchline_session_protocol::{BlockingReason, PreparedStatement, StateChange, TypeDescription};

use super::blocking::record_permanent_reason;
use super::type_names::{self, describe_changed_type, describe_moved_type, describe_type};
use crate::errors::{FEATURE_NOT_SUPPORTED, raise_error};
use crate::postgres::HashTable;
use crate::postgres::sys::{self, CachedPlanSource, RawStmt, TupleDescData};

/// About what a gateway allocates for a statement besides its contents.
const STATEMENT_OVERHEAD_BYTES: usize = 256;

static STATEMENTS: HashTable = HashTable::new(c"Prepared Queries");

#[derive(Default)]
struct KnownStatements {
    /// The size in a gateway of each statement that existed at the last `record_changes`.
    byte_counts: HashMap<CString, usize>,
    total_bytes: usize,
    /// Those that have `types`.
    typed_statements: HashMap<CString, Arc<PreparedStatement>>,
    unreported: BTreeMap<CString, Option<Arc<PreparedStatement>>>,
    /// `standard_conforming_strings` at the end of the last request, and so when the current one was parsed.
    has_standard_strings: bool,
}

fn lock_known_statements() -> MutexGuard<'static, KnownStatements> {
    static KNOWN_STATEMENTS: LazyLock<Mutex<KnownStatements>> = LazyLock::new(Mutex::default);
    KNOWN_STATEMENTS.lock().expect("a panic aborts")
}

impl KnownStatements {
    fn remove_statement(&mut self, name: &CStr) {
        self.total_bytes -= self.byte_counts.remove(name).unwrap_or_default();
        self.typed_statements.remove(name);
        self.unreported.insert(name.into(), None);
    }

    fn add_statement(&mut self, name: &CStr, statement: PreparedStatement) {
        let byte_count = STATEMENT_OVERHEAD_BYTES
            + statement.text.count_bytes()
            + size_of_val(&statement.parameter_types[..])
            + statement.types.len() * (size_of::<TypeDescription>() + 2 * sys::NAMEDATALEN)
            + statement.result_attributes.as_ref().map_or(0, Vec::len);
        self.byte_counts.insert(name.into(), byte_count);
        self.total_bytes += byte_count;
        if self.total_bytes <= super::MAX_PART_BYTES {
            let statement = Arc::new(statement);
            if !statement.types.is_empty() {
                self.typed_statements.insert(name.into(), statement.clone());
            }
            self.unreported.insert(name.into(), Some(statement));
        } else {
            record_permanent_reason(BlockingReason::OversizedStatements);
        }
    }
}

pub fn record_request_end() {
    // SAFETY: it is a plain variable of this process.
    lock_known_statements().has_standard_strings = unsafe { sys::standard_conforming_strings };
    record_changes();
}

/// Must follow each operation that adds or removes statements. None does both, so the count shows every change.
pub fn record_changes() {
    let mut known = lock_known_statements();
    let statement_count = STATEMENTS.count_entries();
    if statement_count < known.byte_counts.len() {
        // SAFETY: the function only searches the table.
        let is_removed = |name: &&CString| unsafe { sys::FetchPreparedStatement(name.as_ptr(), false) }.is_null();
        let names: Vec<_> = known.byte_counts.keys().filter(is_removed).cloned().collect();
        names.iter().for_each(|name| known.remove_statement(name));
    } else if statement_count > known.byte_counts.len() {
        let mut entries = STATEMENTS.list_entries::<sys::PreparedStatement>();
        // SAFETY: an entry is live, and starts with its name.
        let get_name = |entry: *mut sys::PreparedStatement| unsafe { CStr::from_ptr(entry.cast()) };
        entries.retain(|&entry| !known.byte_counts.contains_key(get_name(entry)));
        let has_standard_strings = known.has_standard_strings;
        // An error while the catalogs are read would leave the mutex locked.
        drop(known);
        for entry in entries {
            // SAFETY: the entry is live.
            let statement = unsafe { read_statement(entry, has_standard_strings) };
            lock_known_statements().add_statement(get_name(entry), statement);
        }
    }
}

/// Returns `statement` with the descriptions that `find_replacement` gives, or `None` if it gives none.
fn replace_types(
    statement: &PreparedStatement,
    mut find_replacement: impl FnMut(&TypeDescription) -> Option<TypeDescription>,
) -> Option<PreparedStatement> {
    let mut changed = None;
    for (&prepared_id, known) in &statement.types {
        if let Some(replacement) = find_replacement(known) {
            changed.get_or_insert_with(|| statement.clone()).types.insert(prepared_id, replacement);
        }
    }
    changed
}

/// Returns the OID on this branch of the type that had `prepared_id`. Zero, for a missing type, makes each use fail.
fn get_current_type(statement: &PreparedStatement, prepared_id: sys::Oid) -> sys::Oid {
    match statement.types.get(&prepared_id) {
        Some(known) if known.branch == super::find_branch() => known.type_id,
        None if prepared_id < sys::FirstNormalObjectId => prepared_id,
        _ => 0,
    }
}

/// Runs before each commit, so that the gateway has recent descriptions if this backend is lost.
pub fn update_type_names() {
    if type_names::take_change() {
        describe_types(false);
    }
}

/// Runs when the connection leaves the branch.
pub fn describe_final_types() {
    describe_types(true);
}

fn describe_types(is_final: bool) {
    // An error leaks the copy.
    let statements = ManuallyDrop::new(lock_known_statements().typed_statements.clone());
    let mut changes: Vec<(TypeDescription, Option<TypeDescription>)> = Vec::new();
    let mut find_change = |known: &TypeDescription| {
        if let Some((_, change)) = changes.iter().find(|(previous, _)| previous == known) {
            return change.clone();
        }
        let change = describe_changed_type(known, is_final);
        changes.push((known.clone(), change.clone()));
        change
    };
    for (name, statement) in statements.iter() {
        if let Some(statement) = replace_types(statement, &mut find_change) {
            let mut known = lock_known_statements();
            known.remove_statement(name);
            known.add_statement(name, statement);
        }
    }
    drop(ManuallyDrop::into_inner(statements));
}

pub fn take_changes() -> impl Iterator<Item = StateChange> {
    let unreported = std::mem::take(&mut lock_known_statements().unreported);
    unreported.into_iter().map(|(name, statement)| StateChange::Statement { name, statement })
}

/// # Safety
/// `description` is live for as long as the result.
unsafe fn borrow_attributes<'a>(description: *mut TupleDescData) -> &'a mut [u8] {
    // SAFETY: the attributes follow their compact forms, and have no pointers.
    unsafe {
        let column_count = TupleDescData::natts.read_value(description) as usize;
        let offset = sys::COMPACT_ATTRIBUTES_OFFSET + column_count * sys::COMPACT_ATTRIBUTE_SIZE;
        slice::from_raw_parts_mut(description.byte_add(offset).cast(), column_count * sys::ATTRIBUTE_SIZE)
    }
}

/// # Safety
/// `description` is null, or live for as long as the result.
unsafe fn iterate_type_fields(description: *mut TupleDescData) -> impl Iterator<Item = *mut sys::Oid> {
    // SAFETY: the caller guarantees it.
    let attributes = if description.is_null() { &mut [] } else { unsafe { borrow_attributes(description) } };
    attributes.chunks_mut(sys::ATTRIBUTE_SIZE).map(|bytes| bytes[sys::ATTRIBUTE_TYPE_OFFSET..].as_mut_ptr().cast())
}

/// # Safety
/// `entry` is live.
unsafe fn read_statement(entry: *mut sys::PreparedStatement, has_standard_strings: bool) -> PreparedStatement {
    // SAFETY: an entry owns its source, and a source from SQL has a parse tree.
    unsafe {
        let source = sys::PreparedStatement::plansource.read_value(entry);
        let read_offset = || RawStmt::stmt_location.read_value(CachedPlanSource::raw_parse_tree.read_value(source));
        let read_type = |index| CachedPlanSource::param_types.read_value(source).add(index as usize).read();
        let result = CachedPlanSource::resultDesc.read_value(source);
        let parameter_types: Vec<_> = (0..CachedPlanSource::num_params.read_value(source)).map(read_type).collect();
        let result_types = iterate_type_fields(result).map(|field| *field);
        let type_ids: BTreeSet<_> = parameter_types.iter().copied().chain(result_types).collect();
        PreparedStatement {
            types: type_ids.into_iter().filter_map(|type_id| Some((type_id, describe_type(type_id)?))).collect(),
            text: CStr::from_ptr(CachedPlanSource::query_string.read_value(source)).into(),
            prepare_offset: sys::PreparedStatement::from_sql.read_value(entry).then(read_offset),
            has_standard_strings,
            parameter_types,
            result_attributes: (!result.is_null()).then(|| borrow_attributes(result).to_vec()),
        }
    }
}

/// Returns the parse tree of the statement that was prepared, or null for an empty one.
fn parse_statement(statement: &PreparedStatement) -> *mut RawStmt {
    // SAFETY: the parser returns a list of `RawStmt`, and the one at `prepare_offset` is a `PrepareStmt`.
    unsafe {
        let had_standard_strings = (&raw mut sys::standard_conforming_strings).replace(statement.has_standard_strings);
        // The text was accepted once, and a later `client_encoding` must not refuse it.
        let backslash_quote = (&raw mut sys::backslash_quote).replace(sys::BACKSLASH_QUOTE_ON);
        let list = sys::raw_parser(statement.text.as_ptr(), sys::RAW_PARSE_DEFAULT);
        sys::backslash_quote = backslash_quote;
        sys::standard_conforming_strings = had_standard_strings;
        if list.is_null() {
            return ptr::null_mut();
        }
        let elements = sys::List::elements.read_value(list).cast::<*mut RawStmt>();
        let trees = slice::from_raw_parts(elements, sys::List::length.read_value(list) as usize);
        let Some(offset) = statement.prepare_offset else { return trees[0] };
        let is_expected = |tree: &&*mut RawStmt| {
            let command = sys::GetCommandTagName(sys::CreateCommandTag(RawStmt::stmt.read_value(**tree)));
            RawStmt::stmt_location.read_value(**tree) == offset && CStr::from_ptr(command) == c"PREPARE"
        };
        let Some(&tree) = trees.iter().find(is_expected) else {
            let message = format!("the text of a prepared statement has no PREPARE at offset {offset}");
            raise_error(sys::ERROR, FEATURE_NOT_SUPPORTED, message)
        };
        RawStmt::stmt.write_value(tree, sys::PrepareStmt::query.read_value(RawStmt::stmt.read_value(tree).cast()));
        tree
    }
}

pub fn restore_statement(name: &CStr, statement: Option<&PreparedStatement>) {
    lock_known_statements().remove_statement(name);
    let moved_statement = statement.and_then(|statement| replace_types(statement, describe_moved_type));
    let is_renamed = |prepared_id| {
        let names = [statement, moved_statement.as_ref()].map(|found| Some(&found?.types.get(&prepared_id)?.name));
        names[1].is_some() && names[0] != names[1]
    };
    let statement = moved_statement.as_ref().or(statement);
    // SAFETY: these are the steps of a `Parse` message, without the analysis. They copy their arguments.
    unsafe {
        sys::DropPreparedStatement(name.as_ptr(), false);
        let Some(statement) = statement else { return };
        let text = statement.text.as_ptr();
        let types: *mut sys::Oid = sys::palloc0(size_of_val(&statement.parameter_types[..])).cast();
        for (index, &prepared_id) in statement.parameter_types.iter().enumerate() {
            let type_id = get_current_type(statement, prepared_id);
            if let Some(known) = statement.types.get(&prepared_id).filter(|_| type_id == 0) {
                type_names::record_missing_parameter_type(known);
            }
            types.add(index).write(type_id);
        }
        let type_count = statement.parameter_types.len() as c_int;
        let tree = parse_statement(statement);
        let tag =
            if tree.is_null() { sys::CMDTAG_UNKNOWN } else { sys::CreateCommandTag(RawStmt::stmt.read_value(tree)) };
        let source = sys::CreateCachedPlan(tree, text, tag);
        // PostgreSQL never analyzes the other statements again, and their analysis cannot fail.
        let needs_analysis = !tree.is_null() && sys::stmt_requires_parse_analysis(tree);
        let queries = if needs_analysis || tree.is_null() {
            ptr::null_mut()
        } else {
            sys::pg_analyze_and_rewrite_fixedparams(tree, text, types, type_count, ptr::null_mut())
        };
        let options = sys::CURSOR_OPT_PARALLEL_OK;
        // This describes the result of `SHOW` with a privilege check. That description is replaced, and each use checks again.
        let (mut role, mut security_flags) = (0, 0);
        sys::GetUserIdAndSecContext(&mut role, &mut security_flags);
        sys::SetUserIdAndSecContext(sys::ROLE_PG_READ_ALL_SETTINGS, security_flags);
        sys::CompleteCachedPlan(
            source,
            queries,
            ptr::null_mut(),
            types,
            type_count,
            None,
            ptr::null_mut(),
            options,
            true,
        );
        sys::SetUserIdAndSecContext(role, security_flags);
        let previous_context =
            (&raw mut sys::CurrentMemoryContext).replace(CachedPlanSource::context.read_value(source));
        let result = statement.result_attributes.as_deref().map_or(ptr::null_mut(), build_description);
        sys::CurrentMemoryContext = previous_context;
        // The client knows the old OID and name, so the next analysis must find that the result type has changed.
        let has_changed = |type_id| get_current_type(statement, type_id) != type_id || is_renamed(type_id);
        for field in iterate_type_fields(result).filter(|&field| has_changed(*field)) {
            *field = 0;
        }
        CachedPlanSource::resultDesc.write_value(source, result);
        CachedPlanSource::is_valid.write_value(source, !needs_analysis);
        sys::StorePreparedStatement(name.as_ptr(), source, statement.prepare_offset.is_some());
    }
    if let Some(statement) = statement {
        lock_known_statements().add_statement(name, statement.clone());
    }
}

fn build_description(attributes: &[u8]) -> *mut TupleDescData {
    let column_count = (attributes.len() / sys::ATTRIBUTE_SIZE) as c_int;
    // SAFETY: `attributes` are from `borrow_attributes` in a server of the same major version.
    unsafe {
        let description = sys::CreateTemplateTupleDesc(column_count);
        borrow_attributes(description).copy_from_slice(attributes);
        (0..column_count).for_each(|index| sys::populate_compact_attribute(description, index));
        description
    }
}
