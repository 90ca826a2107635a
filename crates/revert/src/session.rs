//! SQL sessions. Values travel in their types' text formats, under settings that make those exact.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::rc::Rc;

use branchline_compute_shared::{PREFETCH_BLOCKS_SETTING, PREFETCH_KEYS_SETTING};
use branchline_jobs::{INPUT_SETTINGS, Snapshot, is_transient_sqlstate, load_role_settings};
use branchline_postgres_format::Oid;
use branchline_types::{Error, Lsn, Result};
use foldhash::HashMap;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio_postgres::Client;
use tokio_postgres::types::{ToSql, Type};

/// A row's values, in the order of its table's `columns`.
pub type Row = Vec<Option<String>>;

pub fn copy_row(values: &[Option<&str>]) -> Row {
    values.iter().map(|value| value.map(str::to_owned)).collect()
}

const SETTINGS: &str = "SET search_path = pg_catalog, pg_temp; SET client_encoding = UTF8; SET datestyle = ISO, MDY; \
    SET intervalstyle = postgres; SET timezone = UTC; SET extra_float_digits = 1; SET lc_monetary = 'C'; \
    SET xmloption = content; SET array_nulls = on; SET bytea_output = hex; SET standard_conforming_strings = on; \
    SET row_security = off; SET session_replication_role = replica; SET work_mem = '64MB'; SET jit = off; \
    SET enable_seqscan = on; SET enable_hashjoin = on; SET enable_mergejoin = on; SET enable_nestloop = on; \
    SET enable_tidscan = on; SET application_name = 'branchline revert'; SET client_connection_check_interval = '1s'";
/// Those of `SETTINGS` that change a value's text, but not the value that is parsed from it.
const OUTPUT_SETTINGS: [&str; 5] = ["bytea_output", "datestyle", "extra_float_digits", "intervalstyle", "timezone"];
/// Makes a statement fetch each row by its TID, in the order of the input.
pub const TID_PLAN: &str = "SET enable_seqscan = off; SET enable_hashjoin = off; SET enable_mergejoin = off";

#[derive(Debug)]
pub enum SqlError {
    /// A row's values violate a constraint or their type.
    Violation(String),
    /// The statement did not get a lock in time.
    Contention,
    Other(Error),
}

impl From<tokio_postgres::Error> for SqlError {
    fn from(error: tokio_postgres::Error) -> Self {
        let Some(error) = error.as_db_error() else {
            return Self::Other(Error::unavailable(format!("the connection to PostgreSQL failed: {error}")));
        };
        let (code, message) = (error.code().code(), error.message());
        match (code, &code[..2]) {
            ("55P03" | "40P01" | "40001", _) => Self::Contention,
            (_, "22" | "23") => Self::Violation(message.to_owned()),
            _ if is_transient_sqlstate(code) => Self::Other(Error::unavailable(message)),
            _ => Self::Other(Error::refused(format!("PostgreSQL refused a statement with SQLSTATE {code}: {error}"))),
        }
    }
}

impl From<Error> for SqlError {
    fn from(error: Error) -> Self {
        Self::Other(error)
    }
}

impl From<SqlError> for Error {
    fn from(error: SqlError) -> Self {
        match error {
            SqlError::Violation(message) => Error::refused(message),
            SqlError::Contention => Error::unavailable("a statement did not get its lock in time"),
            SqlError::Other(error) => error,
        }
    }
}

pub type SqlResult<T> = Result<T, SqlError>;

#[derive(Deserialize)]
pub struct TableStorage {
    /// Each index's OID and key columns. An expression has the number 0.
    pub indexes: Vec<(Oid, Vec<i16>)>,
    /// It is `None` if the TOAST table is empty.
    pub toast_table: Option<Oid>,
}

struct PreparedOwner {
    /// Its `OUTPUT_SETTINGS` differ from the session's.
    has_other_output_settings: bool,
    /// Assigns its settings with a dot. A library that loads later can reserve one for superusers, so the owner cannot run them.
    custom_assignments: Option<String>,
}

pub struct Session {
    pub client: Client,
    pub database_name: String,
    storage_cache: RefCell<HashMap<Oid, Rc<TableStorage>>>,
    prepared_owners: RefCell<HashMap<Oid, PreparedOwner>>,
    /// The quoted names of the settings that an owner's values have ever replaced.
    owner_setting_names: RefCell<BTreeSet<String>>,
    /// The tables whose locks `lock_tables` did not get, with the latest failure last.
    contended_tables: RefCell<Vec<String>>,
}

