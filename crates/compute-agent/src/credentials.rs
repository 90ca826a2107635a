//! Removes production's credentials from a token's branch, and the privileges that lead to them, before any client logs in.
//!
//! The login can act as every ordinary role, and those can read their own user mappings. So the values are overwritten
//! instead of hidden. Only a superuser or a replication connection could read the old row versions.

use branchline_rpc::calls::agent::BRANCH_OWNER_ROLE;
use branchline_types::{CatalogText, Result, ResultExt, TOKEN_ROLE_SETTING};
use futures::{StreamExt, TryStreamExt, stream};
use tokio_postgres::Client;

use crate::admin::{AdminSessions, BOOTSTRAP_SUPERUSER_OID, build_membership_deletion, convert_sql_error, query_json};

const MAX_CONCURRENT_DATABASES: usize = 3;

/// The settings of a token's branch. The login can read the empty ones, and a command or a connection string often has a key.
pub const CLEARED_SETTINGS: &[(&str, &str)] = &[
    (TOKEN_ROLE_SETTING, BRANCH_OWNER_ROLE),
    // The login can act as a role that its migration creates, as it can for the earlier ones.
    ("createrole_self_grant", "set, inherit"),
    ("archive_command", ""),
    ("archive_cleanup_command", ""),
    ("primary_conninfo", ""),
    ("recovery_end_command", ""),
    ("restore_command", ""),
    ("ssl_passphrase_command", ""),
];

