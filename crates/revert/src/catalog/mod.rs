//! Table definitions, and the check that a row means the same in two states.

mod hypertables;

use std::collections::BTreeMap;

use branchline_postgres_format::Oid;
use branchline_types::{Error, Result};
use serde::Deserialize;
use tokio_postgres::types::Type;

pub use self::hypertables::{Hypertables, load_hypertables};
use crate::NamedValues;
use crate::session::{Row, Session, SqlError, SqlResult, format_output};
use crate::values::remove_inexact_suffix;

const FIRST_NORMAL_OID: Oid = 16_384;

/// Follows the name of a generated column in a refusal.
pub const GENERATED_VALUE_PROBLEM: &str = "would get another value than it had, because a function has changed or depends on a \
    setting such as search_path or timezone; set that with ALTER FUNCTION ... SET, or copy the rows from a restored branch";

pub type Tables = BTreeMap<Oid, Table>;

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Table {
    pub oid: Oid,
    /// Qualified and quoted.
    pub name: String,
    /// As `history` lists it.
    pub listed_name: String,
    /// The table itself, unless it is a partition.
    pub root: Oid,
    kind: char,
    pub owner: Oid,
    pub tablespace: Oid,
    pub file: Option<u32>,
    pub toast_file: Option<u32>,
    /// The stored columns, in the order of the root's, so that all partitions have the same order.
    pub columns: Vec<Column>,
    /// The enum labels and composite types on which the columns' text formats depend.
    type_definitions: Vec<String>,
    /// A column contains a `regconfig` or a `regdictionary`, whose text format depends on `search_path`.
    pub has_object_names: bool,
    /// For a root: a partition has a `BEFORE INSERT` trigger, whose writes cannot be told from the second half of a move.
    pub has_insert_trigger: bool,
    /// For a root: a move to one of its partitions logs no insertion.
    pub has_unlogged_partition: bool,
    /// Its extension can depend on its triggers, and on its agreement with other objects.
    pub is_extension_member: bool,
    pub is_hypertable: bool,
    /// It is a compressed chunk of a hypertable, or stores one. So its tuples are not its rows.
    pub is_compressed: bool,
    /// Why no reversal can write the table, each with the next step.
    pub obstacles: Vec<String>,
    pub key_checks: Vec<KeyCheck>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Column {
    pub number: i16,
    pub name: String,
    pub quoted_name: String,
    /// The OID and the modifier.
    type_id: (Oid, i32),
    pub type_name: String,
    /// Without domains and modifiers.
    base_type_name: String,
    /// It contains a type whose output function can lose information, or one that PostgreSQL does not define.
    has_inexact_texts: bool,
    /// Equal results of the send function mean equal values.
    has_binary_format: bool,
    /// No setting changes a value's text.
    pub has_fixed_text: bool,
    pub is_generated: bool,
    /// `GENERATED ALWAYS AS IDENTITY`.
    pub is_identity: bool,
    pub is_exact_number: bool,
    is_key: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyRole {
    /// The table refers to another.
    Child,
    Parent,
    DeferrableUnique,
    /// Its index enforces it.
    Primary,
}

/// A key of the table. For a unique key, `parent` and `child` are the table itself.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct KeyCheck {
    pub name: String,
    pub role: KeyRole,
    pub is_match_full: bool,
    columns: Vec<String>,
    /// The tables of `child` that are empty on a temporary branch.
    pub unlogged_children: Vec<Oid>,
    pub parent: KeyLookup,
    pub child: KeyLookup,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct KeyLookup {
    pub table: String,
    pub oid: Oid,
    pub column_numbers: Vec<i16>,
    pub owner: Oid,
    /// Compares the row `t` with the key in `d.c0`, `d.c1` and so on.
    pub condition: String,
}

impl Column {
    /// `xml_out` drops a document's declaration, but a cast keeps the stored text.
    fn get_text_cast(&self) -> &'static str {
        match self.base_type_name.as_str() {
            "xml" => "::text",
            "xml[]" => "::text[]",
            _ => "",
        }
    }

    /// Returns an expression whose output is the text in which `value` travels.
    pub fn format_text(&self, value: &str) -> String {
        format!("{value}{}", self.get_text_cast())
    }

    /// Returns an expression for the value that has traveled as `text`.
    pub fn format_input(&self, text: &str) -> String {
        format!("{text}{}::{}", self.get_text_cast(), self.type_name)
    }

    /// Returns a condition that `value` equals the result of parsing its text, unless every value of the type does. It needs
    /// [`Session::apply_parsing_settings`].
    pub fn format_exactness_check(&self, value: &str) -> Option<String> {
        if !self.has_inexact_texts || !self.get_text_cast().is_empty() {
            return None;
        }
        let (text, name) = (format_output(value), &self.base_type_name);
        let (stored, parsed) = (format!("ROW({value}::{name})"), format!("ROW(({text})::{name})"));
        let mut condition = format!("pg_catalog.record_image_eq({stored}, {parsed})");
        // The bytes can also have a cache, such as a geometry's bounding box.
        if self.has_binary_format {
            condition += &format!(" OR pg_catalog.record_send({stored}) = pg_catalog.record_send({parsed})");
        }
        let literal = name.replace('\'', "''");
        Some(format!(
            "CASE WHEN pg_catalog.num_nulls({value}) = 1 THEN true \
            WHEN pg_catalog.pg_input_is_valid({text}, '{literal}') THEN {condition} ELSE false END"
        ))
    }
}

impl Table {
    pub fn is_user_table(&self) -> bool {
        self.oid >= FIRST_NORMAL_OID && matches!(self.kind, 'r' | 'p')
    }

    pub fn is_partitioned(&self) -> bool {
        self.kind == 'p'
    }

    pub fn build_refusal(&self, reason: &str) -> Error {
        Error::refused(format!(
            "table {0} cannot be compared or reverted exactly: {reason}, or pass --skip-table {0}",
            self.name
        ))
    }

    pub fn require_uncompressed(&self) -> Result<()> {
        let reason = "TimescaleDB has compressed its rows; copy the rows from a restored branch";
        if self.is_compressed { Err(self.build_refusal(reason)) } else { Ok(()) }
    }

    /// Refuses the table unless its TIDs and its rows' texts mean the same in the state that `tables` describes.
    pub fn require_same_layout<'a>(&self, tables: &'a Tables) -> Result<&'a Table> {
        let list_layout = |table: &Table| -> Vec<_> {
            table.columns.iter().map(|column| (column.number, column.type_id, column.is_generated)).collect()
        };
        let has_types_of = |left: &Table, right: &Table| {
            right.type_definitions.iter().all(|definition| left.type_definitions.contains(definition))
        };
        let problem = match tables.get(&self.oid) {
            None => "it was dropped",
            Some(other) if other.root != self.root => "it was attached or detached",
            Some(other) if list_layout(other) != list_layout(self) => "its columns have changed",
            Some(other) if (other.tablespace, other.file) != (self.tablespace, self.file) => {
                "it was rewritten or truncated"
            }
            // A new enum label changes no existing value.
            Some(other) if !has_types_of(other, self) && !has_types_of(self, other) => "a column's type has changed",
            Some(other) => return Ok(other),
        };
        Err(self.build_refusal(&format!("{problem}; copy the rows from a restored branch")))
    }

    pub fn extract_key(&self, check: &KeyCheck, row: &Row) -> Row {
        let find_value = |name: &String| row[self.columns.iter().position(|column| column.name == *name)?].clone();
        check.columns.iter().map(find_value).collect()
    }

    /// It is empty for a table without a primary key.
    pub fn extract_primary_key<'a>(&self, row: &[Option<&'a str>]) -> Vec<Option<&'a str>> {
        self.columns.iter().zip(row).filter(|(column, _)| column.is_key).map(|(_, value)| *value).collect()
    }

    pub fn name_values(&self, row: Row) -> NamedValues {
        self.columns.iter().map(|column| column.name.clone()).zip(row.into_iter().map(remove_inexact_suffix)).collect()
    }

    pub fn name_primary_key(&self, row: &Row) -> Option<NamedValues> {
        let values = self.columns.iter().zip(row).filter(|(column, _)| column.is_key);
        let key: NamedValues =
            values.map(|(column, value)| (column.name.clone(), remove_inexact_suffix(value.clone()))).collect();
        (!key.is_empty()).then_some(key)
    }
}

