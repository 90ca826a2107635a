//! Makes each notable transaction, and each batch, log a summary of itself just before it commits or prepares.
//!
//! DDL is collected as it runs. Row counts come from PostgreSQL's own statistics of the transaction, which include
//! triggers and cascades and exclude rolled-back subtransactions. An ordinary transaction costs one walk over the
//! tables that it wrote, and logs nothing.

#![allow(unsafe_code)]

mod custom_plans;
pub mod last_batch;
mod subcommands;
mod unlogged_writes;

use std::ffi::{c_char, c_int, c_uint, c_void};
use std::mem::ManuallyDrop;
use std::ptr;
use std::sync::{Mutex, MutexGuard};

use branchline_compute_shared::REVERTED_TABLES_SETTING;
use branchline_page_protocol::{encode_batch_summary, encode_transaction_summary};
use branchline_types::{TableChange, TransactionSummary};

use crate::agent_slots::is_agent_session;
use crate::inheritance::iterate_ancestors;
use crate::postgres::{borrow_text, get_setting, has_transaction_id, iterate_written_tables, read_global, sys};

const LARGE_ROW_COUNT: i64 = TransactionSummary::NOTABLE_ROW_COUNT as i64;
/// A transaction that updates and deletes this many rows of one table is notable if they are at least half of it.
const MIN_ROW_COUNT: i64 = 100;
const MIN_BATCH_ROW_COUNT: i64 = TransactionSummary::BATCH_ROW_COUNT as i64;
/// Applies separately to changes that lose rows and to other DDL, so that the latter cannot displace the former.
const MAX_CHANGES: usize = 100;
const MAX_SEQUENCE_CHANGES: usize = 1000;
const MAX_SUBCOMMANDS: usize = 20;
const TABLE_KINDS: &[u8] = b"rpm";
const RELATION_COMMAND_SUFFIXES: [&str; 7] =
    ["TABLE", "TABLE AS", "SELECT INTO", "VIEW", "INDEX", "SEQUENCE", "CLUSTER"];

struct Change {
    subtransaction: sys::SubTransactionId,
    action: &'static str,
    table: Option<String>,
    row_count: Option<u64>,
    subcommands: Vec<(sys::SubTransactionId, String)>,
}

struct Collector {
    /// The tag of the DDL statement that is running, or else of the last one.
    command: &'static str,
    /// The latest utility statement has added an entry without a table.
    has_statement_entry: bool,
    changes: Vec<Change>,
    /// The name of each partition or inheritance child that DDL has changed, with that of a table above it.
    partitions: Vec<(String, String)>,
    is_incomplete: bool,
}

static COLLECTOR: Mutex<Collector> = Mutex::new(Collector::new());

/// The guard must not live across a call that can raise an error.
fn lock_collector() -> MutexGuard<'static, Collector> {
    COLLECTOR.lock().expect("a panic aborts")
}

impl Collector {
    const fn new() -> Self {
        Self {
            command: "",
            has_statement_entry: false,
            changes: Vec::new(),
            partitions: Vec::new(),
            is_incomplete: false,
        }
    }

    fn add_change(&mut self, action: &'static str, table: Option<String>, row_count: Option<u64>) {
        // SAFETY: it only reads a variable.
        let subtransaction = unsafe { sys::GetCurrentSubTransactionId() };
        let similar_count = self
            .changes
            .iter()
            .filter(|change| {
                change.action != TableChange::SETVAL_ACTION
                    && TableChange::is_destructive(change.action) == TableChange::is_destructive(action)
            })
            .count();
        // An existing entry is at least as old, so it is rolled back only together with this change.
        if let Some(change) = self.changes.iter_mut().find(|change| change.action == action && change.table == table) {
            if TableChange::has_exact_count(action) {
                change.row_count = change.row_count.zip(row_count).map(|(left, right)| left + right);
            }
        } else if similar_count < MAX_CHANGES {
            self.changes.push(Change { subtransaction, action, table, row_count, subcommands: Vec::new() });
        } else {
            self.is_incomplete = true;
        }
    }

    fn add_subcommands(&mut self, action: &str, table: String, descriptions: Vec<String>) {
        // SAFETY: it only reads a variable.
        let subtransaction = unsafe { sys::GetCurrentSubTransactionId() };
        let table = Some(table);
        if let Some(change) = self.changes.iter_mut().find(|change| change.action == action && change.table == table) {
            change.subcommands.extend(descriptions.into_iter().map(|description| (subtransaction, description)));
            change.subcommands.truncate(MAX_SUBCOMMANDS + 1);
            if let Some((_, excess)) = change.subcommands.get_mut(MAX_SUBCOMMANDS) {
                *excess = "...".to_owned();
            }
        }
    }

