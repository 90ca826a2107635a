//! Compares the definitions in two servers' catalogs. Objects match by kind and name, because branches reuse OIDs.

use std::collections::{BTreeMap, BTreeSet};

use branchline_rpc::calls::schema_diff::ObjectDifference;
use branchline_types::{CatalogText, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};

use crate::admin::{AdminSessions, convert_sql_error, query_json};
use crate::blocking::run_blocking;

const DESCRIBE_OBJECTS_SQL: &str = include_str!("describe_objects.sql");
const DATABASE_OBJECTS_SQL: &str = include_str!("database_objects.sql");
const SHARED_OBJECTS_SQL: &str = include_str!("shared_objects.sql");
/// A connection limit of -2 marks an interrupted `DROP DATABASE`.
const LIST_DATABASES_SQL: &str =
    "SELECT to_json(ARRAY(SELECT datname FROM pg_database WHERE datname <> 'template0' AND datconnlimit <> -2))";
/// A database's own values would change how constants are printed.
const SESSION_SETTINGS_SQL: &str = "SET intervalstyle = postgres; SET extra_float_digits = 1; SET work_mem = '64MB'";
const MAX_CONCURRENT_QUERIES: usize = 4;

/// The name, the kind and the definition of each object.
type Objects = Vec<(CatalogText, String, CatalogText)>;

async fn read_objects(admin: &AdminSessions, database: Option<&CatalogText>, source_query: &str) -> Result<Objects> {
    admin.defer_idle_stop();
    let session = match database {
        Some(name) => admin.open_unfenced_session_in(name).await?,
        None => Some(admin.open_unfenced_session().await?),
    };
    let Some(session) = session else { return Ok(Vec::new()) };
    session.batch_execute(SESSION_SETTINGS_SQL).await.map_err(convert_sql_error)?;
    query_json(&session, &DESCRIBE_OBJECTS_SQL.replace("{objects}", source_query)).await
}

fn list_differences(database: Option<String>, sides: [Objects; 2]) -> Vec<ObjectDifference> {
    let mut definitions = BTreeMap::<_, [Option<CatalogText>; 2]>::new();
    for (index, objects) in sides.into_iter().enumerate() {
        for (name, kind, definition) in objects {
            definitions.entry((name, kind)).or_default()[index] = Some(definition);
        }
    }
    definitions.retain(|_, [before, after]| before != after);
    let build_difference = |((name, kind), texts): ((CatalogText, String), [Option<CatalogText>; 2])| {
        let [before, after] = texts.map(|text| text.as_ref().map(ToString::to_string));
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
