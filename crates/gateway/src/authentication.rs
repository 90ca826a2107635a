//! A client's SCRAM exchange. A local gateway passes it to a cluster gateway, so it never gets a role's verifier before
//! a client has proved the password.

use branchline_rpc::calls::access::GetBranchVerifier;
use branchline_rpc::calls::agent::GetRoleVerifier;
use tokio::time::{Instant, timeout_at};

use crate::Gateway;
use crate::access::get_login_names;
use crate::cluster::Cluster;
use crate::directory::{Route, Target};
use crate::local::calls::{FinishAuthentication, StartAuthentication};
use crate::login::run_while_connected;
use crate::login_queue::LoginStep;
use crate::peer::Peer;
use crate::protocol::{Fields, Messages, SqlError, SqlResult, authentication, request};
use crate::route::StartupParameters;
use crate::scram::{self, RoleKeys, ServerExchange, Verifier};
use crate::upstream::Upstream;

pub const MAX_AUTHENTICATION_BYTES: usize = 2048;

struct SaslClient<'a> {
    peer: &'a mut Peer,
    deadline: Instant,
}

impl SaslClient<'_> {
    async fn exchange_message(&mut self, code: u32, data: &str) -> SqlResult<Vec<u8>> {
        let exchange = async {
            self.peer.send_messages(Messages::default().put_authentication(code, data.as_bytes())).await?;
            match self.peer.receive_message(MAX_AUTHENTICATION_BYTES).await? {
                (request::SASL_RESPONSE, body) => Ok(body),
                _ => Err(SqlError::create_protocol_violation("expected a SASL response")),
            }
        };
        timeout_at(self.deadline, exchange)
            .await
            .map_err(|_| SqlError::create_protocol_violation("authentication timed out"))?
    }

    /// Returns the mechanism that the client selects, and its first message.
    async fn offer_mechanisms(&mut self, binding: Option<&[u8]>) -> SqlResult<(Vec<u8>, Vec<u8>)> {
        let mechanisms = binding.map(|_| scram::MECHANISM_WITH_BINDING).into_iter().chain([scram::MECHANISM, ""]);
        let mechanisms: String = mechanisms.flat_map(|name| [name, "\0"]).collect();
        let response = self.exchange_message(authentication::SASL, &mechanisms).await?;
        let mut fields = Fields(&response);
        let mechanism = fields.take_string()?;
        let length = fields.take_u32()?;
        Ok((mechanism.to_vec(), fields.take_bytes(length as usize)?.to_vec()))
    }
}

impl Gateway {
    /// Returns `None` for a wrong role or password.
    pub(crate) async fn authenticate_client(
        &self,
        peer: &mut Peer,
        route: &Route,
        parameters: &StartupParameters,
        binding: Option<&[u8]>,
    ) -> SqlResult<Option<RoleKeys>> {
        // The wait for the branch's server does not count against the client.
        let compute_deadline = || Instant::now() + self.get_login_timeout();
        let outcome = match &self.upstream {
            Upstream::Cluster(cluster) => {
                let verifier = run_while_connected(peer, self.fetch_verifier(cluster, route, parameters)).await?;
                let mut client = SaslClient { peer, deadline: compute_deadline() };
                let (mechanism, client_first) = client.offer_mechanisms(binding).await?;
                let (exchange, server_first) = ServerExchange::start(verifier, binding, &mechanism, &client_first)?;
                let client_final = client.exchange_message(authentication::SASL_CONTINUE, &server_first).await?;
                let role = get_login_names(parameters).0;
                run_while_connected(peer, self.verify_proof(cluster, route, role, exchange, &client_final)).await?
            }
            Upstream::Uplink(uplink) => {
                let mut client = SaslClient { peer, deadline: compute_deadline() };
                let (mechanism, client_first) = client.offer_mechanisms(None).await?;
                let start = StartAuthentication {
                    route: route.clone(),
                    parameters: parameters.clone(),
                    mechanism,
                    client_first,
                };
                let (exchange_id, server_first) = uplink.send_call(&start).await??;
                client.deadline = compute_deadline();
                let client_final = client.exchange_message(authentication::SASL_CONTINUE, &server_first).await?;
                uplink.send_call(&FinishAuthentication { exchange_id, client_final }).await??
            }
        };
        let Some((keys, server_final)) = outcome else { return Ok(None) };
        let mut messages = Messages::default();
        messages.put_authentication(authentication::SASL_FINAL, server_final.as_bytes());
        peer.send_messages(messages.put_authentication(authentication::OK, &[])).await?;
        Ok(Some(keys))
    }

    /// A branch's own route also accepts the password for that branch alone. An endpoint does not, because it can move.
    pub(crate) async fn verify_proof(
        &self,
        cluster: &Cluster,
        route: &Route,
        role: &[u8],
        exchange: ServerExchange,
        client_final: &[u8],
    ) -> SqlResult<Option<(RoleKeys, String)>> {
        let outcome = exchange.verify_proof(client_final)?;
        if outcome.is_some() || !matches!(route, Route::Branch(_)) {
            return Ok(outcome);
        }
        let role = &*String::from_utf8_lossy(role);
        let fetch = |target: Target| async move {
            Ok(cluster.call_agent(&target, &GetBranchVerifier { branch: target.branch, role: role.to_owned() }).await?)
        };
        let text = self.run_with_retries(route, LoginStep::CallAgent, fetch).await?;
        match text.and_then(|text| Verifier::parse_text(text.expose_value())) {
            Some(verifier) => exchange.replace_verifier(verifier).verify_proof(client_final),
            None => Ok(None),
        }
    }

    pub(crate) async fn fetch_verifier(
        &self,
        cluster: &Cluster,
        route: &Route,
        parameters: &StartupParameters,
    ) -> SqlResult<Verifier> {
        let role = &*String::from_utf8_lossy(get_login_names(parameters).0);
        let fetch = |target: Target| async move {
            Ok(cluster.call_agent(&target, &GetRoleVerifier { branch: target.branch, role: role.to_owned() }).await?)
        };
        let verifier = self.run_with_retries(route, LoginStep::CallAgent, fetch).await?;
        Ok(verifier.and_then(|text| Verifier::parse_text(text.expose_value())).unwrap_or_else(|| {
            // An absent role has the same salt on every gateway.
            let key = blake3::derive_key("branchline absent role salt v1", cluster.secret.expose_value().as_bytes());
            let salt = blake3::keyed_hash(&key, format!("{}/{role}", route.get_database()).as_bytes());
            Verifier::create_unmatchable(&salt.as_bytes()[..16])
        }))
    }
}
