//! Scoped API tokens. A token is `NAME:SECRET`, and etcd holds only its hash.

use std::time::Duration;

use branchline_compute_shared::derive_verifier;
use branchline_metadata::records::{
    BranchRecord, DatabaseRecord, GatewayTokenRecord, StorageLimit, TokenGrantRecord, TokenLogins,
};
use branchline_metadata::{Transaction, Versioned, define_record};
use branchline_rpc::calls::agent::{
    BRANCH_OWNER_ROLE, CreateOwnerRole, GetRoleVerifier, RevokeStaleLogin, SetRoleLogin,
};
use branchline_types::{BranchId, Error, ErrorKind, Result, Secret};
use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::api::{CreateToken, NewToken, Token, TokenScope};
use crate::controller::Controller;
use crate::limits::MAX_TTL_SECONDS;
use crate::placement::Priority;
use crate::request::RequestId;
use crate::template_records::find_template;
use crate::{computes, names};

const VERIFIER_TIMEOUT: Duration = Duration::from_secs(2);
/// A token can store a verifier whose test takes much longer.
const DEFAULT_VERIFIER_PREFIX: &str = "SCRAM-SHA-256$4096:";
const CREATE_ROLE_TIMEOUT: Duration = Duration::from_secs(30);
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_REVOCATIONS: usize = 64;
/// Bounds the size of a branch's record.
const MAX_ROLE_LOGINS: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TokenRecord {
    pub token: Token,
    /// BLAKE3 of the whole token, in hexadecimal.
    hash: String,
    /// The branch that the last rewrite of this record has added.
    #[serde(default)]
    pub last_branch: Option<BranchId>,
}
define_record!(TokenRecord, "tokens", String, |record| record.token.name.clone());

/// Who sent a request: a named token, or `None` for the cluster's own.
#[derive(Clone)]
pub struct Caller(pub Option<Token>);

impl Caller {
    pub fn get_name(&self) -> Option<String> {
        self.0.as_ref().map(|token| token.name.clone())
    }

    /// Returns the token, unless it may do everything.
    pub fn get_limited_token(&self) -> Option<&Token> {
        self.0.as_ref().filter(|token| token.scope != TokenScope::Admin)
    }

    /// Returns the value of `BranchRecord::owner` for the branches that the caller creates.
    pub fn get_owner_name(&self) -> Option<String> {
        self.get_limited_token().map(|token| token.name.clone())
    }

    pub fn may_reach_database(&self, name: &str) -> bool {
        let is_listed =
            |token: &Token| token.databases.is_empty() || token.databases.iter().any(|listed| listed == name);
        self.get_limited_token().is_none_or(is_listed)
    }

    pub fn check_owner(&self, branch: &BranchRecord) -> Result<()> {
        match self.get_owner_name() {
            Some(name) if branch.owner.as_ref() != Some(&name) => Err(Error::refused(format!(
                "token {name} may use only its own branches, and did not create {}",
                branch.name
            ))),
            // An earlier token of the same name can have created branches from other sources.
            _ => self.check_source(branch),
        }
    }

    /// Returns the name of the template to which the token is limited.
    pub fn get_template(&self) -> Option<&str> {
        self.0.as_ref()?.template.as_deref()
    }

    /// A token with a template may read only that template, and its own branches that descend from it.
    pub fn check_source(&self, branch: &BranchRecord) -> Result<()> {
        let Some(Token { name, template: Some(template), .. }) = &self.0 else { return Ok(()) };
        if branch.get_masked_origin().is_some_and(|origin| origin.template == *template)
            && (branch.is_internal() || branch.owner.as_ref() == Some(name))
        {
            return Ok(());
        }
        Err(Error::refused(format!(
            "token {name} may use only template {template} and its own branches of it, not {}",
            branch.get_display_name()
        )))
    }
}

/// A token can log in to the branches that it created, so they must stay test branches.
pub fn check_unowned(database: &DatabaseRecord, branch: &BranchRecord) -> Result<()> {
    let Some(owner) = &branch.owner else { return Ok(()) };
    Err(Error::refused(format!(
        "branch {0}/{1} belongs to token {owner}; use `branchline branch create {0}/NAME --from {1}` for a copy that does not",
        database.name, branch.name
    )))
}

