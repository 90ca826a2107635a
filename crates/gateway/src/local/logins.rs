//! A cluster gateway's part in the logins through a local gateway: passwords, access rules and tickets.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use branchline_session_protocol::{CLIENT_ADDRESS_SETTING, SessionKey, Ticket};
use branchline_types::{Error, Result, Timestamp};
use parking_lot::Mutex;

use super::attachment::Attachment;
use super::calls::{AuthorizeBackend, FinishAuthentication, StartAuthentication};
use crate::access::get_login_names;
use crate::authentication::MAX_AUTHENTICATION_BYTES;
use crate::directory::{Route, Target};
use crate::login::find_parameter;
use crate::protocol::SqlResult;
use crate::route::StartupParameters;
use crate::scram::{RoleKeys, ServerExchange};
use crate::upstream::{BackendGrant, list_route_settings};

/// It covers the skew between the gateway's and the server's clocks.
const TICKET_LIFETIME: Duration = Duration::from_secs(60);
/// A client can leave in the middle of an exchange, so the oldest is dropped beyond this count.
const MAX_OPEN_EXCHANGES: usize = 4096;

#[derive(Default)]
pub struct OpenExchanges(Mutex<VecDeque<OpenExchange>>);

struct OpenExchange {
    id: u64,
    route: Route,
    role: Vec<u8>,
    exchange: ServerExchange,
}

impl Attachment {
    async fn check_login(&self, route: &Route, parameters: &StartupParameters) -> SqlResult<()> {
        self.check_database(route.get_database()).await?;
        self.gateway.check_access(&self.cluster, route, parameters, self.address, self.is_encrypted).await
    }

    /// The nonce is chosen here, so a recorded proof does not reveal a role's keys.
    pub async fn start_authentication(self: Arc<Self>, call: StartAuthentication) -> Result<SqlResult<(u64, String)>> {
        if call.client_first.len() > MAX_AUTHENTICATION_BYTES {
            return Err(Error::invalid_input(format!("client_first exceeds {MAX_AUTHENTICATION_BYTES} bytes")));
        }
        let start_exchange = async {
            self.check_login(&call.route, &call.parameters).await?;
            let verifier = self.gateway.fetch_verifier(&self.cluster, &call.route, &call.parameters).await?;
            let (exchange, server_first) = ServerExchange::start(verifier, None, &call.mechanism, &call.client_first)?;
            let exchange_id = rand::random();
            let mut exchanges = self.exchanges.0.lock();
            exchanges.truncate(MAX_OPEN_EXCHANGES - 1);
            let (route, role) = (call.route.clone(), get_login_names(&call.parameters).0.to_vec());
            exchanges.push_front(OpenExchange { id: exchange_id, route, role, exchange });
            Ok((exchange_id, server_first))
        };
        Ok(start_exchange.await)
    }

    pub async fn finish_authentication(
        self: Arc<Self>,
        call: FinishAuthentication,
    ) -> Result<SqlResult<Option<(RoleKeys, String)>>> {
        let entry = {
            let mut exchanges = self.exchanges.0.lock();
            exchanges.iter().position(|entry| entry.id == call.exchange_id).and_then(|index| exchanges.remove(index))
        };
        let build_error = || Error::unavailable("the authentication was interrupted; connect again");
        let OpenExchange { route, role, exchange, .. } = entry.ok_or_else(build_error)?;
        let outcome = self.gateway.verify_proof(&self.cluster, &route, &role, exchange, &call.client_final).await;
        if matches!(outcome, Ok(None)) {
            self.gateway.metrics.authentication_failures.inc();
            tracing::info!(client = %self.address, token = self.token.name, "authentication failed at a local gateway");
        }
        Ok(outcome)
    }

    pub async fn authorize_backend(self: Arc<Self>, call: AuthorizeBackend) -> Result<SqlResult<BackendGrant>> {
        let AuthorizeBackend { target, parameters } = &call;
        let route = match &target.endpoint {
            Some(endpoint) => Route::Endpoint((target.branch.get_database(), endpoint.name.clone())),
            None => Route::Branch(target.branch),
        };
        let issue_ticket = async {
            self.check_login(&route, parameters).await?;
            if !self.is_current_or_announced(&route, target) {
                return Err(Error::unavailable("the local gateway's route is not current").into());
            }
            Ok(self.build_grant(&route, target, parameters))
        };
        Ok(issue_ticket.await)
    }

    /// A server lifts its write fence for a later route version, so no ticket has the announced version of a move that
    /// returns to a fenced branch. That move can still be abandoned.
    fn is_current_or_announced(&self, route: &Route, target: &Target) -> bool {
        let (Route::Endpoint(key), Some(claimed)) = (route, &target.endpoint) else { return true };
        let Some(record) = self.cluster.endpoints.get_record(key) else { return false };
        let is_fenced =
            record.read_only_branches.iter().chain(&record.unfenced_branches).any(|branch| *branch == target.branch);
        let is_announced = self.gateway.swaps.get_state(record.branch).next_route.is_some_and(|(next, _)| {
            (&next.endpoint, next.next_branch, next.next_version) == (&claimed.name, target.branch, claimed.version)
        });
        let is_current = (record.branch, record.version) == (target.branch, claimed.version);
        claimed.is_read_only == record.is_read_only && (is_current || (is_announced && !is_fenced))
    }

    fn build_grant(&self, route: &Route, target: &Target, parameters: &StartupParameters) -> BackendGrant {
        let address_setting = CLIENT_ADDRESS_SETTING.to_str().expect("the name is ASCII");
        let parse_port = |text| Some(str::from_utf8(text).ok()?.parse::<SocketAddr>().ok()?.port());
        let port = find_parameter(parameters, address_setting).and_then(parse_port).unwrap_or_default();
        let mut settings = list_route_settings(target);
        settings.push((address_setting.to_owned(), SocketAddr::new(self.address, port).to_string()));
        let (role, database) = get_login_names(parameters);
        let ticket = Ticket {
            expires_at: Timestamp::now() + TICKET_LIFETIME,
            role: role.to_vec(),
            database: database.unwrap_or_default().to_vec(),
            settings,
            // A role can have other privileges on another branch, so a state must stay with its route.
            state_key: SessionKey::derive_for_states(&self.cluster.secret, &(&self.token.hash, route, role, database)),
        };
        let proof = ticket.format_sealed(&SessionKey::derive_for_branch(&self.cluster.secret, target.branch));
        BackendGrant { settings: ticket.settings, proof, session_key: None }
    }
}
