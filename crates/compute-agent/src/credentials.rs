//! Removes production's credentials from a token's branch, before the token gets a login there.
//!
//! The login can act as every ordinary role, and those can read their own user mappings. So the values are overwritten
//! instead of hidden. Only a superuser or a replication connection could read the old row versions.

use branchline_types::Result;
use tokio_postgres::types::Type;

use crate::admin::{AdminSessions, convert_sql_error};

/// The login can read these settings, and a command line or a connection string often holds a key.
pub const CLEARED_SETTINGS: &[(&str, &str)] = &[
    ("archive_command", ""),
    ("archive_cleanup_command", ""),
    ("primary_conninfo", ""),
    ("recovery_end_command", ""),
    ("restore_command", ""),
    ("ssl_passphrase_command", ""),
];

/// Each wrapper names its own options, so only those that are known to hold no secret stay, and only if their value is no
/// URL or connection string. `ANALYZE` copies a catalog's values into `pg_statistic`.
const CLEAR_DATABASE_SQL: &str = "
    UPDATE pg_user_mapping SET umoptions = NULL WHERE umoptions IS NOT NULL;
    DO $do$ DECLARE
        target text[];
        allowed_pattern text := '(?x)^(host|hostaddr|port|dbname|database|region|sslmode|application_name|connect_timeout
            |schema|table|schema_name|table_name|column_name|use_remote_estimate|fdw_startup_cost|fdw_tuple_cost
            |extensions|updatable|truncatable|fetch_size|batch_size|async_capable|parallel_commit|parallel_abort
            |keep_connections|analyze_sampling|filename|format|delimiter|quote|escape|null|default|encoding|on_error
            |reject_limit|log_verbosity|force_not_null|force_null)=(?!.*(=|@|://))|^header=(true|false|on|off|match|0|1)$';
    BEGIN
        FOREACH target SLICE 1 IN ARRAY '{{pg_foreign_data_wrapper, fdwoptions}, {pg_foreign_server, srvoptions},
            {pg_foreign_table, ftoptions}, {pg_attribute, attfdwoptions}}'::text[]
        LOOP
            EXECUTE format('UPDATE %1$I SET %2$I = (SELECT array_agg(item) FROM unnest(%2$I) AS item WHERE item ~* $1)
                WHERE EXISTS (SELECT FROM unnest(%2$I) AS item WHERE item !~* $1)', target[1], target[2])
            USING allowed_pattern;
        END LOOP;
    END $do$;
    DELETE FROM pg_statistic WHERE starelid = ANY ('{pg_authid, pg_subscription, pg_user_mapping,
        pg_foreign_data_wrapper, pg_foreign_server, pg_foreign_table, pg_attribute}'::regclass[])";

/// The bootstrap superuser, whose OID is 10, already has a password for this branch alone.
const CLEAR_ROLES_SQL: &str = "UPDATE pg_authid SET rolpassword = NULL, rolreplication = false
    WHERE oid <> 10 AND (rolpassword IS NOT NULL OR rolreplication)";
const CLEAR_SUBSCRIPTIONS_SQL: &str =
    "UPDATE pg_subscription SET subconninfo = '', subenabled = false, subslotname = NULL";
/// A connection limit of -2 marks an interrupted `DROP DATABASE`.
const LIST_DATABASES_SQL: &str =
    "SELECT datname::text, datallowconn FROM pg_database WHERE datname <> 'template0' AND datconnlimit <> -2";
const ALLOW_CONNECTIONS_SQL: &str =
    "UPDATE pg_database SET datallowconn = $2 WHERE datname = $1 AND datallowconn <> $2";

pub async fn remove_credentials(admin: &AdminSessions) -> Result<()> {
    let session = admin.open_session().await?;
    session.batch_execute(CLEAR_ROLES_SQL).await.map_err(convert_sql_error)?;
    session.batch_execute(CLEAR_SUBSCRIPTIONS_SQL).await.map_err(convert_sql_error)?;
    for row in session.query_typed(LIST_DATABASES_SQL, &[]).await.map_err(convert_sql_error)? {
        let name: &str = row.get(0);
        let allow_connections = async |is_allowed: bool| {
            let result =
                session.query_typed(ALLOW_CONNECTIONS_SQL, &[(&name, Type::NAME), (&is_allowed, Type::BOOL)]).await;
            result.map_err(convert_sql_error)
        };
        // The login could open such a database as its owner, or copy it as a template.
        allow_connections(true).await?;
        if let Some(database_session) = admin.open_unfenced_session_in(name).await? {
            database_session.batch_execute(CLEAR_DATABASE_SQL).await.map_err(convert_sql_error)?;
        }
        allow_connections(row.get(1)).await?;
    }
    Ok(())
}