impl Session {
    /// A database can be renamed, so it is found by its OID.
    pub async fn open(connect: impl AsyncFn(Option<&str>) -> Result<Client>, database: Oid) -> SqlResult<Self> {
        let query = "SELECT convert_to(datname, 'SQL_ASCII'), pg_encoding_max_length(encoding) = 1 \
            OR encoding = pg_char_to_encoding('UTF8') FROM pg_database WHERE oid = $1";
        let row = connect(None).await?.query_typed_opt(query, &[(&database, Type::OID)]).await?;
        let row = row.ok_or_else(|| {
            Error::refused(format!("the PostgreSQL database with OID {database} was dropped; use `branchline restore`"))
        })?;
        let database_name = String::from_utf8_lossy(row.get(0)).into_owned();
        if !row.get::<_, bool>(1) {
            let problem = format!("the encoding of database {database_name} has no exact conversion to UTF-8");
            return Err(Error::refused(format!("{problem}; copy the rows from a restored branch")).into());
        }
        let client = connect(Some(&database_name)).await?;
        client.batch_execute(SETTINGS).await?;
        let (storage_cache, prepared_owners, owner_setting_names, contended_tables) = Default::default();
        Ok(Self { client, database_name, storage_cache, prepared_owners, owner_setting_names, contended_tables })
    }

    pub async fn open_snapshot(snapshot: &Snapshot<'_>, database: Oid) -> SqlResult<Self> {
        Self::open(async |name| snapshot.open_session(name).await, database).await
    }

    pub async fn execute_statements(&self, statements: &str) -> SqlResult<()> {
        Ok(self.client.batch_execute(statements).await?)
    }

    pub async fn restore_settings(&self) -> SqlResult<()> {
        self.execute_statements(&self.format_restoration()).await
    }

    fn format_restoration(&self) -> String {
        let resets: String = self.owner_setting_names.borrow().iter().flat_map(|name| ["RESET ", name, "; "]).collect();
        resets + SETTINGS
    }

    /// Locks each pair of a quoted table name and a mode, and makes each later wait of the transaction end after `timeout_millis`.
    ///
    /// Applications take their locks in an unknown order, and one that holds a later table waits behind the session. So the table
    /// on which the previous call failed comes first. The short `deadlock_timeout` cancels autovacuum within the timeout, and
    /// makes the session find a deadlock before the application does.
    pub async fn lock_tables(&self, locks: &[(&str, &str)], timeout_millis: u32) -> SqlResult<()> {
        let timeouts = format!("SET LOCAL lock_timeout = {timeout_millis}; SET LOCAL deadlock_timeout = 10");
        self.execute_statements(&timeouts).await?;
        let mut locks = locks.to_vec();
        locks.sort_by_cached_key(|(table, _)| {
            Reverse(self.contended_tables.borrow().iter().rposition(|other| other == table))
        });
        for (table, mode) in locks {
            let result = self.execute_statements(&format!("LOCK ONLY {table} IN {mode} MODE")).await;
            if matches!(result, Err(SqlError::Contention)) {
                self.contended_tables.borrow_mut().push(table.to_owned());
            }
            result?;
        }
        Ok(())
    }

    /// Each row of `query` is one JSON text.
    pub async fn query_json<T: DeserializeOwned>(
        &self,
        query: &str,
        parameters: &[(&(dyn ToSql + Sync), Type)],
    ) -> SqlResult<Vec<T>> {
        let rows = self.client.query_typed(query, parameters).await?;
        rows.iter().map(|row| Ok(serde_json::from_str(row.get(0)).map_err(Error::internal)?)).collect()
    }

    /// Returns a committed record boundary that follows the commit record of every visible transaction.
    pub async fn flush_wal(&self) -> SqlResult<Lsn> {
        let query = "SELECT (pg_logical_emit_message(false, 'branchline.flush', '', true) - '0/0')::text";
        Ok(Lsn(self.query_json(query, &[]).await?[0]))
    }

