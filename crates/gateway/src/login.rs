//! Takes a client from its first byte to a session: it finds the server, authenticates, and opens the first backend.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use branchline_rpc::calls::gateway::CancelQuery;
use branchline_session_protocol::CLIENT_ADDRESS_SETTING;
use branchline_types::Error;
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::Gateway;
use crate::attempts::is_replica_failure;
use crate::backend::{Backend, Login};
use crate::directory::{Route, SessionRoute, Target};
use crate::login_queue::LoginStep;
use crate::peer::Peer;
use crate::protocol::{SqlError, SqlResult, response, sqlstate};
use crate::registry::SessionHandle;
use crate::relay::Relay;
use crate::route::{RouteName, StartupParameters};
use crate::session::Session;
use crate::startup::{FirstRequest, Negotiated, Startup, negotiate_stream};

pub const CANCEL_TIMEOUT: Duration = Duration::from_secs(5);
const ERROR_DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

pub fn find_parameter<'a>(parameters: &'a StartupParameters, name: &str) -> Option<&'a [u8]> {
    parameters.iter().find(|(found, _)| found == name.as_bytes()).map(|(_, value)| value.as_slice())
}

fn get_parameter(parameters: &StartupParameters, name: &str) -> Option<String> {
    Some(String::from_utf8_lossy(find_parameter(parameters, name)?).into_owned())
}

pub fn is_replication(parameters: &StartupParameters) -> bool {
    let is_off = |value: String| value.starts_with(['f', 'n', '0']) || value.starts_with("of");
    get_parameter(parameters, "replication").is_some_and(|value| !is_off(value.to_lowercase()))
}

/// Cancels `step` if `client` disconnects, so that a login that nobody waits for leaves its queue and is not retried.
pub async fn run_while_connected<T>(client: &mut Peer, step: impl Future<Output = SqlResult<T>>) -> SqlResult<T> {
    tokio::select! {
        biased;
        result = step => result,
        // A client that has sent a request ahead can close its side and still expect the response.
        Err(error) = client.receive_bytes(), if !client.has_unaccepted_bytes() => Err(error.into()),
    }
}

impl Gateway {
    pub(crate) fn get_login_timeout(&self) -> Duration {
        Duration::from_secs(self.config.login_timeout_seconds.into())
    }

    pub(crate) async fn serve_socket(self: &Arc<Self>, socket: TcpStream, address: SocketAddr) {
        let tls = self.client_certificate.as_ref().map(|certificate| certificate.get_tls());
        let negotiation = negotiate_stream(socket, tls.as_deref());
        let Ok(Ok(Negotiated { stream, is_encrypted, request })) = timeout(self.get_login_timeout(), negotiation).await
        else {
            return;
        };
        let is_private = is_encrypted || address.ip().to_canonical().is_loopback() || self.config.allow_plaintext;
        if is_private && let Ok(FirstRequest::Attach(request)) = &request {
            return self.serve_local_gateway(stream, address.ip(), is_encrypted, request).await;
        }
        let mut relay = Relay::new(Peer::new(stream), self.config.max_message_bytes);
        // It is dropped after the client has its error, because the process may be stopped once the count is zero.
        let admission;
        let error = match request {
            Ok(FirstRequest::Cancel { key }) => return self.forward_cancel(key).await,
            Ok(FirstRequest::Startup(startup)) if is_private => {
                let binding = tls.as_ref().filter(|_| is_encrypted).and_then(|tls| tls.channel_binding.as_deref());
                admission = self.admit_client();
                let result = match &admission {
                    Ok(_) => self.run_session(&mut relay, address, startup, is_encrypted, binding).await,
                    Err(error) => Err(error.clone()),
                };
                let Err(error) = result else { return };
                error
            }
            Ok(_) => SqlError::create_fatal(
                sqlstate::INVALID_AUTHORIZATION,
                "TLS is required: connect with sslmode=verify-full",
            ),
            Err(error) => error,
        };
        tracing::debug!(client = %address, %error, "ending a connection");
        if !relay.is_mid_response {
            drop(timeout(ERROR_DELIVERY_TIMEOUT, relay.client.close_with_error(&error)).await);
        }
    }

    /// Returns whether `key` belongs to a session of this gateway.
    pub(crate) async fn cancel_query(&self, key: &[u8]) -> bool {
        let Some(target) = self.registry.find_cancel_target(key) else { return false };
        if !target.key.is_empty() {
            drop(timeout(CANCEL_TIMEOUT, target.send_cancel()).await);
        }
        true
    }

    /// A cancel request is a connection of its own, so a load balancer can send it to any gateway.
    async fn forward_cancel(&self, key: Vec<u8>) {
        if !self.cancel_query(&key).await
            && let Some(cluster) = self.upstream.find_cluster()
        {
            cluster.call_other_gateways(&CancelQuery { key }, CANCEL_TIMEOUT).await;
        }
    }

    fn build_password_hint(&self, route: &Route, name: &RouteName) -> String {
        // A local gateway does not know a branch's owner.
        if let RouteName::Branch { database, branch } = name
            && self.upstream.find_cluster().is_none_or(|cluster| cluster.is_token_branch(route.get_database(), branch))
        {
            return format!(
                "A token's branch has none of production's passwords. With that token, \
                 `branchline uri {database}/{branch} --role NAME` prints a login."
            );
        }
        format!(
            "If the password that `branchline uri` now prints fails, run `branchline database rotate-password {}`.",
            name.get_database()
        )
    }

