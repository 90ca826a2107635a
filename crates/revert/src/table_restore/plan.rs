//! Finds the definitions to restore, on a temporary branch.
//!
//! It moves the tables to their staging schemas there, and drops them with `CASCADE`. The entries that this removes from the
//! output of `pg_dump` are exactly what depends on them, so no list of object kinds is needed.

use std::collections::{HashMap, HashSet};

use branchline_jobs::{JobContext, Snapshot};
use branchline_postgres_format::Oid;
use branchline_types::{Error, Result};
use serde::Deserialize;
use serde_json::Value;
use tokio_postgres::types::Type;

use super::archive::{Entry, parse_archive};
use super::comparison::{ObjectCalls, TypeDefinitions};
use super::quote_identifier;
use super::sequences::load_sequences;
use crate::catalog::{self, Column};
use crate::session::{Session, SqlResult};

/// The triggers of the constraints of the tables `$1` that are not simply enabled. `pg_dump` omits them.
const LIST_TRIGGER_STATES: &str =
    "SELECT json_build_object('table_name', tgrelid::regclass, 'constrained_table', conrelid::regclass,
        'constraint_name', conname, 'function_oid', tgfoid, 'state', tgenabled)::text
    FROM pg_trigger JOIN pg_constraint c ON c.oid = tgconstraint
    WHERE tgisinternal AND tgenabled <> 'O' AND ARRAY[conrelid, confrelid] && $1::regclass[]::oid[]";

/// The indexes of each partition in `$1` that have the same columns, by the OIDs of their entries. For each of the parent's indexes,
/// `ATTACH PARTITION` takes the oldest one that matches, ignoring its direction. So they must be created in the order of their parents.
const LIST_SIMILAR_INDEXES: &str =
    "SELECT json_agg(coalesce(k.oid, indexrelid)::int8 ORDER BY inhparent, indexrelid)::text
    FROM pg_index JOIN pg_class c ON c.oid = indrelid LEFT JOIN pg_inherits ON inhrelid = indexrelid
    LEFT JOIN pg_constraint k ON (conrelid, conindid) = (indrelid, indexrelid) AND contype IN ('p', 'u', 'x')
    WHERE indrelid = ANY ($1::regclass[]) AND relispartition GROUP BY indrelid, indkey::text HAVING count(*) > 1";

/// Names are qualified and quoted.
#[derive(Debug, Deserialize)]
pub struct Table {
    pub oid: Oid,
    pub original_name: String,
    /// The table's own original name, unless it is a partition.
    pub root_name: String,
    pub staged_name: String,
    pub final_name: String,
    pub staging_schema: String,
    pub final_schema: String,
    /// Its inheritance parents. In a `Plan`, those that are restored with it have their staged names.
    pub parents: Vec<String>,
    /// A parent is not restored with it.
    pub has_other_parent: bool,
    pub other_partition_parent: Option<String>,
    pub partition_bounds: Option<String>,
    /// `ANALYZE` could read a foreign table, whose remote name can depend on the local schema.
    pub has_foreign_rows: bool,
    pub subscriptions: Vec<Subscription>,
    /// The columns whose values are OIDs of objects that a restore can create.
    pub object_columns: Vec<String>,
    pub inherited_columns: Vec<String>,
    /// The constraint's name for each column.
    pub not_null_names: HashMap<String, String>,
    pub inherited_constraints: Vec<String>,
    /// Without generated columns.
    #[serde(skip)]
    pub columns: Vec<Column>,
    /// The stored ones.
    pub generated_columns: Vec<String>,
    pub has_binary_format: bool,
    pub block_count: u32,
    is_unlogged: bool,
    belongs_to_extension: bool,
}

/// A table's row of `pg_subscription_rel`, which `pg_dump` omits.
#[derive(Debug, Deserialize)]
pub struct Subscription {
    pub oid: Oid,
    pub name: String,
    pub is_ready: bool,
    pub lsn: Option<String>,
}

pub struct StagedSequence {
    pub oid: Oid,
    pub name: String,
    /// It must continue after these too.
    pub issued_values: Vec<i64>,
}