    /// The result is cached for the whole session, so it is only a hint.
    pub async fn load_storage(&self, table: Oid) -> SqlResult<Rc<TableStorage>> {
        if let Some(storage) = self.storage_cache.borrow().get(&table) {
            return Ok(storage.clone());
        }
        let query = "SELECT json_build_object( \
            'indexes', ARRAY(SELECT json_build_array(indexrelid::int8, (indkey::int2[])[:indnkeyatts - 1]) \
                FROM pg_index WHERE indrelid = $1), \
            'toast_table', (SELECT reltoastrelid::int8 FROM pg_class WHERE oid = $1 AND pg_relation_size(reltoastrelid) > 0))::text";
        let storage = Rc::<TableStorage>::new(self.query_json(query, &[(&table, Type::OID)]).await?.remove(0));
        self.storage_cache.borrow_mut().insert(table, storage.clone());
        Ok(storage)
    }

    /// Returns the names and the values of the settings under which `owner`'s checks and other expressions run.
    async fn load_owner_settings(&self, owner: Oid) -> SqlResult<(Vec<String>, Vec<String>)> {
        let settings = load_role_settings(&self.client, owner).await?.into_iter();
        Ok(settings.filter(|(name, _)| !INPUT_SETTINGS.contains(&name.as_str())).unzip())
    }

    /// Gives the session the settings of `owner`'s expressions, until [`Self::restore_settings`]. They change values' texts.
    pub async fn apply_owner_settings(&self, owner: Oid) -> SqlResult<()> {
        let (names, values) = self.load_owner_settings(owner).await?;
        let query =
            "SELECT quote_ident(name), set_config(name, value, false) FROM unnest($1, $2) settings (name, value)";
        let rows = self.client.query_typed(query, &[(&names, Type::TEXT_ARRAY), (&values, Type::TEXT_ARRAY)]).await?;
        self.owner_setting_names.borrow_mut().extend(rows.iter().map(|row| row.get(0)));
        Ok(())
    }

    /// Like [`Self::apply_owner_settings`], but texts stay exact. Parsing a value runs the checks of the domains inside it.
    pub async fn apply_parsing_settings(&self, owner: Oid) -> SqlResult<()> {
        self.apply_owner_settings(owner).await?;
        self.execute_statements("SET datestyle = ISO; SET intervalstyle = postgres; SET extra_float_digits = 1").await
    }

    /// Enables [`Self::query_as_owner`]. It must run outside a transaction, so that a reversal changes no catalog.
    pub async fn prepare_owner(&self, owner: Oid) -> SqlResult<()> {
        if self.prepared_owners.borrow().contains_key(&owner) {
            return Ok(());
        }
        let (names, values) = self.load_owner_settings(owner).await?;
        // A `SET` clause would take the whole `search_path` for one schema's name.
        let query = "SELECT $1::regrole::text, \
                quote_literal(format('BEGIN PERFORM set_config(''search_path'', %L, true); RETURN QUERY EXECUTE $1 USING $2; END', \
                    min(value) FILTER (WHERE name = 'search_path'))), \
                string_agg(format('SET %I = %L', name, value), ' ') FILTER (WHERE name <> 'search_path' AND name !~ '[.]'), \
                bool_or(lower(value) <> lower(current_setting(name))) FILTER (WHERE name = ANY ($4)), \
                string_agg(format('SET %I = %L', name, value), '; ') FILTER (WHERE name ~ '[.]'), \
                coalesce(array_agg(quote_ident(name)) FILTER (WHERE name ~ '[.]'), '{}') \
            FROM unnest($2, $3) settings (name, value)";
        let parameters: [(&(dyn ToSql + Sync), _); _] = [
            (&owner, Type::OID),
            (&names, Type::TEXT_ARRAY),
            (&values, Type::TEXT_ARRAY),
            (&&OUTPUT_SETTINGS[..], Type::TEXT_ARRAY),
        ];
        let row = self.client.query_typed_one(query, &parameters).await?;
        let (role, body, owner_clauses): (&str, &str, &str) = (row.get(0), row.get(1), row.get(2));
        let output_clauses = OUTPUT_SETTINGS.map(|name| format!("SET {name} FROM CURRENT")).join(" ");
        let statements = format!(
            "CREATE FUNCTION pg_temp.run_as_{owner}(text, text[]) RETURNS SETOF text[] LANGUAGE plpgsql SECURITY DEFINER \
            SET search_path FROM CURRENT {owner_clauses} AS {body}; ALTER FUNCTION pg_temp.run_as_{owner} OWNER TO {role}; \
            CREATE FUNCTION pg_temp.format_as_{owner}(anyelement) RETURNS text LANGUAGE sql STRICT \
            SET search_path FROM CURRENT {output_clauses} AS 'SELECT concat($1)'; \
            ALTER FUNCTION pg_temp.format_as_{owner} OWNER TO {role}"
        );
        self.execute_statements(&statements).await?;
        self.owner_setting_names.borrow_mut().extend(row.get::<_, Vec<String>>(5));
        let prepared_owner = PreparedOwner { has_other_output_settings: row.get(3), custom_assignments: row.get(4) };
        self.prepared_owners.borrow_mut().insert(owner, prepared_owner);
        Ok(())
    }

