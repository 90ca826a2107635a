//! Compares the catalog at the target with the live one, where the same text of a value or a definition can mean something else.

use std::collections::{BTreeSet, HashMap};

use branchline_types::Error;
use serde::Deserialize;
use tokio_postgres::types::Type;

use crate::session::{Session, SqlResult};

/// The user-defined operators and functions of each object. `$1` selects only what the open transaction can have created.
const LIST_CALLS: &str = "SELECT json_build_array(concat_ws(' ', type, identity), json_build_object(
        'callees', ARRAY(SELECT oid::regoperator::text FROM pg_operator WHERE oid = ANY (operators)
            UNION SELECT format('%s.%I', pronamespace::regnamespace, proname) FROM pg_proc WHERE oid = ANY (functions)),
        'operator_schemas', ARRAY(SELECT oprnamespace::regnamespace FROM pg_operator WHERE oid = ANY (operators))))::text
    FROM (SELECT classid, objid, array_agg(refobjid) FILTER (WHERE refclassid = 'pg_operator'::regclass) AS operators,
            array_agg(refobjid) FILTER (WHERE refclassid = 'pg_proc'::regclass) AS functions
        FROM pg_depend WHERE objid >= 16384 GROUP BY classid, objid HAVING NOT $1 OR bool_and(age(xmin) <= 0)) objects,
        pg_identify_object(classid, objid, 0)";

/// The name and the definition of each type, and of each enum label, on which the text of the tables' rows depends.
pub struct TypeDefinitions {
    matches_oids: bool,
    definitions: HashMap<String, (String, String)>,
}

impl TypeDefinitions {
    /// With `matches_oids`, a renamed type is still the same. Otherwise a type that was created again can be.
    pub async fn load(session: &Session, table_names: &[&String], matches_oids: bool) -> SqlResult<Self> {
        let parameters = [(&table_names as _, Type::TEXT_ARRAY), (&matches_oids as _, Type::BOOL)];
        let rows: Vec<(String, String, String)> = session.query_json(include_str!("types.sql"), &parameters).await?;
        let definitions = rows.into_iter().map(|(subject, name, definition)| (subject, (name, definition))).collect();
        Ok(Self { matches_oids, definitions })
    }

    /// Returns the name of a type that would give a copied value other fields, another label or another precision on `target`.
    pub async fn find_changed_type(&self, target: &Session, table_names: &[&String]) -> SqlResult<Option<String>> {
        let live = Self::load(target, table_names, self.matches_oids).await?.definitions;
        let is_changed = |subject: &String, definition: &String| {
            self.definitions.get(subject).is_some_and(|(_, expected)| expected != definition)
        };
        let changed_types = live.into_iter().filter(|(subject, (_, definition))| is_changed(subject, definition));
        Ok(changed_types.map(|(_, (name, _))| name).min())
    }
}

#[derive(Deserialize)]
struct Calls {
    callees: BTreeSet<String>,
    operator_schemas: Vec<String>,
}

/// What the objects call. `USING`, `IS DISTINCT FROM`, `NULLIF` and `CASE` cannot name the schema of their operator, so a
/// definition's text does not determine that.
pub struct ObjectCalls(HashMap<String, Calls>);

impl ObjectCalls {
    pub async fn load(session: &Session) -> SqlResult<Self> {
        Ok(Self(HashMap::from_iter(session.query_json(LIST_CALLS, &[(&false, Type::BOOL)]).await?)))
    }

    /// Keeps the objects that `session` no longer has.
    pub async fn retain_dropped_objects(&mut self, session: &Session) -> SqlResult<()> {
        let remaining = Self::load(session).await?.0;
        self.0.retain(|object, _| !remaining.contains_key(object));
        Ok(())
    }

    pub fn list_operator_schemas(&self) -> BTreeSet<&str> {
        self.0.values().flat_map(|calls| &calls.operator_schemas).map(String::as_str).collect()
    }

    /// Refuses an object of the open transaction that calls other operators or functions than it did.
    pub async fn verify_new_objects(&self, target: &Session) -> SqlResult<()> {
        // The definitions then ran under the `search_path` for which `pg_dump` has qualified their names.
        if self.list_operator_schemas().is_empty() {
            return Ok(());
        }
        for (object, Calls { callees, .. }) in
            target.query_json::<(String, Calls)>(LIST_CALLS, &[(&true, Type::BOOL)]).await?
        {
            let expected = self.0.get(&object).map_or(&callees, |calls| &calls.callees);
            if let Some(callee) = expected.symmetric_difference(&callees).next() {
                return Err(Error::refused(format!(
                    "{object} would not call the same operators and functions as at the target, which differ in {callee}; \
                    copy the rows from a restored branch"
                ))
                .into());
            }
        }
        Ok(())
    }
}