/// An endpoint's branch gets production's logins and sequence positions, and its clients expect real data.
pub fn check_routable(database: &DatabaseRecord, branch: &BranchRecord) -> Result<()> {
    check_unowned(database, branch)?;
    let Some(origin) = branch.get_masked_origin() else { return Ok(()) };
    Err(Error::refused(format!(
        "branch {}/{} has the masked data of template {}, so no endpoint can point to it",
        database.name, branch.name, origin.template
    )))
}

/// The secret never enters etcd, and every controller derives the same one from `seed`.
pub fn derive_secret(controller: &Controller, purpose: &str, seed: &str) -> String {
    let key = blake3::derive_key(purpose, controller.context.cluster_secret.expose_value().as_bytes());
    blake3::keyed_hash(&key, seed.as_bytes()).to_hex().to_string()
}

pub fn derive_grant_id(token: &Token) -> u64 {
    let hash = blake3::hash(format!("{} {}", token.name, token.created_at.0).as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

pub async fn create_token(controller: &Controller, request: &RequestId, options: &CreateToken) -> Result<NewToken> {
    let CreateToken {
        name,
        scope,
        databases,
        lifetime_seconds,
        max_branch_count,
        max_branch_ttl_seconds,
        max_storage_bytes,
        template,
    } = options;
    names::validate_name("token", name)?;
    databases.iter().try_for_each(|database| names::validate_name("database", database))?;
    if *scope == TokenScope::Admin && !databases.is_empty() {
        return Err(Error::invalid_input("an admin token cannot be limited to databases"));
    }
    let owns_branches = matches!(scope, TokenScope::Branches | TokenScope::Restore);
    if !owns_branches && (max_branch_count.is_some() || max_branch_ttl_seconds.is_some() || max_storage_bytes.is_some())
    {
        return Err(Error::invalid_input("only the scopes branches and restore can have limits on branches"));
    }
    if [lifetime_seconds, max_branch_ttl_seconds]
        .into_iter()
        .flatten()
        .any(|seconds| !(1..=MAX_TTL_SECONDS).contains(seconds))
    {
        return Err(Error::invalid_input(format!(
            "lifetime_seconds and max_branch_ttl_seconds must be between 1 and {MAX_TTL_SECONDS}"
        )));
    }
    if let Some(template) = template {
        let (TokenScope::Branches, [database]) = (scope, &databases[..]) else {
            return Err(Error::invalid_input(
                "a token with a template needs the scope branches and exactly one database",
            ));
        };
        find_template(controller, &*names::find_database(controller, database).await?, template).await?;
    }
    if *max_storage_bytes == Some(0) {
        return Err(Error::invalid_input("max_storage_bytes must be at least 1"));
    }
    let format_token = |seed: &str| format!("{name}:{}", derive_secret(controller, "branchline API token v1", seed));
    let build_transaction = || async {
        if controller.metadata.get_record::<TokenRecord>(name).await?.is_some() {
            return Err(Error::refused(format!("token {name} already exists")));
        }
        let seed = RequestId::generate().id;
        let created_at = controller.clock.get_time();
        let expires_at = lifetime_seconds.map(|seconds| created_at + Duration::from_secs(seconds));
        let token = Token {
            name: name.clone(),
            scope: *scope,
            databases: databases.clone(),
            created_at,
            expires_at,
            max_branch_count: *max_branch_count,
            template: template.clone(),
            max_branch_ttl_seconds: *max_branch_ttl_seconds,
            max_storage_bytes: *max_storage_bytes,
        };
        let storage_limit =
            max_storage_bytes.map(|max_bytes| StorageLimit { token_name: name.clone(), max_bytes, is_exceeded: false });
        let grant = TokenGrantRecord { id: derive_grant_id(&token), expires_at, storage_limit };
        let record =
            TokenRecord { token, hash: blake3::hash(format_token(&seed).as_bytes()).to_string(), last_branch: None };
        let mut transaction =
            Transaction::new().require_absent::<TokenRecord>(name).put_record(&record).put_record(&grant);
        if *scope == TokenScope::Gateway {
            let databases = databases.clone();
            transaction = transaction.put_record(&GatewayTokenRecord {
                name: name.clone(),
                hash: record.hash,
                databases,
                expires_at,
            });
        }
        Ok((transaction, seed))
    };
    let seed: String = request.commit_once(controller, "create", build_transaction).await?;
    Ok(NewToken { name: name.clone(), token: Secret::new(format_token(&seed)) })
}

pub async fn delete_token(controller: &Controller, request: &RequestId, name: &String) -> Result<()> {
    names::validate_name("token", name)?;
    let build_transaction = || async {
        let record = controller.metadata.get_record::<TokenRecord>(name).await?;
        let build_error = || Error::not_found(format!("token {name} does not exist; see `branchline token list`"));
        let record = record.ok_or_else(build_error)?;
        let transaction = Transaction::new().require_unchanged(&record).delete_record::<TokenRecord>(name);
        let transaction = transaction.delete_record::<GatewayTokenRecord>(&record.hash);
        Ok((transaction.delete_record::<TokenGrantRecord>(&derive_grant_id(&record.token).to_string()), ()))
    };
    request.commit_once::<(), _>(controller, "delete", build_transaction).await?;
    end_owner_sessions(controller, name).await;
    Ok(())
}

/// A server that misses the call revokes the login at its next periodic check.
async fn end_owner_sessions(controller: &Controller, token_name: &String) {
    let is_owned =
        |branch| controller.branches.get_record(branch).is_some_and(|branch| branch.owner.as_ref() == Some(token_name));
    let computes = controller.computes.list_records(&());
    let revocations = computes.iter().filter(|compute| is_owned(&compute.branch)).map(|compute| async move {
        let call = RevokeStaleLogin { branch: compute.branch };
        if let Err(error) = controller.call_node(&compute.get_primary().node, &call, REVOCATION_TIMEOUT).await {
            tracing::warn!(token = token_name, branch = %compute.branch, %error, "a server did not confirm a revocation");
        }
    });
    futures::stream::iter(revocations.collect::<Vec<_>>()).buffer_unordered(MAX_CONCURRENT_REVOCATIONS).count().await;
}

/// The read is linearizable, so a deleted token stops working at once.
pub async fn find_token(controller: &Controller, bearer: &str) -> Result<Option<Token>> {
    let Some((name, _)) = bearer.split_once(':').filter(|(name, _)| names::validate_name("token", name).is_ok()) else {
        return Ok(None);
    };
    let record = controller.metadata.get_record::<TokenRecord>(&name.to_owned()).await?;
    // `blake3::Hash` compares in constant time.
    let is_match =
        |record: &TokenRecord| record.hash.parse::<blake3::Hash>().ok() == Some(blake3::hash(bearer.as_bytes()));
    let token = record.map(|record| record.value).filter(is_match).map(|record| record.token);
    match token.as_ref().and_then(|token| token.expires_at) {
        Some(time) if time <= controller.clock.get_time() => {
            Err(Error::unauthorized(format!("token {name} expired at {time}")))
        }
        _ => Ok(token),
    }
}

fn build_verifier(password: &str) -> Secret {
    Secret::new(postgres_protocol::password::scram_sha_256(password.as_bytes()))
}

fn format_login_seed(branch: &BranchRecord, token: &Token) -> String {
    format!("{} {}", branch.get_original_id(), derive_grant_id(token))
}

/// Returns the password of the owner role, and its ID.
fn derive_owner_password(controller: &Controller, seed: &str) -> (String, String) {
    let password = derive_secret(controller, "branchline branch owner v1", seed);
    (password, derive_secret(controller, "branchline branch owner password ID v1", seed))
}

/// Returns the first logins of `token` on `branch`. A running server can have that password from a release that recorded
/// no logins. Its salt then stays, because open connections could not move with another.
async fn build_first_logins(controller: &Controller, token: &Token, branch: &BranchRecord) -> TokenLogins {
    let (password, password_id) = derive_owner_password(controller, &format_login_seed(branch, token));
    let call = GetRoleVerifier { branch: branch.id, role: BRANCH_OWNER_ROLE.into() };
    let stored_verifier = computes::call_agent(controller, branch.id, &call, VERIFIER_TIMEOUT).await;
    let is_current = |verifier: &Secret| {
        let text = verifier.expose_value();
        text.starts_with(DEFAULT_VERIFIER_PREFIX) && derive_verifier(text, &password).as_deref() == Some(text)
    };
    let owner_verifier = stored_verifier.ok().flatten().flatten().filter(is_current);
    let owner_verifier = owner_verifier.unwrap_or_else(|| build_verifier(&password));
    TokenLogins { grant_id: derive_grant_id(token), password_id, owner_verifier, role_verifiers: Default::default() }
}

/// Returns the logins for the successor of a `branch` that has none in its record. Releases before 0.2.0 recorded none.
pub async fn build_unrecorded_logins(controller: &Controller, branch: &BranchRecord) -> Result<Option<TokenLogins>> {
    let Some(owner) = &branch.owner else { return Ok(None) };
    let Some(record) = controller.metadata.get_record::<TokenRecord>(owner).await? else { return Ok(None) };
    Ok(Some(build_first_logins(controller, &record.token, branch).await))
}

/// Starts the branch's server, and returns a password of `role` that works only on this branch.
pub async fn issue_login(
    controller: &Controller,
    token: &Token,
    mut record: Versioned<BranchRecord>,
    role: &str,
) -> Result<Secret> {
    let (branch, grant_id) = (record.id, derive_grant_id(token));
    let seed = format_login_seed(&record, token);
    let (owner_password, password_id) = derive_owner_password(controller, &seed);
    let role_password = derive_secret(controller, "branchline branch role v1", &format!("{seed} {role}"));
    // A verifier is recorded before a server gets it, so that concurrent requests agree on its salt.
    loop {
        let logins = match record.token_logins.clone().filter(|logins| logins.password_id == password_id) {
            None => build_first_logins(controller, token, &record).await,
            Some(mut logins) => {
                computes::assign_compute(controller, branch, Priority::TestBranch).await?;
                let node = computes::wait_for_compute(controller, branch).await?.node;
                let verifier = logins.owner_verifier.clone();
                let restores_password = role == BRANCH_OWNER_ROLE;
                let call =
                    CreateOwnerRole { branch, grant_id, password_id: password_id.clone(), verifier, restores_password };
                controller.call_node(&node, &call, CREATE_ROLE_TIMEOUT).await?;
                if role == BRANCH_OWNER_ROLE {
                    return Ok(Secret::new(owner_password));
                }
                let call = SetRoleLogin {
                    branch,
                    grant_id,
                    role: role.into(),
                    verifier: logins.role_verifiers.get(role).cloned(),
                };
                controller.call_node(&node, &call, CREATE_ROLE_TIMEOUT).await?;
                if call.verifier.is_some() {
                    return Ok(Secret::new(role_password));
                }
                if logins.role_verifiers.len() >= MAX_ROLE_LOGINS {
                    // A reset keeps the logins of roles that the branch no longer has.
                    for role in Vec::from_iter(logins.role_verifiers.keys().cloned()) {
                        let check = SetRoleLogin { branch, grant_id, role, verifier: None };
                        match controller.call_node(&node, &check, CREATE_ROLE_TIMEOUT).await {
                            Err(error) if error.kind == ErrorKind::Refused => {
                                _ = logins.role_verifiers.remove(&check.role)
                            }
                            result => result?,
                        }
                    }
                }
                if logins.role_verifiers.len() >= MAX_ROLE_LOGINS {
                    return Err(Error::refused(format!(
                        "a branch can have logins for at most {MAX_ROLE_LOGINS} roles"
                    )));
                }
                logins.role_verifiers.insert(call.role, build_verifier(&role_password));
                logins
            }
        };
        record.value.token_logins = Some(logins);
        controller
            .metadata
            .commit_transaction(Transaction::new().require_unchanged(&record).put_record(&record.value))
            .await?;
        record = names::get_live_branch(controller, branch).await?;
    }
}