    /// Lets a search for a partitioned table find the DDL on its partitions.
    fn list_partition_changes(&self) -> Vec<TableChange> {
        let mut changes = Vec::new();
        for (partition, table) in &self.partitions {
            let list_actions = |table| {
                let changes = self.changes.iter().filter(move |change| change.table.as_ref() == Some(table));
                changes.map(|change| change.action)
            };
            for action in list_actions(partition).filter(|&action| list_actions(table).all(|other| other != action)) {
                let action = format!("{action}{}", TableChange::PARTITION_SUFFIX);
                let change = TableChange { action, table: Some(table.clone()), row_count: None };
                if !changes.contains(&change) {
                    changes.push(change);
                }
            }
        }
        changes
    }

    /// Removes the entry without a table that the running statement added at its start.
    fn remove_statement_entry(&mut self) {
        if std::mem::take(&mut self.has_statement_entry) {
            self.changes.retain(|change| change.action != self.command || change.table.is_some());
        }
    }
}

/// # Safety
/// `query` has run, and has not ended.
pub unsafe fn record_query(query: *mut sys::QueryDesc) {
    // SAFETY: the caller guarantees it.
    unsafe {
        custom_plans::record_query(query);
        last_batch::record_query(query);
        unlogged_writes::record_query(query);
    }
}

/// # Safety
/// `statement` is the parse tree of a utility statement that is about to run.
pub unsafe fn record_statement(statement: *mut sys::Node, context: sys::ProcessUtilityContext) {
    // SAFETY: the caller guarantees it, and a command's name is static.
    unsafe {
        if context == sys::PROCESS_UTILITY_SUBCOMMAND {
            return;
        }
        let command =
            str::from_utf8(borrow_text(sys::GetCommandTagName(sys::CreateCommandTag(statement)))).unwrap_or("");
        lock_collector().has_statement_entry = false;
        if command == "COPY" {
            unlogged_writes::record_possible_write();
        }
        // A job's temporary functions are no change of the user's.
        if command.ends_with(" FUNCTION") && is_agent_session() {
            return;
        }
        // For these, PostgreSQL answers for the inner statement, which it may have to analyze.
        if !matches!(command, "EXECUTE" | "EXPLAIN" | "PREPARE")
            && sys::GetCommandLogLevel(statement) == sys::LOGSTMT_DDL
        {
            let mut collector = lock_collector();
            collector.command = command;
            let previous_count = collector.changes.len();
            collector.add_change(command, None, None);
            collector.has_statement_entry = collector.changes.len() > previous_count;
        }
        // Some subcommands, such as `DETACH PARTITION` and `DROP CONSTRAINT`, report no relation to the access hook.
        if command == "ALTER TABLE" && *statement.cast::<c_uint>() == sys::T_AlterTableStmt {
            let name = sys::AlterTableStmt::relation.read_value(statement.cast());
            let table = sys::RangeVarGetRelidExtended(name, sys::NoLock, sys::RVR_MISSING_OK, None, ptr::null_mut());
            // The statement has no lock yet, without which only the catalog cache is safe to read.
            if b"rp".contains(&(sys::get_rel_relkind(table) as u8)) && sys::get_rel_persistence(table) as u8 != b't' {
                let (schema, name) = read_name(table);
                record_change(command, table, (schema, name));
                let descriptions = subcommands::describe_subcommands(statement.cast());
                lock_collector().add_subcommands(command, format_table(schema, name), descriptions);
            }
        }
    }
}

/// # Safety
/// The arguments are those of PostgreSQL's hook.
pub unsafe fn observe_access(
    access: sys::ObjectAccessType,
    class: sys::Oid,
    object: sys::Oid,
    column: c_int,
    argument: *mut c_void,
) {
    // SAFETY: the arguments are PostgreSQL's, and `argument` has the type that belongs to `access`.
    unsafe {
        let is_requested = match access {
            sys::OAT_POST_CREATE => !sys::ObjectAccessPostCreate::is_internal.read_value(argument.cast()),
            sys::OAT_DROP => {
                sys::ObjectAccessDrop::dropflags.read_value(argument.cast()) & sys::PERFORM_DELETION_INTERNAL == 0
            }
            sys::OAT_POST_ALTER | sys::OAT_TRUNCATE => true,
            _ => false,
        };
        if is_requested && class == sys::RelationRelationId {
            record_relation(access, object, column);
        }
    }
}

