//! Matches the rules with the catalog, without I/O. It refuses whatever the job could not clean.

use std::collections::{HashMap, HashSet};

use branchline_types::{Error, Result};

use crate::catalog::{Column, Database, ForeignKey, Member, Table};
use crate::hash::build_hash_expression;
use crate::rules::{LARGE_OBJECT_COLUMN, MAX_LISTED_COLUMN_COUNT, Rule, Rules, iterate_columns};

pub struct TablePlan<'a> {
    pub database: &'a str,
    pub table: &'a Table,
    rules: Vec<(&'a Column, &'a Rule)>,
    /// The SQL expressions for the columns that are not generated.
    values: Vec<String>,
    pub rewritten_members: Vec<&'a Member>,
}

impl<'a> TablePlan<'a> {
    pub fn is_rewritten(&self) -> bool {
        !self.rewritten_members.is_empty()
    }

    /// Yields the members whose rows no rule changes.
    pub fn iterate_kept_members(&self) -> impl Iterator<Item = &'a Member> {
        let rewritten_oids: HashSet<_> = self.rewritten_members.iter().map(|member| member.oid).collect();
        self.table.members.iter().filter(move |member| member.has_rows && !rewritten_oids.contains(&member.oid))
    }

    pub fn iterate_masked_columns(&self) -> impl Iterator<Item = (&'a Column, &'a Rule)> {
        self.rules.iter().copied().filter(|(_, rule)| **rule != Rule::Keep)
    }

    pub fn describe_table(&self) -> String {
        format!("table {}.{}", self.database, self.table.name)
    }

    /// Returns a query that PostgreSQL refuses unless each expression gives one value, which a staging table would not change.
    ///
    /// `WHERE` allows no set-returning, window or aggregate function. The subquery has neither `tableoid` nor the table's row type,
    /// and reads no table, so the query locks only those that the expressions read.
    pub fn build_expression_check(&self) -> String {
        let Table { alias, columns, .. } = self.table;
        let columns = columns.iter().filter(|column| !column.reads_table_oid);
        let nulls: String =
            columns.map(|column| format!("NULL::{} AS {}, ", column.type_name, column.quoted_name)).collect();
        let system_columns =
            "NULL::tid AS ctid, NULL::xid AS xmin, NULL::xid AS xmax, NULL::cid AS cmin, NULL::cid AS cmax";
        let conditions: String = self.values.iter().map(|value| format!(" AND ({value}) IS NULL")).collect();
        format!("SELECT FROM (SELECT {nulls} {system_columns}) AS {alias} WHERE true{conditions}")
    }

    /// Returns the statement that inserts the masked rows of `source`, a table with the same columns.
    pub fn build_insertion(&self, source: &str) -> String {
        let Table { name, alias, columns, .. } = self.table;
        let names: Vec<_> =
            columns.iter().filter(|column| !column.is_generated).map(|column| &*column.quoted_name).collect();
        let names = if names.is_empty() { String::new() } else { format!("({})", names.join(", ")) };
        let values = self.values.join(", ");
        format!("INSERT INTO {name} {names} OVERRIDING SYSTEM VALUE SELECT {values} FROM {source} AS {alias}")
    }
}

fn check_completeness(databases: &[Database], rules: &Rules) -> Result<()> {
    let mut missing = Vec::new();
    for database @ Database { name: database_name, .. } in databases {
        let columns = iterate_columns(database).filter(|(name, _)| rules.find_rule(database_name, *name).is_none());
        missing.extend(columns.map(|((table, column), _)| format!("{database_name}.{table}.{column}")));
        if let Some(Rule::Hash | Rule::Expression(_)) = rules.find_rule(database_name, LARGE_OBJECT_COLUMN) {
            return Err(Error::refused(format!("the large objects of {database_name} need the rule keep or null")));
        }
    }
    let missing_count = missing.len();
    if missing_count > MAX_LISTED_COLUMN_COUNT {
        missing.splice(MAX_LISTED_COLUMN_COUNT.., [format!("and {} more", missing_count - MAX_LISTED_COLUMN_COUNT)]);
    }
    match missing_count {
        0 => Ok(()),
        _ => Err(Error::refused(format!("no rule for {}; see `branchline template rules`", missing.join(", ")))),
    }
}

