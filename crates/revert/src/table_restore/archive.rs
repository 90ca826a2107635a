//! The table of contents of a schema-only archive in `pg_dump`'s custom format, version 1.16.

use std::collections::HashSet;

use branchline_postgres_format::Oid;
use branchline_types::{Error, Result};

use super::quote_identifier;

/// The magic bytes, the version, the sizes of an integer and an offset, and the format.
const HEADER: &[u8] = b"PGDMP\x01\x10\x00\x04\x08\x01";
const PRE_DATA_SECTION: i32 = 2;
/// Objects of the other kinds belong to their table's owner.
const OWNED_KINDS: [&str; 14] = [
    "AGGREGATE",
    "DOMAIN",
    "FOREIGN TABLE",
    "FUNCTION",
    "MATERIALIZED VIEW",
    "OPERATOR",
    "OPERATOR CLASS",
    "OPERATOR FAMILY",
    "PROCEDURE",
    "SEQUENCE",
    "STATISTICS",
    "TABLE",
    "TYPE",
    "VIEW",
];

#[derive(Clone, Debug)]
pub struct Entry {
    pub id: i32,
    pub object: Object,
    pub definition: Definition,
    pub dependencies: Vec<i32>,
    pub is_pre_data: bool,
}

/// It is the same in all archives of one database, while the object keeps its name.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Object {
    /// Such as `TABLE`, `FK CONSTRAINT` or `ACL`.
    pub kind: String,
    pub schema: String,
    pub tag: String,
    pub oid: Oid,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Definition {
    pub statements: String,
    drop_statement: String,
    tablespace: String,
    access_method: String,
    pub owner: String,
}

impl Entry {
    pub fn has_kind(&self, kinds: &[&str]) -> bool {
        kinds.contains(&self.object.kind.as_str())
    }

    /// Tells whether it only describes the object on which it depends.
    pub fn is_attribute(&self) -> bool {
        self.has_kind(&["ACL", "COMMENT", "SECURITY LABEL"])
    }

    pub fn depends_on_any(&self, ids: &HashSet<i32>) -> bool {
        self.dependencies.iter().any(|id| ids.contains(id))
    }

    /// Returns the statements that `pg_restore` would run.
    pub fn build_statements(&self) -> String {
        let Definition { statements, drop_statement, tablespace, access_method, owner } = &self.definition;
        let tablespace = if tablespace.is_empty() { "''".to_owned() } else { quote_identifier(tablespace) };
        let access_method = quote_identifier(if access_method.is_empty() { "heap" } else { access_method });
        let object = drop_statement.strip_prefix("DROP ").and_then(|text| text.trim_end().strip_suffix(';'));
        let ownership = object
            .filter(|_| self.has_kind(&OWNED_KINDS))
            .map(|object| format!("ALTER {object} OWNER TO {}", quote_identifier(owner)));
        format!(
            "SET default_tablespace = {tablespace}; SET default_table_access_method = {access_method};\n{statements}\n{}",
            ownership.unwrap_or_default()
        )
    }
}

struct ArchiveReader<'a>(&'a [u8]);

impl ArchiveReader<'_> {
    fn read_integer(&mut self) -> Option<i32> {
        let bytes = self.0.split_off(..5)?;
        let magnitude = i32::from_le_bytes(bytes[1..].try_into().ok()?);
        if bytes[0] == 0 { Some(magnitude) } else { magnitude.checked_neg() }
    }

    /// A null string is returned as an empty one.
    fn read_text(&mut self) -> Option<String> {
        let length = self.read_integer()?.max(0) as usize;
        String::from_utf8(self.0.split_off(..length)?.to_vec()).ok()
    }

    fn read_entry(&mut self) -> Option<Entry> {
        let (id, _has_data, _catalog) = (self.read_integer()?, self.read_integer()?, self.read_text()?);
        let (oid, tag, kind) = (self.read_text()?.parse().ok()?, self.read_text()?, self.read_text()?);
        let is_pre_data = self.read_integer()? == PRE_DATA_SECTION;
        let (statements, drop_statement, _copy_statement) = (self.read_text()?, self.read_text()?, self.read_text()?);
        let (schema, tablespace, access_method) = (self.read_text()?, self.read_text()?, self.read_text()?);
        let (_relation_kind, owner, _has_oids) = (self.read_integer()?, self.read_text()?, self.read_text()?);
        let mut dependencies = Vec::new();
        while let Ok(dependency) = self.read_text()?.parse() {
            dependencies.push(dependency);
        }
        let _data_offset = self.0.split_off(..9)?;
        let definition = Definition { statements, drop_statement, tablespace, access_method, owner };
        Some(Entry { id, object: Object { kind, schema, tag, oid }, definition, dependencies, is_pre_data })
    }

    fn read_entries(mut self) -> Option<Vec<Entry>> {
        self.0 = self.0.strip_prefix(HEADER)?;
        let _compression_and_time = self.0.split_off(..1 + 7 * 5)?;
        let _database_and_versions = (self.read_text()?, self.read_text()?, self.read_text()?);
        let entries: Option<_> = (0..self.read_integer()?).map(|_| self.read_entry()).collect();
        entries.filter(|_| self.0.is_empty())
    }
}

/// Each entry follows those that it depends on.
pub fn parse_archive(bytes: &[u8]) -> Result<Vec<Entry>> {
    let entries = ArchiveReader(bytes).read_entries();
    entries.ok_or_else(|| {
        Error::refused("pg_dump's archive does not have version 1.16, or a definition is not valid UTF-8")
    })
}