/// The statement holds a lock on `relation`. Only the relation cache has one that it has just created.
unsafe fn record_relation(access: sys::ObjectAccessType, relation: sys::Oid, column: c_int) {
    // SAFETY: the entry and its catalog row are valid until it is closed.
    unsafe {
        let entry = sys::RelationIdGetRelation(relation);
        if entry.is_null() {
            return;
        }
        let row = sys::RelationData::rd_rel.read_value(entry);
        let kind = sys::FormData_pg_class::relkind.read_value(row) as u8;
        let is_temporary = sys::FormData_pg_class::relpersistence.read_value(row) as u8 == b't';
        let schema_id = sys::FormData_pg_class::relnamespace.read_value(row);
        let name = sys::pstrdup(row.byte_add(sys::RELATION_NAME_OFFSET).cast());
        sys::RelationClose(entry);

        let command = lock_collector().command;
        let action = match access {
            sys::OAT_TRUNCATE => "TRUNCATE",
            sys::OAT_DROP if column == 0 && b"rp".contains(&kind) => "DROP TABLE",
            sys::OAT_DROP if column == 0 && kind == b'v' => "DROP VIEW",
            sys::OAT_DROP if column == 0 && kind == b'm' => "DROP MATERIALIZED VIEW",
            sys::OAT_DROP if column == 0 && kind == b'f' => "DROP FOREIGN TABLE",
            _ => command,
        };
        // Indexes and sequences that come and go with their table are not listed.
        let is_subject = match kind {
            b'i' | b'I' => action.ends_with("INDEX"),
            b'S' => action.ends_with("SEQUENCE"),
            _ => b"rpmvf".contains(&kind) && !action.is_empty(),
        };
        // Other DDL can cascade from a permanent object to a temporary relation.
        let is_relation_command = RELATION_COMMAND_SUFFIXES.iter().any(|suffix| command.ends_with(suffix));
        if is_temporary && is_relation_command {
            lock_collector().remove_statement_entry();
        } else if !is_temporary && is_subject {
            record_change(action, relation, (sys::get_namespace_name(schema_id), name));
        }
    }
}

/// # Safety
/// `schema` and `name` are those of `relation`, and null or C strings.
unsafe fn record_change(action: &'static str, relation: sys::Oid, (schema, name): (*const c_char, *const c_char)) {
    // SAFETY: the caller guarantees it, and `read_name` returns the same kind of names.
    let format_name = |(schema, name)| unsafe { format_table(schema, name) };
    let row_count =
        Some(estimate_row_count(relation) as u64).filter(|count| *count > 0 && TableChange::is_destructive(action));
    let mut collector = lock_collector();
    if action == collector.command {
        collector.remove_statement_entry();
    }
    collector.add_change(action, Some(format_name((schema, name))), row_count);
    // An incomplete summary matches every table.
    let is_incomplete = collector.is_incomplete;
    drop(collector);
    for table_name in iterate_ancestors(relation).filter(|_| !is_incomplete).map(read_name) {
        let names = (format_name((schema, name)), format_name(table_name));
        let partitions = &mut lock_collector().partitions;
        if !partitions.contains(&names) {
            partitions.push(names);
        }
    }
}

/// Returns the names of the schema and the relation, each of which can be null.
fn read_name(relation: sys::Oid) -> (*const c_char, *const c_char) {
    // SAFETY: a transaction is in progress.
    unsafe { (sys::get_namespace_name(sys::get_rel_namespace(relation)), sys::get_rel_name(relation)) }
}

/// Records that `sequence`, on which the transaction has a lock, has moved back from `previous_value`.
pub fn record_sequence_rewind(sequence: sys::Oid, previous_value: i64, is_ascending: bool) {
    // SAFETY: a transaction is in progress.
    let table = Some(unsafe {
        format_table(sys::get_namespace_name(sys::get_rel_namespace(sequence)), sys::get_rel_name(sequence))
    });
    let action = TableChange::SETVAL_ACTION;
    let mut collector = lock_collector();
    if let Some(change) = collector.changes.iter_mut().find(|change| change.action == action && change.table == table) {
        let select_furthest = if is_ascending { i64::max } else { i64::min };
        change.row_count = change.row_count.map(|value| select_furthest(value as i64, previous_value) as u64);
    } else if collector.changes.len() < MAX_SEQUENCE_CHANGES {
        // No rollback undoes `setval`, so the change belongs to no subtransaction.
        collector.changes.push(Change {
            subtransaction: 0,
            action,
            table,
            row_count: Some(previous_value as u64),
            subcommands: Vec::new(),
        });
    } else {
        collector.is_incomplete = true;
    }
}