pub struct Plan {
    pub tables: Vec<Table>,
    /// They create the tables and the dropped functions that those call, and precede the rows.
    pub creation: Vec<Entry>,
    /// They follow the rows. The groups run in any order, and the entries of each in theirs.
    pub index_groups: Vec<Vec<Entry>>,
    /// They follow the indexes.
    pub completion: Vec<Entry>,
    /// They affect other tables or roles, so they run in the transaction that publishes the tables.
    pub publication: Vec<Entry>,
    /// Statements that set the positions of the tables' sequences.
    pub sequence_positions: Vec<String>,
    pub sequences: Vec<StagedSequence>,
    /// The name and the lock mode of each other table that the publication alters.
    pub locks: Vec<(String, String)>,
    /// The result of `LIST_TRIGGER_STATES`.
    pub trigger_states: Vec<Value>,
    pub types: TypeDefinitions,
    /// Those of the objects that the drop removes.
    pub calls: ObjectCalls,
    search_path: String,
    /// The materialized views that had rows, in the order of their dependencies.
    pub populated_views: Vec<(Oid, String)>,
    /// Objects that survive the drop with another definition, for example without a column.
    pub altered_objects: Vec<String>,
    /// What a copy under another name does not get.
    pub omitted_objects: Vec<String>,
    /// The database's schema after the drop.
    pub remaining_entries: Vec<Entry>,
    pub schema_prefix: String,
}

pub async fn dump_schema(context: &JobContext, snapshot: &Snapshot<'_>, session: &Session) -> Result<Vec<Entry>> {
    parse_archive(&context.host.sessions.dump_schema(snapshot.wait_for_branch().await, &session.database_name).await?)
}

/// Returns `roots` and their descendants. `copy_name` is the schema and the name of the only root's copy.
pub async fn load_tables(
    session: &Session,
    roots: &[Oid],
    schema_prefix: &str,
    copy_name: Option<&[String]>,
) -> SqlResult<Vec<Table>> {
    let parameters =
        [(&roots as _, Type::OID_ARRAY), (&schema_prefix as _, Type::TEXT), (&copy_name as _, Type::TEXT_ARRAY)];
    let query = include_str!("tables.sql").replace("NEW_NAME", NEW_NAME);
    let mut tables: Vec<Table> = session.query_json(&query, &parameters).await?;
    let mut descriptions = catalog::load_tables(session, tables.iter().map(|table| table.oid)).await?;
    for table in &mut tables {
        let description = descriptions.remove(&table.oid).expect("nobody else changes a snapshot");
        let problem = match table {
            Table { is_unlogged: true, .. } => "the history has no rows of an unlogged or temporary table",
            _ if table.belongs_to_extension || description.is_hypertable || description.is_compressed => {
                "an extension manages it; copy its rows from a restored branch"
            }
            _ => {
                table.columns = description.columns.into_iter().filter(|column| !column.is_generated).collect();
                continue;
            }
        };
        return Err(Error::refused(format!("table {} cannot be restored: {problem}", table.original_name)).into());
    }
    Ok(tables)
}

/// The name of the relation `c` in the result. In a copy of the root `$1[1]`, each name starts with the copy's, `$3[2]`.
/// `x` and `ROOT_x` have the same candidate, so the former is named by its OID. The hash differs between copies.
const NEW_NAME: &str = "(SELECT CASE WHEN $3 IS NULL THEN c.relname WHEN c.oid = root.oid THEN $3[2]::name
        WHEN octet_length(candidate) < 64
            AND NOT EXISTS (SELECT FROM pg_class WHERE relname = concat(root.relname, '_', c.relname)::name)
        THEN candidate::name ELSE concat(left($3[2], 12), '_', c.oid, '_', to_hex(hashtext($3[2])))::name END
    FROM pg_class root, concat($3[2], '_', CASE WHEN starts_with(c.relname, root.relname || '_')
        THEN substr(c.relname, length(root.relname) + 2) ELSE c.relname::text END) candidate WHERE root.oid = $1[1])";

