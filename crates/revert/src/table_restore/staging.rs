//! The schemas in which tables are built. An advisory lock proves that their job still runs.

use std::sync::Arc;

use branchline_compute_shared::STAGING_SCHEMA_PREFIX;
use branchline_jobs::JobContext;
use branchline_postgres_format::Oid;
use branchline_types::{Error, Result};
use tokio_postgres::Client;

use crate::session::{Session, SqlError, SqlResult};

/// Drops the staging schemas of this session, and those whose session has ended. A job's statement continues after its future is
/// dropped, so this ends the job sessions that still use those schemas.
const DROP_SCHEMAS: &str = "DO $$ DECLARE schema_name text; BEGIN
    FOR schema_name IN SELECT nspname FROM pg_namespace JOIN pg_authid owner ON owner.oid = nspowner
        WHERE rolsuper AND nspname ~ '^branchline_restore_[0-9a-f]{16}_[0-9]+$'
    LOOP
        IF pg_try_advisory_xact_lock(hashtextextended(rtrim(schema_name, '0123456789'), 0)) THEN
            PERFORM pg_terminate_backend(pid) FROM pg_stat_activity WHERE client_port = -1 AND pid <> pg_backend_pid()
                AND datname = current_database() AND application_name = current_setting('application_name')
                AND pid IN (SELECT pid FROM pg_locks JOIN pg_class ON oid = relation WHERE relnamespace = to_regnamespace(schema_name));
            EXECUTE format('DROP SCHEMA IF EXISTS %I CASCADE', schema_name);
        END IF;
    END LOOP;
END $$";

/// Each attempt has its own, so the sessions of an earlier one cannot add rows to its tables.
pub fn generate_schema_prefix() -> String {
    format!("{STAGING_SCHEMA_PREFIX}{:016x}_", rand::random::<u64>())
}

pub struct StagingGuard(Arc<Client>);

impl StagingGuard {
    /// Also removes what interrupted attempts have left. Its session is not the job's, because a cancellation ends those.
    pub async fn acquire(context: &JobContext, database: Oid, schema_prefix: &str) -> SqlResult<Self> {
        let session =
            Session::open(async |name| context.host.sessions.open_session(context.branch, name).await, database)
                .await?;
        super::configure_target(&session).await?;
        let lock = format!("SELECT pg_advisory_lock(hashtextextended('{schema_prefix}', 0))");
        let guard = Self(Arc::new(session.client));
        guard.drop_schemas().await?;
        guard.0.batch_execute(&lock).await?;
        Ok(guard)
    }

    pub async fn drop_schemas(&self) -> Result<()> {
        self.0.batch_execute(DROP_SCHEMAS).await.map_err(|error| {
            let mut error = Error::from(SqlError::from(error));
            error.message =
                format!("the schemas {STAGING_SCHEMA_PREFIX}* stay until the next table restore: {}", error.message);
            error
        })
    }
}

impl Drop for StagingGuard {
    /// Covers a cancellation. After an error here, the next job removes the schemas.
    fn drop(&mut self) {
        let client = self.0.clone();
        tokio::spawn(async move { client.batch_execute(DROP_SCHEMAS).await });
    }
}