/// Returns 0 if there are no statistics.
fn estimate_row_count(table: sys::Oid) -> i64 {
    // SAFETY: the entry is null or lives as long as the transaction.
    unsafe {
        let entry = sys::pgstat_fetch_stat_tabentry(table);
        if entry.is_null() { 0 } else { sys::PgStat_StatTabEntry::live_tuples.read_value(entry).max(0) }
    }
}

unsafe fn copy_text(text: *const c_char) -> String {
    // SAFETY: the caller passes null or a C string.
    String::from_utf8_lossy(unsafe { borrow_text(text) }).into_owned()
}

unsafe fn format_table(schema: *const c_char, name: *const c_char) -> String {
    // SAFETY: the caller passes null or C strings.
    unsafe { format!("{}.{}", copy_text(schema), copy_text(name)) }
}

#[derive(Clone, Copy)]
struct RowCounts {
    table: sys::Oid,
    updated: i64,
    deleted: i64,
}

/// The changes of a table, which for a partitioned one are those of all its partitions.
struct TableCounts {
    counts: RowCounts,
    /// The counts are those of an inheritance parent and all its descendants, each of which also has its own.
    includes_children: bool,
    /// Of the partitions or children that have changed.
    estimated_row_count: i64,
    has_mostly_changed_partition: bool,
}

impl TableCounts {
    /// Tells whether this is a parent whose children were changed only under their own names. They may be unrelated tables
    /// with common columns, so their sum must not make a batch, or link their runs.
    fn is_unused_parent(&self) -> bool {
        // SAFETY: it only reads the process's table of locks. A statement locks the table that it names.
        self.includes_children
            && !unsafe { sys::CheckRelationOidLockedByMe(self.counts.table, sys::RowExclusiveLock, true) }
    }
}

impl RowCounts {
    fn get_total(self) -> i64 {
        self.updated + self.deleted
    }

    fn is_most_of(self, table_row_count: i64) -> bool {
        self.get_total() >= MIN_ROW_COUNT && 2 * self.get_total() >= table_row_count
    }

    /// Excludes catalogs, TOAST tables, temporary tables, and tables that the transaction has dropped.
    fn is_user_table(self) -> bool {
        // SAFETY: the transaction is still in progress. The kind of a missing relation is 0.
        unsafe {
            self.table >= sys::FirstNormalObjectId
                && TABLE_KINDS.contains(&(sys::get_rel_relkind(self.table) as u8))
                && sys::get_rel_persistence(self.table) as u8 != b't'
        }
    }
}

fn iterate_row_counts() -> impl Iterator<Item = RowCounts> + Clone {
    iterate_all_row_counts().filter(|counts| counts.get_total() > 0)
}

fn iterate_all_row_counts() -> impl Iterator<Item = RowCounts> + Clone {
    // SAFETY: the entries live until the transaction has ended.
    let read_counts = |entry: *mut _| unsafe {
        RowCounts {
            table: sys::PgStat_TableStatus::id.read_value(sys::PgStat_TableXactStatus::parent.read_value(entry)),
            updated: sys::PgStat_TableXactStatus::tuples_updated.read_value(entry),
            deleted: sys::PgStat_TableXactStatus::tuples_deleted.read_value(entry),
        }
    };
    iterate_written_tables().map(read_counts)
}

#[derive(Clone, Copy)]
enum ChangeSize {
    Ordinary,
    Batch,
    Notable,
}

/// Adds the truncations that have passed no access hook, such as those of a subscription's worker.
fn record_truncations() {
    for entry in iterate_written_tables() {
        // SAFETY: the entry lives until the transaction has ended, and a truncation locks its table. A dropped one has no kind.
        unsafe {
            let table = sys::PgStat_TableStatus::id.read_value(sys::PgStat_TableXactStatus::parent.read_value(entry));
            if sys::PgStat_TableXactStatus::truncdropped.read_value(entry)
                && sys::get_rel_relkind(table) as u8 == b'r'
                && sys::get_rel_persistence(table) as u8 != b't'
            {
                record_change("TRUNCATE", table, read_name(table));
            }
        }
    }
}