    /// Tells whether a time or a number can have another text inside [`Self::query_as_owner`] than outside.
    pub fn has_other_output_settings(&self, owner: Oid) -> bool {
        self.prepared_owners.borrow()[&owner].has_other_output_settings
    }

    /// Runs a statement that can call users' functions, such as casts and checks. `$1` is `values`, and each row is a `text[]`.
    /// It has the owner's settings, such as `search_path`, so it must qualify each function, whose overloads in other schemas could match better.
    ///
    /// Unlike `SET ROLE`, a `SECURITY DEFINER` function cannot be left by such code. That code can still alter the function,
    /// change settings and declare cursors, so those are verified or reset.
    pub async fn query_as_owner(&self, owner: Oid, statement: &str, values: &[Option<&str>]) -> SqlResult<Vec<Row>> {
        let query = format!(
            "SELECT pg_temp.run_as_{owner}($1, $2) FROM pg_proc \
            WHERE oid = 'pg_temp.run_as_{owner}(text, text[])'::regprocedure AND prosecdef AND proowner = {owner}"
        );
        let assignments = self.prepared_owners.borrow().get(&owner).and_then(|owner| owner.custom_assignments.clone());
        if let Some(assignments) = assignments {
            self.execute_statements(&assignments).await?;
        }
        let rows = self.client.query_typed(&query, &[(&statement, Type::TEXT), (&values, Type::TEXT_ARRAY)]).await?;
        // Any `SET` or `RESET` would pass that code's announcements to the shim, so a function call clears them first.
        let statements = format!(
            "SELECT pg_catalog.set_config('{PREFETCH_BLOCKS_SETTING}', '', false), \
                pg_catalog.set_config('{PREFETCH_KEYS_SETTING}', '', false); {}; CLOSE ALL",
            self.format_restoration()
        );
        self.execute_statements(&statements).await?;
        rows.iter().map(|row| Ok(row.try_get(0)?)).collect()
    }
}

/// Returns an expression for a value's text format. A cast to `text` can differ from it.
pub fn format_output(value: &str) -> String {
    format!("CASE WHEN pg_catalog.num_nulls({value}) = 0 THEN pg_catalog.concat({value}) COLLATE \"C\" END")
}

/// Returns an expression for the text that `value` has outside [`Session::query_as_owner`], where it ignores `owner`'s settings.
pub fn format_qualified_text(owner: Oid, value: &str) -> String {
    format!("pg_temp.format_as_{owner}({value})")
}

/// Rows for a statement of [`Session::query_as_owner`].
pub struct InputRows<'a> {
    /// The `FROM` item `d (c0, c1, ..., position)`. Positions start at 1.
    pub source: String,
    pub values: Vec<Option<&'a str>>,
}

impl<'a> InputRows<'a> {
    pub fn new(row_count: usize, column_count: usize, get_value: impl Fn(usize, usize) -> Option<&'a str>) -> Self {
        let (mut functions, mut names, mut values) = (String::new(), String::new(), Vec::new());
        for column in 0..column_count {
            functions += &format!("pg_catalog.unnest($1[{}:{}]), ", values.len() + 1, values.len() + row_count);
            names += &format!("c{column}, ");
            values.extend((0..row_count).map(|row| get_value(row, column)));
        }
        // `ROWS FROM` would first store each function's result.
        Self {
            source: format!("(SELECT {functions}pg_catalog.generate_series(1, {row_count})) d ({names}position)"),
            values,
        }
    }
}

/// Returns the index of the input row, for a result row that starts with `d.position`.
pub fn parse_position(row: &Row) -> Result<usize> {
    let position = row.first().and_then(|value| value.as_ref()?.parse::<usize>().ok()?.checked_sub(1));
    position.ok_or_else(|| Error::internal("a result row has no position"))
}