async fn move_to_staging(
    session: &Session,
    tables: &[Table],
    roots: &[Oid],
    schema_prefix: &str,
    copy_name: Option<&[String]>,
) -> SqlResult<()> {
    // `CREATE TABLE ... INHERITS` would put the parents' columns first.
    for Table { original_name, parents, .. } in tables {
        for parent in parents {
            session.execute_statements(&format!("ALTER TABLE {original_name} NO INHERIT {parent}")).await?;
        }
    }
    for Table { original_name, staging_schema, .. } in tables {
        let statements = format!(
            "CREATE SCHEMA IF NOT EXISTS {staging_schema}; ALTER TABLE {original_name} SET SCHEMA {staging_schema}"
        );
        session.execute_statements(&statements).await?;
    }
    let query = format!(
        "SELECT to_json(format('ALTER TABLE %s RENAME TO %I', c.oid::regclass, {NEW_NAME}))::text FROM pg_class c
        JOIN pg_namespace n ON n.oid = relnamespace WHERE $3 IS NOT NULL AND starts_with(nspname, $2)
            AND relname <> {NEW_NAME} ORDER BY length(relname) DESC"
    );
    let parameters =
        [(&roots as _, Type::OID_ARRAY), (&schema_prefix as _, Type::TEXT), (&copy_name as _, Type::TEXT_ARRAY)];
    session.execute_statements(&session.query_json::<String>(&query, &parameters).await?.join(";")).await
}

impl Plan {
    /// Changes the schema of `snapshot`, to which `session` is connected.
    pub async fn build(
        context: &JobContext,
        snapshot: Snapshot<'_>,
        session: Session,
        roots: &[Oid],
        copy_name: Option<&[String]>,
    ) -> SqlResult<Self> {
        context.report_progress("reading the definitions".into());
        let schema_prefix = super::staging::generate_schema_prefix();
        let tables = load_tables(&session, roots, &schema_prefix, copy_name).await?;
        let oids = Vec::from_iter(tables.iter().map(|table| table.oid).filter(|_| copy_name.is_none()));
        let locks = session.query_json(include_str!("locks.sql"), &[(&oids, Type::OID_ARRAY)]).await?;
        move_to_staging(&session, &tables, roots, &schema_prefix, copy_name).await?;
        let staged_names = Vec::from_iter(tables.iter().map(|table| &table.staged_name));
        let trigger_states = session.query_json(LIST_TRIGGER_STATES, &[(&staged_names, Type::TEXT_ARRAY)]).await?;
        let similar_indexes = session.query_json(LIST_SIMILAR_INDEXES, &[(&staged_names, Type::TEXT_ARRAY)]).await?;
        let types = TypeDefinitions::load(&session, &staged_names, false).await?;
        let mut calls = ObjectCalls::load(&session).await?;
        let mut sequences = Vec::new();
        for sequence in load_sequences(&session, &tables).await? {
            if sequence.name.starts_with(&schema_prefix) {
                let issued_values =
                    if sequence.is_unlogged { sequence.load_column_bounds(&session).await? } else { Vec::new() };
                sequences.push(StagedSequence { oid: sequence.oid, name: sequence.name, issued_values });
            }
        }
        let entries = dump_schema(context, &snapshot, &session).await?;
        let query = "SELECT to_json(format('SELECT setval(%L, %L, %L)', c.oid::regclass, last_value, is_called))::text
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, pg_get_sequence_data(c.oid)
            WHERE relkind = 'S' AND starts_with(nspname, $1)";
        let sequence_positions = session.query_json(query, &[(&schema_prefix, Type::TEXT)]).await?;
        let views = Vec::from_iter(
            entries.iter().filter(|entry| entry.has_kind(&["MATERIALIZED VIEW"])).map(|entry| entry.object.oid),
        );
        let query = "SELECT json_build_array(oid::int8, oid::regclass)::text FROM pg_class
            WHERE oid = ANY ($1) AND relispopulated ORDER BY array_position($1, oid)";
        let populated_views = session.query_json(query, &[(&views, Type::OID_ARRAY)]).await?;
        let schemas = HashSet::<_>::from_iter(tables.iter().map(|table| table.staging_schema.as_str()));
        session.execute_statements(&format!("DROP SCHEMA {} CASCADE", Vec::from_iter(schemas).join(", "))).await?;
        calls.retain_dropped_objects(&session).await?;
        let search_path = calls.list_operator_schemas().into_iter().flat_map(|schema| [schema, ", "]).collect();
        let mut plan = Self {
            remaining_entries: dump_schema(context, &snapshot, &session).await?,
            tables,
            sequence_positions,
            sequences,
            locks,
            trigger_states,
            types,
            calls,
            search_path,
            populated_views,
            schema_prefix,
            creation: Vec::new(),
            index_groups: Vec::new(),
            completion: Vec::new(),
            publication: Vec::new(),
            altered_objects: Vec::new(),
            omitted_objects: Vec::new(),
        };
        plan.assign_steps(entries, &similar_indexes, copy_name.is_some());
        plan.assign_parents(copy_name.is_some());
        Ok(plan)
    }

