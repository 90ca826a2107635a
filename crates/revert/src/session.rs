//! SQL sessions. Values travel in their types' text formats, under settings that make those exact.

use std::cell::RefCell;
use std::rc::Rc;

use branchline_compute_shared::{PREFETCH_BLOCKS_SETTING, PREFETCH_KEYS_SETTING};
use branchline_jobs::Snapshot;
use branchline_postgres_format::Oid;
use branchline_types::{Error, Lsn, Result};
use foldhash::{HashMap, HashSet};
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
    SET intervalstyle = postgres; SET timezone = UTC; SET extra_float_digits = 3; SET lc_monetary = 'C'; \
    SET xmloption = content; SET array_nulls = on; SET bytea_output = hex; SET standard_conforming_strings = on; \
    SET row_security = off; SET session_replication_role = replica; SET work_mem = '64MB'; SET jit = off; \
    SET enable_seqscan = on; SET enable_hashjoin = on; SET enable_mergejoin = on; SET enable_nestloop = on; \
    SET enable_tidscan = on; SET application_name = 'branchline revert'; SET client_connection_check_interval = '1s'";
/// An advisory lock, so that only one of a snapshot's sessions rolls back each prepared transaction.
const SNAPSHOT_LOCK: i64 = i64::from_be_bytes(*b"BLSNAPSH");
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
            (_, "08" | "40" | "53" | "57" | "58" | "BL") => Self::Other(Error::unavailable(message)),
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

pub struct Session {
    pub client: Client,
    pub database_name: String,
    storage_cache: RefCell<HashMap<Oid, Rc<TableStorage>>>,
    prepared_owners: RefCell<HashSet<Oid>>,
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
        Ok(Self { client, database_name, storage_cache: RefCell::default(), prepared_owners: RefCell::default() })
    }

    /// Nobody resolves a snapshot's prepared transactions, so their locks would block the job.
    pub async fn open_snapshot(snapshot: &Snapshot<'_>, database: Oid) -> SqlResult<Self> {
        let session = Self::open(async |name| snapshot.open_session(name).await, database).await?;
        session.execute_statements(&format!("SELECT pg_advisory_lock({SNAPSHOT_LOCK})")).await?;
        let query = "SELECT to_json(format('ROLLBACK PREPARED %L', gid))::text FROM pg_prepared_xacts \
            WHERE database = current_database()";
        for statement in session.query_json::<String>(query, &[]).await? {
            session.execute_statements(&statement).await?;
        }
        session.execute_statements(&format!("SELECT pg_advisory_unlock({SNAPSHOT_LOCK})")).await?;
        Ok(session)
    }

    pub async fn execute_statements(&self, statements: &str) -> SqlResult<()> {
        Ok(self.client.batch_execute(statements).await?)
    }

    pub async fn restore_settings(&self) -> SqlResult<()> {
        self.execute_statements(SETTINGS).await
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

    /// Returns the `search_path` of a new session of `role`, which its checks can need. `pg_catalog` precedes those schemas.
    pub async fn load_search_path(&self, role: Oid) -> SqlResult<String> {
        let query = "SELECT concat_ws(', ', 'pg_catalog', nullif(btrim(coalesce( \
            (SELECT substr(setting, length('search_path=') + 1) FROM pg_db_role_setting, unnest(setconfig) setting \
                WHERE starts_with(setting, 'search_path=') AND setrole IN (0, $1) \
                    AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database())) \
                ORDER BY setrole DESC, setdatabase DESC LIMIT 1), \
            (SELECT setting FROM pg_file_settings WHERE lower(name) = 'search_path' AND error IS NULL ORDER BY seqno DESC LIMIT 1), \
            (SELECT boot_val FROM pg_settings WHERE name = 'search_path'))), ''), 'pg_temp')";
        Ok(self.client.query_typed_one(query, &[(&role, Type::OID)]).await?.get(0))
    }

    /// Enables [`Self::query_as_owner`]. It must run outside a transaction, so that a reversal changes no catalog.
    pub async fn prepare_owner(&self, owner: Oid) -> SqlResult<()> {
        if !self.prepared_owners.borrow_mut().insert(owner) {
            return Ok(());
        }
        let search_path = self.load_search_path(owner).await?;
        let query = "SELECT $1::regrole::text, quote_literal(format( \
            'BEGIN PERFORM set_config(''search_path'', %L, true); RETURN QUERY EXECUTE $1 USING $2; END', $2))";
        let row = self.client.query_typed_one(query, &[(&owner, Type::OID), (&search_path, Type::TEXT)]).await?;
        let (role, body): (&str, &str) = (row.get(0), row.get(1));
        let statements = format!(
            "CREATE FUNCTION pg_temp.run_as_{owner}(text, text[]) RETURNS SETOF text[] LANGUAGE plpgsql SECURITY DEFINER \
            SET search_path FROM CURRENT AS {body}; ALTER FUNCTION pg_temp.run_as_{owner} OWNER TO {role}; \
            CREATE FUNCTION pg_temp.format_as_{owner}(anyelement) RETURNS text LANGUAGE sql STRICT \
            SET search_path FROM CURRENT AS 'SELECT concat($1)'; ALTER FUNCTION pg_temp.format_as_{owner} OWNER TO {role}"
        );
        self.execute_statements(&statements).await
    }

    /// Runs a statement that can call users' functions, such as casts and checks. `$1` is `values`, and each row is a `text[]`.
    /// It has the owner's `search_path`, so it must qualify each function, whose overloads in other schemas could match better.
    ///
    /// Unlike `SET ROLE`, a `SECURITY DEFINER` function cannot be left by such code. That code can still alter the function,
    /// change settings and declare cursors, so those are verified or reset.
    pub async fn query_as_owner(&self, owner: Oid, statement: &str, values: &[Option<&str>]) -> SqlResult<Vec<Row>> {
        let query = format!(
            "SELECT pg_temp.run_as_{owner}($1, $2) FROM pg_proc \
            WHERE oid = 'pg_temp.run_as_{owner}(text, text[])'::regprocedure AND prosecdef AND proowner = {owner}"
        );
        let rows = self.client.query_typed(&query, &[(&statement, Type::TEXT), (&values, Type::TEXT_ARRAY)]).await?;
        // Any `SET` or `RESET` would pass that code's announcements to the shim, so a function call clears them first.
        let statements = format!(
            "SELECT pg_catalog.set_config('{PREFETCH_BLOCKS_SETTING}', '', false), \
                pg_catalog.set_config('{PREFETCH_KEYS_SETTING}', '', false); {SETTINGS}; CLOSE ALL"
        );
        self.execute_statements(&statements).await?;
        rows.iter().map(|row| Ok(row.try_get(0)?)).collect()
    }
}

/// Returns an expression for a value's text format. A cast to `text` can differ from it.
pub fn format_output(value: &str) -> String {
    format!("CASE WHEN pg_catalog.num_nulls({value}) = 0 THEN pg_catalog.concat({value}) COLLATE \"C\" END")
}

/// Returns an expression for the text that `value` has outside [`Session::query_as_owner`], where it ignores `owner`'s `search_path`.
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
