//! Computes a row's reverted values from its versions before the mistake, after it, and now.

use branchline_postgres_format::Oid;
use branchline_types::Error;
use foldhash::HashMap;

use crate::RevertTransactions;
use crate::catalog::{self, Column};
use crate::session::{Row, Session, SqlResult};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Policy {
    Add,
    Keep,
}

/// By root table and column index.
pub type Policies = HashMap<(Oid, usize), Policy>;

pub async fn load_policies(session: &Session, options: &RevertTransactions) -> SqlResult<Policies> {
    let mut policies = Policies::default();
    for (names, policy) in [(&options.add_columns, Policy::Add), (&options.keep_columns, Policy::Keep)] {
        for name in names {
            let build_error = |problem: &str| Error::invalid_input(format!("column {name} {problem}"));
            let mut parts = catalog::parse_name(session, name).await?;
            let column_name = parts.pop();
            let oid = catalog::find_table(session, &parts).await?;
            // An inheritance child is a root of its own, and has its parent's columns under the same names.
            let tables = catalog::load_tables(session, catalog::list_descendants(session, &[oid]).await?).await?;
            for table in tables.values().filter(|table| table.oid == oid || table.oid == table.root) {
                let index = table.columns.iter().position(|column| Some(&column.name) == column_name.as_ref());
                let index = index.ok_or_else(|| build_error("does not exist"))?;
                let problem = if table.root != table.oid {
                    "belongs to a partition; name the partitioned table"
                } else if table.columns[index].is_generated {
                    "is generated"
                } else if policy == Policy::Add && !table.columns[index].is_exact_number {
                    "is not a smallint, integer, bigint or numeric, so --add would not be exact"
                } else if policies.insert((table.oid, index), policy).is_some_and(|other| other != policy) {
                    "has both --add and --keep"
                } else {
                    continue;
                };
                return Err(build_error(problem).into());
            }
        }
    }
    Ok(policies)
}

#[derive(Debug, PartialEq)]
pub struct MergedRow {
    /// `None` deletes the row.
    pub values: Option<Row>,
    /// The columns that still need the value live - after + before.
    pub counters: Vec<usize>,
}

/// The error is the reason for a conflict.
pub fn merge_row(
    columns: &[Column],
    get_policy: impl Fn(usize) -> Option<Policy>,
    before: Option<&Row>,
    after: &Row,
    live: &Row,
) -> Result<MergedRow, String> {
    let is_finite =
        |value: &Option<String>| value.as_ref().is_some_and(|text| text.ends_with(|c: char| c.is_ascii_digit()));
    let (mut values, mut counters) = (live.clone(), Vec::new());
    for (index, column) in columns.iter().enumerate() {
        let old_value = before.map(|row| &row[index]);
        if column.is_generated || old_value == Some(&after[index]) || get_policy(index) == Some(Policy::Keep) {
            continue;
        }
        if live[index] == after[index] {
            values[index] = old_value.cloned().flatten();
        } else if get_policy(index) == Some(Policy::Add)
            && old_value.is_some_and(|old_value| [old_value, &after[index], &live[index]].into_iter().all(is_finite))
        {
            counters.push(index);
        } else {
            return Err(format!("column {} was changed since", column.name));
        }
    }
    Ok(MergedRow { values: before.map(|_| values), counters })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_row(text: &str) -> Row {
        text.split(' ').map(|value| (value != "null").then(|| value.to_owned())).collect()
    }

    /// The columns are ordinary, a counter and kept.
    fn merge_texts(before: Option<&str>, after: &str, live: &str) -> Option<(Option<Row>, Vec<usize>)> {
        let get_policy = |index: usize| [None, Some(Policy::Add), Some(Policy::Keep)][index];
        let (columns, before) = (vec![Column::default(); 3], before.map(parse_row));
        let row = merge_row(&columns, get_policy, before.as_ref(), &parse_row(after), &parse_row(live)).ok()?;
        Some((row.values, row.counters))
    }

    #[test]
    fn only_columns_with_the_values_of_the_mistake_are_restored() {
        assert_eq!(merge_texts(Some("a 1 x"), "b 1 y", "b 2 z"), Some((Some(parse_row("a 2 z")), vec![])));
        assert_eq!(merge_texts(Some("null 1 x"), "b 1 y", "b 1 y"), Some((Some(parse_row("null 1 y")), vec![])));
        assert_eq!(merge_texts(Some("a 1 x"), "1.0 1 x", "1.00 1 x"), None);
    }

    #[test]
    fn counters_need_three_finite_values() {
        assert_eq!(merge_texts(Some("a 5 x"), "a 0 x", "c 2 x"), Some((Some(parse_row("c 2 x")), vec![1])));
        for value in ["null", "NaN", "-Infinity"] {
            assert_eq!(merge_texts(Some("a 5 x"), &format!("a {value} x"), "a 2 x"), None);
        }
    }

    #[test]
    fn inserted_row_is_deleted_only_if_it_differs_in_kept_columns() {
        assert_eq!(merge_texts(None, "a 1 x", "a 1 y"), Some((None, vec![])));
        assert_eq!(merge_texts(None, "a 1 x", "a 2 x"), None);
    }
}