    /// Lets `statements` find the operators whose schemas their text cannot name.
    pub fn add_search_path(&self, statements: &str) -> String {
        let schemas = &self.search_path;
        format!("SET search_path = pg_catalog, {schemas}pg_temp; {statements}\n; SET search_path = pg_catalog, pg_temp")
    }

    pub fn build_statements(&self, entry: &Entry) -> String {
        self.add_search_path(&entry.build_statements())
    }

    /// A copy has no parent but those that are copied with it.
    fn assign_parents(&mut self, is_copy: bool) {
        let staged_names = HashMap::<_, _>::from_iter(
            self.tables.iter().map(|table| (table.original_name.clone(), table.staged_name.clone())),
        );
        for table in &mut self.tables {
            let rename_parent = |name: &String| staged_names.get(name).or(Some(name).filter(|_| !is_copy)).cloned();
            table.parents = table.parents.iter().filter_map(rename_parent).collect();
            if is_copy {
                (table.has_other_parent, table.other_partition_parent) = (false, None);
            }
        }
    }

    /// Returns the IDs of the functions that the tables' defaults, constraints and indexes call, and of their attributes.
    fn list_needed_functions(&self, entries: &[Entry]) -> HashSet<i32> {
        let (mut called_ids, mut ids) = (HashSet::new(), HashSet::new());
        for entry in entries.iter().rev() {
            let is_needed = entry.has_kind(&["FUNCTION"]) && called_ids.contains(&entry.id);
            ids.extend(is_needed.then_some(entry.id));
            let precedes_publication =
                entry.is_pre_data || entry.has_kind(&["INDEX", "CONSTRAINT", "CHECK CONSTRAINT"]);
            if is_needed || self.is_staged(entry) && precedes_publication {
                called_ids.extend(entry.dependencies.iter().copied());
            }
        }
        let attributes = entries.iter().filter(|entry| entry.is_attribute() && entry.depends_on_any(&ids));
        &ids | &attributes.map(|entry| entry.id).collect()
    }

    fn is_staged(&self, entry: &Entry) -> bool {
        entry.object.schema.starts_with(&self.schema_prefix)
    }

    /// Tells whether the tables are complete without `entry`, whose other objects may be gone or may exist again.
    pub fn is_optional(&self, entry: &Entry) -> bool {
        // It only disables a trigger that a partition gets from its parent.
        let is_trigger_state =
            entry.has_kind(&["TRIGGER"]) && entry.definition.statements.trim_start().starts_with("ALTER TABLE");
        !self.is_staged(entry) || entry.has_kind(&["FK CONSTRAINT", "PUBLICATION TABLE"]) || is_trigger_state
    }

    pub fn describe_entry(&self, entry: &Entry) -> String {
        let schema = if entry.object.schema.is_empty() { String::new() } else { format!("{}.", entry.object.schema) };
        self.replace_staging_schemas(&format!("{} {schema}{}", entry.object.kind, entry.object.tag))
    }

    pub fn replace_staging_schemas(&self, message: &str) -> String {
        let replace_schema = |text: String, table: &Table| {
            text.replace(&format!("{}.", table.staging_schema), &format!("{}.", table.final_schema))
        };
        self.tables.iter().fold(message.to_owned(), replace_schema)
    }

