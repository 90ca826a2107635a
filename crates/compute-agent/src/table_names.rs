//! Finds the tables whose pages have given keys in storage.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use branchline_types::{CatalogText, Fork, Key, RelationFork, RelationId, Result};

use crate::admin::{AdminSessions, query_json};

const DATABASES_QUERY: &str = "SELECT to_json(ARRAY(SELECT datname FROM pg_database))";
/// An index or a TOAST relation counts as its table, and the system's relations count as their schema.
const FILES_QUERY: &str = "SELECT to_json(ARRAY(SELECT json_build_array(
        coalesce(nullif(file.reltablespace, 0), dattablespace)::int8, pg_database.oid::int8, number::int8,
        format(CASE WHEN owner.oid < 16384 THEN '%I.%I' ELSE '%I.%I.%I' END, datname, nspname, owner.relname))
    FROM pg_class file CROSS JOIN pg_relation_filenode(file.oid) number
    JOIN pg_database ON datname = current_database()
    LEFT JOIN pg_index ON indexrelid = file.oid
    LEFT JOIN pg_class toasted ON toasted.reltoastrelid = coalesce(indrelid, file.oid)
    JOIN pg_class owner ON owner.oid = coalesce(toasted.oid, indrelid, file.oid)
    JOIN pg_namespace ON pg_namespace.oid = owner.relnamespace WHERE number IS NOT NULL))";

pub async fn list_tables_in_ranges(admin: &AdminSessions, key_ranges: &[RangeInclusive<Key>]) -> Result<Vec<String>> {
    let mut names = BTreeSet::new();
    for database_name in query_json::<Vec<CatalogText>>(&admin.open_session().await?, DATABASES_QUERY).await? {
        let Some(session) = admin.open_unfenced_session_in(&database_name).await? else { continue };
        for (tablespace, database, number, name) in
            query_json::<Vec<(_, _, _, CatalogText)>>(&session, FILES_QUERY).await?
        {
            let build_key = |fork, block| {
                Key::for_page(RelationFork { relation: RelationId { tablespace, database, number }, fork }, block)
            };
            let (first_key, last_key) = (build_key(Fork::Main, 0), build_key(Fork::Init, u32::MAX));
            if key_ranges.iter().any(|range| *range.start() <= last_key && first_key <= *range.end()) {
                names.insert(name);
            }
        }
    }
    Ok(names.iter().map(CatalogText::to_string).collect())
}
