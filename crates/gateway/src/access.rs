//! Enforces each database's access rules at the logins to all of its branches and endpoints.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use branchline_metadata::records::DatabaseRecord;
use branchline_metadata::{Revision, Versioned};
use branchline_rpc::RpcRouter;
use branchline_rpc::calls::access::{ListRoleMemberships, WaitForAccessRules};
use branchline_types::{DatabaseId, Error, Result};

use crate::Gateway;
use crate::access_rules::{AccessRules, LoginAttempt};
use crate::cluster::Cluster;
use crate::directory::{Route, Target};
use crate::login::{find_parameter, is_replication};
use crate::login_queue::LoginStep;
use crate::protocol::{SqlError, SqlResult, sqlstate};
use crate::route::StartupParameters;

/// PostgreSQL truncates the names in a startup packet to this length.
const MAX_NAME_BYTES: usize = 63;
const CACHE_TIMEOUT: Duration = Duration::from_secs(5);

pub fn build_router(cluster: Arc<Cluster>) -> RpcRouter<Arc<Cluster>> {
    RpcRouter::new(cluster).add_handler(|cluster, WaitForAccessRules { database, revision }| async move {
        cluster.wait_for_database(database, revision).await.map(drop)
    })
}

/// Returns the role, and the database inside PostgreSQL. Physical replication has none.
pub fn get_login_names(parameters: &StartupParameters) -> (&[u8], Option<&[u8]>) {
    let role = find_parameter(parameters, "user").unwrap_or_default();
    let is_physical_replication =
        is_replication(parameters) && find_parameter(parameters, "replication") != Some(b"database");
    let database = find_parameter(parameters, "database").filter(|name| !name.is_empty()).unwrap_or(role);
    let [role, database] = [role, database].map(|name| &name[..name.len().min(MAX_NAME_BYTES)]);
    (role, (!is_physical_replication).then_some(database))
}

impl Cluster {
    pub async fn wait_for_database(
        &self,
        database: DatabaseId,
        min_revision: Revision,
    ) -> Result<Arc<Versioned<DatabaseRecord>>> {
        let record = self
            .databases
            .wait_until(|cache| cache.get_record(&database).filter(|found| found.revision >= min_revision));
        let build_error = |_| Error::unavailable("the gateway has not received the database's access rules from etcd");
        tokio::time::timeout(CACHE_TIMEOUT, record).await.map_err(build_error)
    }
}

impl Gateway {
    /// Call it before authentication, so that a rejected client cannot test passwords.
    pub(crate) async fn check_access(
        &self,
        cluster: &Cluster,
        route: &Route,
        parameters: &StartupParameters,
        address: IpAddr,
        is_encrypted: bool,
    ) -> SqlResult<()> {
        let record = cluster.wait_for_database(route.get_database(), Revision::default()).await?;
        let Some(text) = &record.access_rules else { return Ok(()) };
        let rules: AccessRules = text.parse()?;
        let (role, database) = get_login_names(parameters);
        let role_name = &*String::from_utf8_lossy(role);
        let mut memberships = Vec::new();
        if rules.uses_memberships() {
            let fetch_memberships = |target: Target| async move {
                Ok(cluster
                    .call_agent(&target, &ListRoleMemberships { branch: target.branch, role: role_name.into() })
                    .await?)
            };
            memberships = self.run_with_retries(route, LoginStep::CallAgent, fetch_memberships).await?;
        }
        if rules.allows_login(&LoginAttempt { address, is_encrypted, role, database, memberships: &memberships }) {
            return Ok(());
        }
        let destination = database.map(|name| format!("database {:?}", String::from_utf8_lossy(name)));
        let message = format!(
            "the access rules of {} reject host \"{}\", user {role_name:?}, {}, {}",
            record.name,
            address.to_canonical(),
            destination.as_deref().unwrap_or("replication"),
            if is_encrypted { "TLS" } else { "no encryption" }
        );
        self.metrics.authentication_failures.inc();
        tracing::info!("{message}");
        Err(SqlError::create_fatal(sqlstate::INVALID_AUTHORIZATION, message))
    }
}
