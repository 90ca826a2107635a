//! Compares the definitions in two servers' catalogs. Objects match by kind and name, because branches reuse OIDs.

use std::collections::{BTreeMap, BTreeSet};

use branchline_jobs::roll_back_prepared_transactions;
use branchline_rpc::calls::schema_diff::ObjectDifference;
use branchline_types::{CatalogText, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::admin::{AdminSessions, convert_sql_error, query_json};
use crate::blocking::run_blocking;

const DESCRIBE_OBJECTS_SQL: &str = include_str!("describe_objects.sql");
const DESCRIBE_ATTRIBUTES_SQL: &str = include_str!("describe_attributes.sql");
const DATABASE_OBJECTS_SQL: &str = include_str!("database_objects.sql");
const SHARED_OBJECTS_SQL: &str = include_str!("shared_objects.sql");
/// A connection limit of -2 marks an interrupted `DROP DATABASE`.
const LIST_DATABASES_SQL: &str =
    "SELECT to_json(ARRAY(SELECT datname FROM pg_database WHERE datname <> 'template0' AND datconnlimit <> -2))";
/// A database's own values would change how constants are printed.
const SESSION_SETTINGS_SQL: &str = "SET intervalstyle = postgres; SET extra_float_digits = 1; SET work_mem = '64MB'";
const MAX_CONCURRENT_QUERIES: usize = 4;
/// The catalogs whose whole rows are compared, so that an attribute which no definition prints is still a difference.
const COMPARED_CATALOGS: &str = "pg_cast pg_class pg_collation pg_constraint pg_database pg_event_trigger pg_foreign_data_wrapper \
    pg_foreign_server pg_opclass pg_operator pg_policy pg_proc pg_publication pg_statistic_ext pg_ts_config pg_ts_dict pg_type";
/// Each catalog with another that has more attributes of its objects, and with the column by which that refers to them.
const DETAIL_CATALOGS: [(&str, &str, &str); 3] = [
    ("pg_class", "pg_index", "indexrelid"),
    ("pg_proc", "pg_aggregate", "aggfnoid"),
    ("pg_type", "pg_range", "rngtypid"),
];

/// The name, the kind, the definition and the attributes of each object, and the origin of a predefined one.
type Objects = Vec<(CatalogText, String, CatalogText, CatalogText, Option<CatalogText>)>;

fn build_query(source_query: &str) -> String {
    let select_row =
        |catalog, key| format!("coalesce((SELECT to_jsonb(r) FROM {catalog} r WHERE r.{key} = id), '{{}}')");
    let build_case = |catalog| {
        let details = DETAIL_CATALOGS.iter().filter(|(owner, ..)| *owner == catalog);
        let details: String = details.map(|(_, detail, key)| format!(" || {}", select_row(*detail, *key))).collect();
        format!("WHEN '{catalog}'::regclass THEN {}{details} ", select_row(catalog, "oid"))
    };
    let rows: String = COMPARED_CATALOGS.split_whitespace().map(build_case).collect();
    let attributes = DESCRIBE_ATTRIBUTES_SQL.replace("{rows}", &rows);
    DESCRIBE_OBJECTS_SQL.replace("{attributes}", &attributes).replace("{objects}", source_query)
}

async fn read_objects(admin: &AdminSessions, database: Option<&CatalogText>, source_query: &str) -> Result<Objects> {
    admin.defer_idle_stop();
    let session = match database {
        Some(name) => admin.open_unfenced_session_in(name).await?,
        None => Some(admin.open_unfenced_session().await?),
    };
    let Some(session) = session else { return Ok(Vec::new()) };
    // Nobody resolves those of a fork, and printing a definition waits for their locks.
    roll_back_prepared_transactions(&session).await.map_err(convert_sql_error)?;
    session.batch_execute(SESSION_SETTINGS_SQL).await.map_err(convert_sql_error)?;
    query_json(&session, &build_query(source_query)).await
}

/// An object's definition and attributes on each side.
type Versions = [Option<(CatalogText, CatalogText)>; 2];

/// Adds the attributes that differ, if the definitions do not show the difference.
fn format_versions(versions: &Versions) -> [Option<String>; 2] {
    [0, 1].map(|index| {
        let (definition, attributes) = versions[index].as_ref()?;
        let mut text = definition.to_string();
        if let Some((_, other_attributes)) = versions[1 - index].as_ref().filter(|(other, _)| other == definition) {
            let (attributes, other_attributes) = (attributes.to_string(), other_attributes.to_string());
            let changes = attributes.lines().filter(|line| other_attributes.lines().all(|other| other != *line));
            text.extend(changes.flat_map(|line| ["\n", line]));
        }
        Some(text)
    })
}

fn list_differences(database: Option<String>, sides: [Objects; 2]) -> Vec<ObjectDifference> {
    let mut definitions = BTreeMap::<_, Versions>::new();
    let origins = sides.each_ref().map(|objects| BTreeSet::from_iter(objects.iter().filter_map(|row| row.4.clone())));
    for (index, objects) in sides.into_iter().enumerate() {
        for (name, kind, definition, attributes, origin) in objects {
            // A database or an extension that was created, dropped, updated or moved stands for its predefined objects.
            if origin.is_none_or(|origin| origins[1 - index].contains(&origin)) {
                definitions.entry((name, kind)).or_default()[index] = Some((definition, attributes));
            }
        }
    }
    definitions.retain(|_, [before, after]| before != after);
    let build_difference = |((name, kind), versions): ((CatalogText, String), Versions)| {
        let [before, after] = format_versions(&versions);
        ObjectDifference { database: database.clone(), kind, name: name.to_string(), before, after }
    };
    definitions.into_iter().map(build_difference).collect()
}

async fn compare_objects(
    [base, branch]: [&AdminSessions; 2],
    database: Option<&CatalogText>,
    query: &str,
) -> Result<Vec<ObjectDifference>> {
    let sides = tokio::try_join!(read_objects(base, database, query), read_objects(branch, database, query))?;
    let database = database.map(ToString::to_string);
    run_blocking(move || Ok(list_differences(database, sides.into()))).await
}

async fn list_databases(admin: &AdminSessions) -> Result<BTreeSet<CatalogText>> {
    query_json(&admin.open_session().await?, LIST_DATABASES_SQL).await
}

/// Returns what the second server has changed relative to the first, ordered by database and name.
pub async fn compare_schemas(servers: [&AdminSessions; 2], database: Option<&str>) -> Result<Vec<ObjectDifference>> {
    let (mut databases, branch_databases) = tokio::try_join!(list_databases(servers[0]), list_databases(servers[1]))?;
    databases.extend(branch_databases);
    databases.retain(|name| database.is_none_or(|selected| selected.as_bytes() == name.as_bytes()));
    let mut comparisons = Vec::new();
    match database {
        Some(name) if databases.is_empty() => {
            return Err(Error::not_found(format!("neither branch has the PostgreSQL database {name:?}")));
        }
        Some(_) => {}
        None => comparisons.push(compare_objects(servers, None, SHARED_OBJECTS_SQL)),
    }
    for name in &databases {
        for query in DATABASE_OBJECTS_SQL.split_terminator(";\n") {
            comparisons.push(compare_objects(servers, Some(name), query));
        }
    }
    let mut differences = stream::iter(comparisons).buffer_unordered(MAX_CONCURRENT_QUERIES).try_concat().await?;
    differences.sort_by(|left, right| {
        (&left.database, &left.name, &left.kind).cmp(&(&right.database, &right.name, &right.kind))
    });
    Ok(differences)
}