/// Returns nothing for a transaction that is too small to be a batch, and then needs no catalog look-up. An error leaks the list.
fn sum_row_counts(min_row_count: i64) -> ManuallyDrop<Vec<TableCounts>> {
    let mut tables = ManuallyDrop::new(Vec::<TableCounts>::new());
    if iterate_row_counts().map(RowCounts::get_total).sum::<i64>() < min_row_count && !custom_plans::has_counts() {
        return tables;
    }
    for counts in iterate_row_counts().filter(|counts| counts.is_user_table()) {
        // SAFETY: the transaction is still in progress, and has locked the table.
        let (is_partition, has_children) =
            unsafe { (sys::get_rel_relispartition(counts.table), sys::has_subclass(counts.table)) };
        let ancestors = iterate_ancestors(counts.table);
        if is_partition {
            // Users know a partition's rows by the name of the partitioned table.
            add_row_counts(&mut tables, ancestors.last().unwrap_or(counts.table), false, counts);
        } else {
            for parent in ancestors.chain(has_children.then_some(counts.table)) {
                add_row_counts(&mut tables, parent, true, counts);
            }
            add_row_counts(&mut tables, counts.table, false, counts);
        }
    }
    for reported in std::iter::from_fn(custom_plans::take_table_counts).filter(|counts| counts.is_user_table()) {
        let totals = tables.iter().filter(|total| total.counts.table == reported.table);
        let total = totals.max_by_key(|total| total.includes_children);
        let (updated, deleted) = total.map_or((0, 0), |total| (total.counts.updated, total.counts.deleted));
        let uncounted = RowCounts {
            updated: (reported.updated - updated).max(0),
            deleted: (reported.deleted - deleted).max(0),
            ..reported
        };
        // Batches from compressed chunks and from others must have the same action, to form one run.
        // SAFETY: the transaction is still in progress, and has locked the table.
        if unsafe { sys::has_subclass(reported.table) && sys::get_rel_relkind(reported.table) as u8 == b'r' } {
            add_row_counts(&mut tables, reported.table, true, uncounted);
        }
        add_row_counts(&mut tables, reported.table, false, uncounted);
    }
    tables
}

fn add_row_counts(tables: &mut Vec<TableCounts>, table: sys::Oid, includes_children: bool, addition: RowCounts) {
    let is_same = |other: &TableCounts| (other.counts.table, other.includes_children) == (table, includes_children);
    let index = tables.iter().position(is_same).unwrap_or_else(|| {
        let counts = RowCounts { table, updated: 0, deleted: 0 };
        tables.push(TableCounts {
            counts,
            includes_children,
            estimated_row_count: 0,
            has_mostly_changed_partition: false,
        });
        tables.len() - 1
    });
    let total = &mut tables[index];
    total.counts.updated += addition.updated;
    total.counts.deleted += addition.deleted;
    if includes_children || table != addition.table || addition.get_total() >= MIN_ROW_COUNT {
        let row_count = estimate_row_count(addition.table);
        total.estimated_row_count += row_count;
        total.has_mostly_changed_partition |= addition.is_most_of(row_count);
    }
}

fn classify_row_counts(tables: &[TableCounts], min_row_count: i64) -> ChangeSize {
    let total: i64 = tables.iter().filter(|table| !table.includes_children).map(|table| table.counts.get_total()).sum();
    let mut used_tables = tables.iter().filter(|table| !table.is_unused_parent());
    let is_mostly_changed =
        |table: &TableCounts| table.has_mostly_changed_partition || table.counts.is_most_of(table.estimated_row_count);
    if total >= LARGE_ROW_COUNT || used_tables.clone().any(is_mostly_changed) {
        ChangeSize::Notable
    } else if used_tables.any(|table| table.counts.get_total() >= min_row_count) {
        ChangeSize::Batch
    } else {
        ChangeSize::Ordinary
    }
}

fn record_row_counts(tables: &[TableCounts]) {
    for total @ &TableCounts { counts: RowCounts { table, updated, deleted }, includes_children, .. } in tables {
        let (schema, name) = read_name(table);
        let actions = if includes_children { TableChange::INHERITED_ACTIONS } else { TableChange::ROW_ACTIONS };
        for (action, row_count) in actions.into_iter().zip([updated, deleted]).filter(|(_, count)| *count > 0) {
            let row_count = (!total.is_unused_parent()).then_some(row_count as u64);
            // SAFETY: the names are null or C strings.
            lock_collector().add_change(action, Some(unsafe { format_table(schema, name) }), row_count);
        }
    }
}