/// Omits the tables that do not exist.
pub async fn load_tables(session: &Session, oids: impl IntoIterator<Item = Oid>) -> SqlResult<Tables> {
    let oids: Vec<_> = oids.into_iter().collect();
    let Hypertables { roots, compressed_chunks } = load_hypertables(session).await?;
    let parameters = [&oids, &roots, &compressed_chunks].map(|list| (list as _, Type::OID_ARRAY));
    let tables: Vec<Table> = session.query_json(include_str!("tables.sql"), &parameters).await?;
    Ok(tables.into_iter().map(|table| (table.oid, table)).collect())
}

/// Loads each table that has one of `file_numbers` as its own or its TOAST file, with its whole partition tree.
pub async fn load_tables_of_files(session: &Session, file_numbers: &[u32]) -> SqlResult<Tables> {
    let query = "WITH tables AS (SELECT oid, coalesce(pg_partition_root(oid)::oid, oid) AS root, reltoastrelid \
            FROM pg_class WHERE relkind IN ('r', 'p', 'm') AND relpersistence <> 't') \
        SELECT oid::text FROM tables WHERE root IN (SELECT root FROM tables \
            WHERE pg_relation_filenode(oid) = ANY ($1) OR pg_relation_filenode(reltoastrelid) = ANY ($1))";
    load_tables(session, session.query_json(query, &[(&file_numbers, Type::OID_ARRAY)]).await?).await
}