    fn assign_steps(&mut self, entries: Vec<Entry>, similar_indexes: &[Vec<Oid>], is_copy: bool) {
        let remaining_objects = HashSet::<_>::from_iter(self.remaining_entries.iter().map(|entry| &entry.object));
        let unchanged =
            HashSet::<_>::from_iter(self.remaining_entries.iter().map(|entry| (&entry.object, &entry.definition)));
        // The dependencies of an inner attachment include the indexes of other ancestors, so only its statement tells the parent.
        let inner_attachments =
            ["ALTER TABLE ONLY", "ALTER INDEX"].map(|command| format!("{command} {}", self.schema_prefix));
        // A copy's foreign key would block the deletes of the table that it refers to, or lose rows by their cascade.
        let foreign_keys = HashSet::<_>::from_iter(
            entries.iter().filter(|entry| entry.has_kind(&["FK CONSTRAINT"])).map(|entry| entry.id),
        );
        let (needed_functions, mut indexes) = (self.list_needed_functions(&entries), Vec::new());
        for entry in entries {
            if unchanged.contains(&(&entry.object, &entry.definition))
                || entry.has_kind(&["SCHEMA"])
                || entry.object.tag.starts_with(&format!("SCHEMA {}", self.schema_prefix))
            {
                continue;
            }
            let joins_other_table = entry.has_kind(&["TABLE ATTACH", "INDEX ATTACH"])
                && !inner_attachments.iter().any(|start| entry.definition.statements.trim_start().starts_with(start));
            let is_external = !self.is_staged(&entry) || joins_other_table || entry.has_kind(&["PUBLICATION TABLE"]);
            let needs_foreign_key = entry.dependencies.iter().chain([&entry.id]).any(|id| foreign_keys.contains(id));
            if remaining_objects.contains(&entry.object) {
                self.altered_objects.push(self.describe_entry(&entry));
            } else if needed_functions.contains(&entry.id) {
                self.creation.push(entry);
            } else if is_copy && (is_external || needs_foreign_key) {
                let description = (!entry.has_kind(&["ACL", "COMMENT"])).then(|| self.describe_entry(&entry));
                self.omitted_objects.extend(description);
            } else if joins_other_table && entry.has_kind(&["INDEX ATTACH"]) {
                // `ATTACH PARTITION` attaches the indexes that the parent has now.
            } else if is_external {
                self.publication.push(entry);
            } else if entry.is_pre_data {
                self.creation.push(entry);
            } else if entry.has_kind(&["INDEX", "CONSTRAINT"]) {
                indexes.push(entry);
            } else if entry.has_kind(&["INDEX ATTACH", "CHECK CONSTRAINT"]) {
                self.completion.push(entry);
            } else {
                self.publication.push(entry);
            }
        }
        for oids in similar_indexes {
            let mut group = Vec::from_iter(indexes.extract_if(.., |entry| oids.contains(&entry.object.oid)));
            group.sort_by_key(|entry| oids.iter().position(|oid| *oid == entry.object.oid));
            self.index_groups.push(group);
        }
        self.index_groups.extend(indexes.into_iter().map(|entry| vec![entry]));
    }
}

/// Returns the schema and the name. `text` is quoted as in SQL.
pub async fn parse_table_name(session: &Session, text: &str, default_schema: &str) -> SqlResult<Vec<String>> {
    let mut parts = catalog::parse_name(session, text).await?;
    if parts.len() == 1 {
        parts.insert(0, default_schema.to_owned());
    }
    if parts.len() != 2 || parts.iter().any(|part| part.len() > 63) {
        return Err(Error::invalid_input(format!(
            "table={text} is not NAME or SCHEMA.NAME with at most 63 bytes each"
        ))
        .into());
    }
    Ok(parts)
}

pub async fn find_table(session: &Session, name: &[String]) -> SqlResult<Oid> {
    let quoted_name = format!("{}.{}", quote_identifier(&name[0]), quote_identifier(&name[1]));
    let query = "SELECT oid::text FROM pg_class WHERE oid = to_regclass($1) AND relkind IN ('r', 'p') AND oid >= 16384";
    let table = session.query_json(query, &[(&quoted_name, Type::TEXT)]).await?.pop();
    let database = &session.database_name;
    Ok(table.ok_or_else(|| {
        Error::not_found(format!("the PostgreSQL database {database} had no table {quoted_name} at the target"))
    })?)
}