fn plan_table<'a>(database: &'a Database, table: &'a Table, rules: &'a Rules) -> Result<TablePlan<'a>> {
    let get_rule = |column: &Column| rules.find_rule(&database.name, (&table.name, &column.name));
    let rules: Vec<_> =
        table.columns.iter().map(|column| (column, get_rule(column).expect("the rules are complete"))).collect();
    let mut values = Vec::new();
    for &(column, rule) in &rules {
        let build_refusal =
            |reason: &str| Error::refused(format!("{}.{}.{} {reason}", database.name, table.name, column.name));
        values.push(match rule {
            Rule::Keep if column.is_generated => continue,
            _ if column.is_generated => {
                return Err(build_refusal(
                    "is generated from the masked row, so its rule must be keep; mask its inputs",
                ));
            }
            // A rewrite copies a composite value whole.
            Rule::Keep if column.has_dropped_attribute => {
                return Err(build_refusal(
                    "can hold the values of a composite type's dropped attribute; use null, or an expression with ROW(...)",
                ));
            }
            Rule::Keep => column.quoted_name.clone(),
            Rule::Null => "NULL".into(),
            // The line break ends a trailing comment.
            Rule::Expression(text) => format!("({text}\n)"),
            Rule::Hash => build_hash_expression(column, database.is_utf8).map_err(|reason| build_refusal(&format!("{reason}; use null or an expression")))?,
        });
    }
    // A dropped column has no rule, and its values are still in the rows.
    let is_masked = rules.iter().any(|(_, rule)| **rule != Rule::Keep);
    let needs_rewrite =
        |member: &&Member| member.has_rows && (is_masked || member.has_dropped_column || member.is_unlogged);
    let rewritten_members: Vec<_> = table.members.iter().filter(needs_rewrite).collect();
    if let Some(Member { name, .. }) = rewritten_members.iter().find(|member| !member.is_heap) {
        return Err(Error::refused(format!(
            "{}.{name} cannot be masked, because its access method is not heap",
            database.name
        )));
    }
    Ok(TablePlan { database: &database.name, table, rules, values, rewritten_members })
}

pub fn plan_tables<'a>(databases: &'a [Database], rules: &'a Rules) -> Result<Vec<TablePlan<'a>>> {
    check_completeness(databases, rules)?;
    let tables = databases.iter().flat_map(|database| database.tables.iter().map(move |table| (database, table)));
    tables.map(|(database, table)| plan_table(database, table, rules)).collect()
}

/// Returns the foreign keys that the masked rows could violate, each with its database's name.
pub fn list_affected_foreign_keys<'a>(
    databases: &'a [Database],
    tables: &[TablePlan],
) -> Result<Vec<(&'a str, &'a ForeignKey)>> {
    let plans: HashMap<_, _> = (tables.iter())
        .flat_map(|plan| plan.table.members.iter().map(move |member| ((plan.database, member.oid), plan)))
        .collect();
    let mut affected_keys = Vec::new();
    for Database { name: database, foreign_keys, .. } in databases {
        for key in foreign_keys {
            let mut is_affected = false;
            for names in &key.column_pairs {
                let [(child, child_rule), (parent, parent_rule)] = [0, 1].map(|side| {
                    let plan = plans[&(&**database, key.table_oids[side])];
                    let entry = plan.rules.iter().find(|(column, _)| column.name == names[side]);
                    let (column, rule) = *entry.expect("a partition has the columns of its root");
                    is_affected |= column.is_generated && plan.is_rewritten();
                    (column, rule)
                });
                is_affected |= match (child_rule, parent_rule) {
                    (Rule::Keep, Rule::Keep) => false,
                    // The kept side would reveal the other's values, and dense keys would join the wrong rows.
                    (Rule::Keep, Rule::Hash) | (Rule::Hash, Rule::Keep)
                        if !child.is_generated && !parent.is_generated =>
                    {
                        return Err(Error::refused(format!(
                            "foreign key {} of {database}.{} joins {} to {}, so both or neither must have the rule hash",
                            key.name, key.table_name, child.name, parent.name
                        )));
                    }
                    // Also `hash` on both sides: a cast between the two types can equate values that have different hashes.
                    _ => true,
                };
            }
            affected_keys.extend((is_affected && key.is_validated).then_some((&**database, key)));
        }
    }
    Ok(affected_keys)
}
