//! The rules file.

use std::collections::{BTreeMap, HashSet};

use branchline_types::{Error, Result};
use serde::Deserialize;
use tokio_postgres::types::Type;

use crate::catalog::Database;
use crate::session::{SessionPool, redact_error};

/// The template's record holds the file, and must stay far below etcd's limit on the size of a request.
const MAX_FILE_BYTES: usize = 512 << 10;
/// Limits an error's message, and the warnings in the template's record.
pub const MAX_LISTED_COLUMN_COUNT: usize = 20;
/// The table and the column whose rule applies to the contents of all large objects of a database.
pub const LARGE_OBJECT_COLUMN: (&str, &str) = ("pg_catalog.pg_largeobject", "data");
const FILE_HEADER: &str = "# Each column needs a rule: \"keep\", \"hash\", \"null\" or { expression = \"SQL\" }.\n\
    # Uncomment each column once you have chosen its rule. \"keep\" gives test branches the real values.\n";

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    Keep,
    Hash,
    Null,
    Expression(String),
}

impl Rule {
    fn format_toml(&self) -> String {
        match self {
            Self::Keep => "\"keep\"".into(),
            Self::Hash => "\"hash\"".into(),
            Self::Null => "\"null\"".into(),
            Self::Expression(text) => format!("{{ expression = {} }}", quote_string(text)),
        }
    }
}

/// By PostgreSQL database, table and column.
#[derive(Debug, Deserialize)]
pub struct Rules(BTreeMap<String, BTreeMap<String, BTreeMap<String, Rule>>>);

impl Rules {
    pub fn parse(text: &str) -> Result<Self> {
        if text.len() > MAX_FILE_BYTES {
            let byte_count = text.len();
            return Err(Error::invalid_input(format!(
                "the rules have {byte_count} bytes, over the limit of {MAX_FILE_BYTES}"
            )));
        }
        toml::from_str(text).map_err(|error| Error::invalid_input(format!("the rules are invalid: {error}")))
    }

    /// Gives each table's name the spelling that the catalog's queries return.
    pub(crate) async fn normalize_table_names(&mut self, pool: &SessionPool<'_>) -> Result<()> {
        let session = pool.open_session(None).await?;
        let query = "SELECT string_agg(quote_ident(part), '.') FROM unnest(parse_ident($1)) part";
        for (database, tables) in &mut self.0 {
            for (name, columns) in std::mem::take(tables) {
                let name: String = match session.client.query_typed_one(query, &[(&name, Type::TEXT)]).await {
                    Err(error) if error.code().is_some_and(|code| code.code().starts_with("22")) => {
                        return Err(Error::invalid_input(format!("{name:?} in the rules is not SCHEMA.NAME")));
                    }
                    result => result.map_err(redact_error)?.get(0),
                };
                if tables.insert(name.clone(), columns).is_some() {
                    return Err(Error::invalid_input(format!("the rules list {database}.{name} twice")));
                }
            }
        }
        Ok(())
    }

    pub(crate) fn find_rule(&self, database: &str, (table, column): (&str, &str)) -> Option<&Rule> {
        self.0.get(database)?.get(table)?.get(column)
    }

    /// A dropped column must not stop a refresh, and a misspelled one leaves the real column without a rule.
    pub(crate) fn list_unused_rules(&self, databases: &[Database]) -> Vec<String> {
        let mut existing = HashSet::new();
        for database in databases {
            let columns = iterate_columns(database).map(|(name, _)| name).chain([LARGE_OBJECT_COLUMN]);
            existing.extend(columns.map(|(table, column)| (&*database.name, table, column)));
        }
        let mut warnings = Vec::new();
        for (database, tables) in &self.0 {
            for (table, columns) in tables {
                let unused = columns.keys().filter(|column| !existing.contains(&(database, table, column)));
                warnings
                    .extend(unused.map(|column| format!("{database}.{table}.{column} has a rule, but does not exist")));
            }
        }
        if warnings.len() > MAX_LISTED_COLUMN_COUNT {
            let other_count = warnings.drain(MAX_LISTED_COLUMN_COUNT..).len();
            warnings.push(format!("{other_count} more columns have a rule, but do not exist"));
        }
        warnings
    }
}

/// Yields the table, the name and the type of everything that needs a rule.
pub fn iterate_columns(database: &Database) -> impl Iterator<Item = ((&str, &str), &str)> {
    let columns = database.tables.iter().flat_map(|table| {
        table.columns.iter().map(|column| ((table.name.as_str(), column.name.as_str()), column.type_name.as_str()))
    });
    columns.chain(database.has_large_objects.then_some((LARGE_OBJECT_COLUMN, "all large objects")))
}

/// JSON's escapes are valid in TOML, which also forbids a literal DEL.
fn quote_string(text: &str) -> String {
    serde_json::Value::from(text).to_string().replace('\x7f', "\\u007f")
}

fn quote_key(name: &str) -> String {
    let is_bare = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
    if is_bare { name.into() } else { quote_string(name) }
}

/// A column that `current_rules` lack is commented out, so that it stays refused until someone chooses its rule.
pub fn format_rules_file(databases: &[Database], current_rules: Option<&Rules>) -> String {
    let mut text = String::from(FILE_HEADER);
    for database in databases {
        let mut previous_table = None;
        for (name @ (table, column), type_name) in iterate_columns(database) {
            if previous_table.replace(table) != Some(table) {
                text += &format!("\n[{}.{}]\n", quote_key(&database.name), quote_key(table));
            }
            let rule = current_rules.and_then(|rules| rules.find_rule(&database.name, name));
            let (column, type_name) = (quote_key(column), type_name.replace(char::is_control, " "));
            text += &match rule {
                Some(rule) => format!("{column} = {}  # {type_name}\n", rule.format_toml()),
                None => format!("# {column} = \"keep\"  # {type_name}; NEW: choose a rule\n"),
            };
        }
    }
    text
}