/// Each wrapper names its own options, so only those that are known to hold no secret stay, and only if their value is no
/// URL or connection string.
const ALLOWED_OPTION_PATTERN: &str = "(?x)^(host|hostaddr|port|dbname|database|region|sslmode|application_name
    |connect_timeout|schema|table|schema_name|table_name|column_name|use_remote_estimate|fdw_startup_cost|fdw_tuple_cost
    |extensions|updatable|truncatable|fetch_size|batch_size|async_capable|parallel_commit|parallel_abort
    |keep_connections|analyze_sampling|filename|format|delimiter|quote|escape|null|default|encoding|on_error
    |reject_limit|log_verbosity|force_not_null|force_null)=(?!.*(=|@|://))|^header=(true|false|on|off|match|0|1)$";
/// The condition keeps the time of a start independent of the number of tables.
const OPTION_COLUMNS: [(&str, &str, &str); 4] = [
    ("pg_foreign_data_wrapper", "fdwoptions", "true"),
    ("pg_foreign_server", "srvoptions", "true"),
    ("pg_foreign_table", "ftoptions", "true"),
    ("pg_attribute", "attfdwoptions", "attrelid = ANY (ARRAY(SELECT ftrelid FROM pg_foreign_table))"),
];

/// `ANALYZE` copies a catalog's values into `pg_statistic`.
const CLEAR_DATABASE_SQL: &str = "
    UPDATE pg_user_mapping SET umoptions = NULL WHERE umoptions IS NOT NULL;
    DELETE FROM pg_statistic WHERE starelid = ANY ('{pg_authid, pg_subscription, pg_user_mapping,
        pg_foreign_data_wrapper, pg_foreign_server, pg_foreign_table, pg_attribute}'::regclass[])";
/// PostgreSQL and its extensions protect functions such as `pg_read_file` and `lo_export` by their initial privileges alone.
const RESET_FUNCTION_PRIVILEGES_SQL: &str = "
    WITH changed AS (
        UPDATE pg_proc SET proacl = initprivs FROM pg_init_privs
        WHERE classoid = 'pg_proc'::regclass AND objoid = oid AND proacl IS DISTINCT FROM initprivs
        AND oid = ANY (ARRAY(SELECT objoid FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass))
        AND prolang IN (SELECT oid FROM pg_language WHERE lanname <> 'sql' AND NOT lanpltrusted)
        AND NOT EXISTS (SELECT FROM aclexplode(initprivs) WHERE grantee = 0)
        RETURNING oid, initprivs)
    DELETE FROM pg_shdepend USING changed
    WHERE dbid = (SELECT oid FROM pg_database WHERE datname = current_database()) AND classid = 'pg_proc'::regclass
    AND objid = changed.oid AND deptype = 'a' AND refobjid NOT IN (SELECT grantee FROM aclexplode(initprivs))";
/// A privilege on a setting such as `session_preload_libraries` runs code as the server's user.
const CLEAR_SHARED_CATALOGS_SQL: &str = "
    UPDATE pg_subscription SET subconninfo = '', subenabled = false, subslotname = NULL;
    DELETE FROM pg_shdepend WHERE dbid = 0 AND classid = 'pg_parameter_acl'::regclass;
    DELETE FROM pg_parameter_acl";
/// A connection limit of -2 marks an interrupted `DROP DATABASE`. The login could open a database that allows no
/// connections as its owner, or copy it as a template.
const LIST_DATABASES_SQL: &str = "SELECT to_json(ARRAY(SELECT datname FROM pg_database \
    WHERE (datallowconn OR (oid, datname) <> (4, 'template0')) AND datconnlimit <> -2))";

/// The roles that reach the server's files or programs, or can lock the catalogs. The token can make a member's
/// `SECURITY DEFINER` function or foreign key run its code, so it is not enough that it does not inherit from them.
pub const PRIVILEGED_ROLES_QUERY: &str = "SELECT oid FROM pg_authid WHERE rolsuper OR rolname IN \
    ('pg_read_server_files', 'pg_write_server_files', 'pg_execute_server_program', 'pg_maintain')";

/// A membership in a privileged role stays without any option, so that the token still cannot act as its member. Its
/// grantor can lose the ADMIN option, so the bootstrap superuser takes that role. Members of `pg_maintain` become ordinary.
fn build_privilege_revocation() -> String {
    let is_privileged = format!("roleid IN ({PRIVILEGED_ROLES_QUERY})");
    let deletion = build_membership_deletion(&format!(
        "roleid = 'pg_maintain'::regrole OR {is_privileged} AND grantor <> {BOOTSTRAP_SUPERUSER_OID}"
    ));
    format!(
        "INSERT INTO pg_auth_members SELECT pg_nextoid('pg_auth_members', 'oid', 'pg_auth_members_oid_index'), \
        roleid, member, {BOOTSTRAP_SUPERUSER_OID}, false, false, false FROM pg_auth_members WHERE {is_privileged} \
        GROUP BY roleid, member HAVING bool_and(grantor <> {BOOTSTRAP_SUPERUSER_OID}); {deletion}; \
        UPDATE pg_auth_members SET admin_option = false, inherit_option = false, set_option = false WHERE {is_privileged}"
    )
}

/// Returns the statements for the shared catalogs. The caller removes the roles' passwords.
pub fn build_shared_removal(admin: &AdminSessions) -> String {
    format!(
        "UPDATE pg_authid SET rolreplication = false WHERE rolreplication AND oid IS DISTINCT FROM {}; \
        {CLEAR_SHARED_CATALOGS_SQL}; {}",
        admin.build_superuser_oid(),
        build_privilege_revocation()
    )
}

pub async fn list_databases(session: &Client) -> Result<Vec<CatalogText>> {
    query_json(session, LIST_DATABASES_SQL).await
}

pub async fn remove_database_credentials(admin: &AdminSessions, databases: Vec<CatalogText>) -> Result<()> {
    let build_option_removal = |(catalog, column, condition)| {
        format!(
            "UPDATE {catalog} SET {column} = \
            (SELECT array_agg(item) FROM unnest({column}) AS item WHERE item ~* '{ALLOWED_OPTION_PATTERN}') \
            WHERE {condition} AND {column} IS NOT NULL \
            AND EXISTS (SELECT FROM unnest({column}) AS item WHERE item !~* '{ALLOWED_OPTION_PATTERN}')"
        )
    };
    let option_removals = OPTION_COLUMNS.map(build_option_removal).join(";");
    let statements = format!("{option_removals}; {CLEAR_DATABASE_SQL}; {RESET_FUNCTION_PRIVILEGES_SQL}");
    let statements = &statements;
    let clear_database = |name: CatalogText| async move {
        let Some(session) = admin.open_unfenced_session_in(&name).await? else { return Ok(()) };
        let result = session.batch_execute(statements).await.map_err(convert_sql_error);
        result.add_context(|| format!("removing the credentials of database {name}"))
    };
    stream::iter(databases).map(Ok).try_for_each_concurrent(MAX_CONCURRENT_DATABASES, clear_database).await
}
