//! Creates the objects of the publishing transaction, and leaves out each one that fails and that the tables do not need.

use std::collections::{HashMap, HashSet};

use branchline_postgres_format::Oid;
use branchline_types::Error;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::Type;

use super::archive::Entry;
use super::plan::Plan;
use super::publication::Marker;
use crate::catalog::load_hypertables;
use crate::session::{Session, SqlError, SqlResult};

/// The operator can create the missing function, role or schema, and repeat the command.
const CORRECTABLE_CODES: [SqlState; 3] =
    [SqlState::INVALID_SCHEMA_NAME, SqlState::UNDEFINED_FUNCTION, SqlState::UNDEFINED_OBJECT];
/// Each with its referenced table. An open subtransaction holds the lock on its XID, and a released one does not.
const LIST_NEW_FOREIGN_KEYS: &str = "SELECT json_build_array(oid::int8, confrelid::int8)::text FROM pg_constraint
    WHERE contype = 'f' AND conparentid = 0 AND xmin IN (SELECT transactionid FROM pg_locks WHERE pid = pg_backend_pid())";
/// `$2` is the tag of a `DEFAULT` entry.
const HAS_DEFAULT: &str = "SELECT EXISTS (SELECT FROM pg_namespace n JOIN pg_class c ON relnamespace = n.oid
    JOIN pg_attribute ON attrelid = c.oid WHERE nspname = $1 AND starts_with($2, relname) AND relname || ' ' || attname = $2 AND atthasdef)::text";

/// Returns PostgreSQL's message with its detail, unless a later attempt can succeed.
pub fn describe_refusal(error: tokio_postgres::Error) -> SqlResult<String> {
    let message = error.as_db_error().map(|cause| match cause.detail() {
        Some(detail) => format!("{} ({})", cause.message(), detail.trim_end_matches('.')),
        None => cause.message().to_owned(),
    });
    match SqlError::from(error) {
        SqlError::Contention => Err(SqlError::Contention),
        SqlError::Other(error) if error.is_retryable() => Err(error.into()),
        error => Ok(message.unwrap_or_else(|| Error::from(error).message)),
    }
}

/// Without a permissive policy a table only shows fewer rows, and the absence of a trigger or a rule is reported as a failure.
fn is_dispensable(entry: &Entry, error: &tokio_postgres::Error) -> bool {
    let is_permissive_policy = entry.has_kind(&["POLICY"]) && !entry.definition.statements.contains(" AS RESTRICTIVE");
    (is_permissive_policy || entry.has_kind(&["TRIGGER", "RULE"]))
        && error.code().is_some_and(|code| !CORRECTABLE_CODES.contains(code))
}

/// Returns the optional object that must not exist without `entry`. Without its privileges a function is public, and without
/// its rule a view is `pg_dump`'s placeholder.
fn find_incomplete_object<'a>(plan: &'a Plan, entry: &Entry) -> Option<&'a Entry> {
    let view_name = entry.object.tag.strip_suffix(" _RETURN").filter(|_| entry.has_kind(&["RULE"]));
    plan.publication.iter().filter(|other| plan.is_optional(other)).find(|other| match view_name {
        Some(name) => {
            other.has_kind(&["VIEW"]) && other.object.schema == entry.object.schema && other.object.tag == name
        }
        None => entry.has_kind(&["ACL"]) && !other.has_kind(&["ACL"]) && entry.dependencies.contains(&other.id),
    })
}

/// Returns why the object is left out. It scans no table to check a new foreign key.
async fn try_create_object(
    session: &Session,
    plan: &Plan,
    entry: &Entry,
    marker: &mut Marker,
) -> SqlResult<Option<String>> {
    let parameters = [(&entry.object.schema as _, Type::TEXT), (&entry.object.tag as _, Type::TEXT)];
    if entry.has_kind(&["DEFAULT"]) && plan.is_optional(entry) && session.query_json(HAS_DEFAULT, &parameters).await?[0]
    {
        return Ok(Some("the column has another default".into()));
    }
    let mut statements = entry.build_statements();
    let definition = statements.trim_end().trim_end_matches(';');
    let is_foreign_key = entry.has_kind(&["FK CONSTRAINT"]);
    let needs_validation =
        is_foreign_key && !definition.ends_with(" NOT VALID") && !definition.ends_with(" NOT ENFORCED");
    if needs_validation {
        statements = format!("{definition} NOT VALID");
    }
    let statements = format!("SAVEPOINT entry; {}", plan.add_search_path(&statements));
    let omission = match session.client.batch_execute(&statements).await {
        Err(error) if plan.is_optional(entry) || is_dispensable(entry, &error) => Some(describe_refusal(error)?),
        Err(error) => return Err(error.into()),
        Ok(()) if is_foreign_key => {
            let keys: Vec<(Oid, Oid)> = session.query_json(LIST_NEW_FOREIGN_KEYS, &[]).await?;
            let hypertables = load_hypertables(session).await?.roots;
            // TimescaleDB adds a key to the chunks in an event trigger, and those do not fire in a job.
            if keys.iter().any(|(_, table)| hypertables.contains(table)) {
                Some(format!("it refers to a hypertable, so run `{}`", entry.definition.statements.trim()))
            } else {
                marker.foreign_keys.extend(keys.iter().filter(|_| needs_validation).map(|(key, _)| key));
                None
            }
        }
        Ok(()) => None,
    };
    let ending = if omission.is_some() { "ROLLBACK TO entry; RELEASE entry" } else { "RELEASE entry" };
    session.execute_statements(ending).await.map(|()| omission)
}

/// Returns a marker with the omissions, and with the objects that need a later step.
pub async fn create_dependents(session: &Session, plan: &Plan) -> SqlResult<Marker> {
    let mut incomplete_objects = HashMap::new();
    session.execute_statements("SAVEPOINT dependents").await?;
    'attempt: loop {
        let (mut marker, mut omitted_ids) = (Marker::default(), HashSet::new());
        for entry in &plan.publication {
            let lacks_dependency = entry.depends_on_any(&omitted_ids);
            if lacks_dependency && entry.is_attribute() {
                continue;
            }
            let omission = match incomplete_objects.get(&entry.id) {
                Some(reason) => Some(String::clone(reason)),
                None if lacks_dependency && plan.is_optional(entry) => {
                    Some("it depends on an object that was not restored".to_owned())
                }
                None => try_create_object(session, plan, entry, &mut marker).await?,
            };
            let Some(reason) = omission.map(|reason| plan.replace_staging_schemas(&reason)) else {
                marker.views.extend(entry.has_kind(&["MATERIALIZED VIEW"]).then_some(entry.object.oid));
                continue;
            };
            omitted_ids.insert(entry.id);
            match find_incomplete_object(plan, entry) {
                Some(object) if omitted_ids.contains(&object.id) => {}
                Some(object) => {
                    incomplete_objects.insert(object.id, reason);
                    session.execute_statements("ROLLBACK TO dependents").await?;
                    continue 'attempt;
                }
                None if !plan.is_optional(entry) && entry.has_kind(&["TRIGGER", "RULE"]) => {
                    let statement = plan.replace_staging_schemas(entry.definition.statements.trim());
                    marker.failures.push(format!("`{statement}` failed: {reason}"));
                }
                None => marker.warnings.push(format!("{} was not restored: {reason}.", plan.describe_entry(entry))),
            }
        }
        return session.execute_statements("RELEASE dependents").await.map(|()| marker);
    }
}