fn log_summary() {
    if is_agent_session() {
        for table in get_setting(REVERTED_TABLES_SETTING).lines() {
            lock_collector().add_change("REVERT", Some(table.to_owned()), None);
        }
    }
    record_truncations();
    // `DROP TABLE IF EXISTS` keeps its entry without a table only if it has dropped nothing.
    lock_collector().changes.retain(|change| change.table.is_some() || change.action != "DROP TABLE");
    let has_ddl = !lock_collector().changes.is_empty();
    let has_uncounted_rows = custom_plans::has_uncounted_rows(iterate_row_counts());
    let min_row_count =
        if last_batch::has_repeated_statement() || has_uncounted_rows { 1 } else { MIN_BATCH_ROW_COUNT };
    let tables = sum_row_counts(min_row_count);
    let size = if has_uncounted_rows { ChangeSize::Notable } else { classify_row_counts(&tables, min_row_count) };
    let is_full_batch = !matches!(classify_row_counts(&tables, MIN_BATCH_ROW_COUNT), ChangeSize::Ordinary);
    last_batch::finish_transaction(is_full_batch || has_uncounted_rows);
    // Such a summary matches every table, and so also the hypertable.
    lock_collector().is_incomplete |= has_uncounted_rows;
    if !matches!(size, ChangeSize::Ordinary) {
        record_row_counts(&tables);
    }
    drop(ManuallyDrop::into_inner(tables));
    let encode_summary = match size {
        ChangeSize::Ordinary if !has_ddl => {
            if is_agent_session() {
                log_record(encode_batch_summary(&TransactionSummary::default()));
            }
            return;
        }
        ChangeSize::Batch if !has_ddl => encode_batch_summary,
        _ => encode_transaction_summary,
    };
    // SAFETY: the transaction is in progress, and the name is null or a C string.
    let record = encode_summary(&unsafe { take_summary(sys::get_database_name(read_global!(MyDatabaseId))) });
    log_record(record);
}

fn log_record(record: Vec<u8>) {
    // SAFETY: the transaction has an XID, so the process can write WAL. The record's data outlives its insertion, and
    // the commit's flush covers it.
    unsafe {
        let record = ManuallyDrop::new(record);
        sys::XLogBeginInsert();
        sys::XLogRegisterData(record.as_ptr().cast(), record.len() as u32);
        sys::XLogInsert(sys::RM_XLOG_ID, sys::XLOG_NOOP);
        drop(ManuallyDrop::into_inner(record));
    }
}

unsafe fn take_summary(database: *const c_char) -> TransactionSummary {
    let mut collector = lock_collector();
    let partition_changes = collector.list_partition_changes();
    let convert_change = |Change { action, table, row_count, subcommands, .. }| {
        let subcommands: Vec<_> = subcommands.into_iter().map(|(_, description)| description).collect();
        let separator = if subcommands.is_empty() { "" } else { TableChange::DETAIL_SEPARATOR };
        TableChange { action: format!("{action}{separator}{}", subcommands.join(", ")), table, row_count }
    };
    TransactionSummary {
        // SAFETY: the caller passes null or a C string.
        database: unsafe { copy_text(database) },
        role: get_setting("session_authorization"),
        application_name: get_setting("application_name"),
        changes: collector.changes.drain(..).map(convert_change).chain(partition_changes).collect(),
        is_incomplete: collector.is_incomplete,
    }
}

pub fn handle_transaction_event(event: sys::XactEvent) {
    match event {
        sys::XACT_EVENT_PRE_COMMIT | sys::XACT_EVENT_PRE_PREPARE if has_transaction_id() => {
            unlogged_writes::log_tables();
            log_summary();
        }
        sys::XACT_EVENT_COMMIT | sys::XACT_EVENT_ABORT | sys::XACT_EVENT_PREPARE => {
            *lock_collector() = Collector::new();
            custom_plans::clear_state();
            last_batch::clear_state();
            unlogged_writes::clear_state();
        }
        _ => {}
    }
}

/// Subtransaction IDs increase, so every change from `subtransaction` on is its own or a descendant's.
pub fn handle_subtransaction_event(event: sys::SubXactEvent, subtransaction: sys::SubTransactionId) {
    if event == sys::SUBXACT_EVENT_ABORT_SUB {
        lock_collector().changes.retain_mut(|change| {
            change.subcommands.retain(|(id, _)| *id < subtransaction);
            change.subtransaction < subtransaction
        });
        custom_plans::discard_counts(subtransaction);
    }
}