    async fn run_session(
        self: &Arc<Self>,
        relay: &mut Relay,
        client_address: SocketAddr,
        Startup { mut parameters, server_name, has_long_cancel_key, negotiation }: Startup,
        is_encrypted: bool,
        binding: Option<&[u8]>,
    ) -> SqlResult<()> {
        let _permit = self.connection_permits.try_acquire().map_err(|_| {
            self.metrics.refused_connections.inc();
            let message = format!("the gateway already has max_connections={} clients", self.config.max_connections);
            SqlError::create_fatal(sqlstate::TOO_MANY_CONNECTIONS, message)
        })?;
        relay.client.send_messages(&negotiation).await?;
        let host_route =
            server_name.and_then(|name| RouteName::parse_server_name(&name, self.config.route_domain.as_ref()?));
        let route_name = RouteName::extract_from(&mut parameters, host_route)?;
        parameters.push((CLIENT_ADDRESS_SETTING.to_bytes().into(), client_address.to_string().into()));
        let role = get_parameter(&parameters, "user").filter(|role| !role.is_empty());
        let role = role.ok_or_else(|| Error::invalid_input("the startup packet names no user"))?;
        let route = self.upstream.resolve_name(&route_name).await?;
        let pending_login = self.login_queue.admit_login(&route)?;
        if let Some(cluster) = self.upstream.find_cluster() {
            let check = self.check_access(cluster, &route, &parameters, client_address.ip(), is_encrypted);
            run_while_connected(&mut relay.client, check).await?;
        }

        let route = match is_replication(&parameters) {
            true => SessionRoute::create_for_primary(route),
            false => SessionRoute::create_balanced(route),
        };
        route.record_application(&get_parameter(&parameters, "application_name").unwrap_or_default());
        let early_backend = self.start_early_backend(&route, &parameters);
        let Some(keys) = self.authenticate_client(&mut relay.client, &route, &parameters, binding).await? else {
            self.metrics.authentication_failures.inc();
            tracing::info!(client = %client_address, role, route = %route_name, "authentication failed");
            let message = format!("password authentication failed for user {role:?}");
            // Every role gets the hint, so it does not tell which one is the superuser.
            let hint = self.build_password_hint(&route, &route_name);
            return Err(SqlError::create_fatal(sqlstate::INVALID_PASSWORD, message).add_hint(&hint));
        };

        // It follows the authentication, so that the server starts meanwhile. A local gateway has waited in `resolve_name`.
        if let Some(cluster) = self.upstream.find_cluster() {
            cluster.wait_for_backup(&route_name).await?;
        }

        let login = Login { parameters, keys, connector: self.backend_connector.clone() };
        let wait = self.begin_login_wait(&route);
        let mut backend = match self.claim_early_backend(early_backend, &route, &login).await {
            Some(result) => result?,
            None => {
                let open_backend =
                    self.repeat_attempts(&route, LoginStep::OpenBackend, |target| Backend::open(target, &login));
                run_while_connected(&mut relay.client, open_backend).await?
            }
        };
        drop((wait, pending_login));
        let application_name = get_parameter(&login.parameters, "application_name").unwrap_or_default();
        let handle = Arc::new(SessionHandle {
            activity: self.registry.create_activity((route.get_database(), &role, &application_name)),
            route,
            client_address,
            role,
            application_name,
            is_replication: is_replication(&login.parameters),
            is_evicted: Default::default(),
            signal: Default::default(),
            progress: Default::default(),
            progress_changed: self.registry.progress_changed.clone(),
        });
        // The process ID is the first backend's, so tools can look it up in `pg_stat_activity`.
        let secret = &rand::random::<[u8; 32]>()[..if has_long_cancel_key { 32 } else { 4 }];
        let cancel_key = [&backend.cancel_target.get_pid().to_be_bytes(), secret].concat();
        let mut messages = std::mem::take(&mut backend.undelivered);
        for (name, value) in backend.iterate_client_parameters() {
            messages.put_parameter_status(name, value);
        }
        messages
            .put_message(response::BACKEND_KEY_DATA, &[&cancel_key])
            .put_message(response::READY_FOR_QUERY, &[b"I"]);
        let _registration = self.registry.register_session(cancel_key, handle.clone());
        relay.client.send_messages(&messages).await?;
        relay.start_tracking();
        Session::new(self, &handle, login, relay).serve_client(backend).await
    }

    /// Runs a step of a login on the primary of the route's branch.
    pub(crate) async fn run_with_retries<T, F: Future<Output = SqlResult<T>>>(
        &self,
        route: &Route,
        kind: LoginStep,
        start_attempt: impl Fn(Target) -> F,
    ) -> SqlResult<T> {
        self.repeat_attempts(&SessionRoute::create_for_primary(route.clone()), kind, start_attempt).await
    }

    async fn repeat_attempts<T, F: Future<Output = SqlResult<T>>>(
        &self,
        route: &SessionRoute,
        kind: LoginStep,
        start_attempt: impl Fn(Target) -> F,
    ) -> SqlResult<T> {
        let _wait = self.begin_login_wait(route);
        let mut attempts = self.start_attempts(route);
        loop {
            let target = attempts.wait_for_target().await?;
            let attempt = self.login_queue.run_step(route, &target.server.address, kind, start_attempt(target.clone()));
            match self.run_attempt(route, &target, attempt).await {
                Err(error) if error.is_transient() || is_replica_failure(&target, &error) => {
                    attempts.record_failure(error)
                }
                result => return result,
            }
        }
    }
}