/// Returns `tables` with their partitions and inheritance children at every level.
pub async fn list_descendants(session: &Session, tables: &[Oid]) -> SqlResult<Vec<Oid>> {
    let query = "WITH RECURSIVE tree (member) AS (SELECT unnest($1) UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member) \
        SELECT member::text FROM tree";
    session.query_json(query, &[(&tables, Type::OID_ARRAY)]).await
}

/// A table whose changes are not in the WAL.
#[derive(Deserialize)]
pub struct UnloggedTable {
    pub oid: Oid,
    pub name: String,
    /// `history` lists a partition under its root's name.
    pub listed_name: String,
}

pub async fn list_unlogged_tables(session: &Session) -> SqlResult<Vec<UnloggedTable>> {
    let query = "SELECT json_build_object('name', c.oid::regclass::text, 'listed_name', nspname || '.' || r.relname, \
            'oid', c.oid::int8)::text \
        FROM pg_class c JOIN pg_class r ON r.oid = coalesce(pg_partition_root(c.oid)::oid, c.oid) \
            JOIN pg_namespace n ON n.oid = r.relnamespace \
        WHERE c.relkind = 'f' OR c.relkind = 'r' AND (c.relpersistence = 'u' \
            OR c.relam NOT IN (SELECT oid FROM pg_am WHERE amhandler = 'heap_tableam_handler'::regproc)) ORDER BY c.oid";
    session.query_json(query, &[]).await
}

/// Splits a qualified name that is quoted as in SQL.
pub async fn parse_name(session: &Session, name: &str) -> SqlResult<Vec<String>> {
    match session.query_json("SELECT to_json(parse_ident($1))::text", &[(&name, Type::TEXT)]).await {
        Err(SqlError::Violation(message)) => Err(Error::invalid_input(message).into()),
        result => Ok(result?.remove(0)),
    }
}

/// The schema defaults to `public`.
pub async fn find_table(session: &Session, name_parts: &[String]) -> SqlResult<Oid> {
    let (schema, name) = match name_parts {
        [name] => ("public", name),
        [schema, name] => (schema.as_str(), name),
        _ => return Err(Error::invalid_input(format!("{:?} is not SCHEMA.TABLE", name_parts.join("."))).into()),
    };
    let query = "SELECT c.oid::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace \
        WHERE nspname = $1::name AND relname = $2::name AND relkind IN ('r', 'p', 'm', 'f')";
    let oid = session.query_json(query, &[(&schema, Type::TEXT), (name, Type::TEXT)]).await?.pop();
    let database = &session.database_name;
    Ok(oid.ok_or_else(|| Error::invalid_input(format!("{database} had no table {schema}.{name} at the last commit")))?)
}
