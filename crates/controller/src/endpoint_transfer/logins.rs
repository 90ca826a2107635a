//! Decides which logins an endpoint's new branch has.
//!
//! Every replacement first rewrites the branch's `ReplacedLoginsRecord`, and is conditional on that revision and on the
//! record of `writes`. So a delayed one follows neither a later replacement nor a move of `writes`.

use std::collections::HashSet;
use std::time::Duration;

use branchline_metadata::records::{DatabaseRecord, EndpointRecord};
use branchline_metadata::{Transaction, Versioned};
use branchline_rpc::calls::agent::GetCommittedLsn;
use branchline_rpc::calls::endpoint_state::{ListAmbiguousRoles, LoginSource, Logins, ReadLogins, ReplaceLogins};
use branchline_types::{BranchId, CatalogText, Error, Lsn, Result, ResultExt};

use super::reader::{BranchReader, call_server};
use crate::api::Target;
use crate::computes;
use crate::controller::Controller;
use crate::preconditions::{Preconditions, retry_while_fenced};
use crate::records::ReplacedLoginsRecord;

/// A healthy server answers in tens of milliseconds, and a needless temporary server would compete with the restore.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);
/// Equals no digest, so an interrupted copy is repeated.
const UNKNOWN_DIGEST: &str = "unknown";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoginPolicy {
    /// Those of the branch that `writes` points to.
    Current { is_forced: bool },
    /// Those that the branch had before a read-only endpoint's move replaced them.
    Historical,
    /// The caller has already run `prepare_logins`.
    Prepared,
}

impl LoginPolicy {
    pub fn from_flags(restore_logins: bool, is_forced: bool) -> Self {
        if restore_logins { Self::Historical } else { Self::Current { is_forced } }
    }
}

/// Gives a read-only endpoint's next branch its logins. The source is read first, so that server may still be starting.
pub async fn prepare_logins<F: Future<Output = Result<Versioned<EndpointRecord>>>>(
    controller: &Controller,
    database: &DatabaseRecord,
    target: BranchId,
    policy: LoginPolicy,
    preconditions: &Preconditions,
    load_settled_writes: impl Fn() -> F,
) -> Result<()> {
    if policy == LoginPolicy::Prepared {
        return Ok(());
    }
    let prepare = || async {
        let writes = Box::pin(load_settled_writes()).await?;
        let target = LoginTarget::load(controller, database, target, preconditions.require_unchanged(&writes)).await?;
        if policy == LoginPolicy::Historical {
            return target.restore_logins().await;
        }
        if writes.branch == target.reader.branch {
            return Ok(());
        }
        let source = BranchReader { controller, database, branch: writes.branch };
        let copy = async {
            let logins = source.read_head(HEDGE_DELAY, |branch| ReadLogins { branch }).await?;
            if policy == (LoginPolicy::Current { is_forced: false }) {
                check_role_matches(&source, target.reader.branch, &logins).await?;
            }
            target.copy_logins(&source, logins).await
        };
        copy.await.add_context(|| "cannot copy the current logins (--restore-logins keeps the branch's own)")
    };
    retry_while_fenced(prepare).await
}

/// Copies the logins of the branch of `writes` again if they have changed since the last copy.
///
/// It omits each role whose name is ambiguous, which only `--force` may decide. Refusing the whole copy would keep the
/// revoked passwords of all other roles valid.
pub async fn follow_logins(
    controller: &Controller,
    database: &DatabaseRecord,
    writes: &Versioned<EndpointRecord>,
    target: BranchId,
) -> Result<()> {
    let preconditions = Preconditions::default().require_unchanged(writes);
    let target = LoginTarget::load(controller, database, target, preconditions).await?;
    if !target.follows_production() {
        return Ok(());
    }
    let source = writes.branch;
    let request = ReadLogins { branch: source };
    let Some(logins) = computes::call_agent(controller, source, &request, POLL_TIMEOUT).await? else { return Ok(()) };
    if target.has_copy_of(&logins) {
        return Ok(());
    }
    let source = BranchReader { controller, database, branch: source };
    let ambiguous_names = list_ambiguous_names(&source, target.reader.branch, &logins).await?;
    let logins = remove_roles(logins, &ambiguous_names);
    if target.has_copy_of(&logins) {
        return Ok(());
    }
    for name in ambiguous_names {
        tracing::warn!(database = database.name, %name, "a role is not copied to `reads`, because its name is ambiguous");
    }
    target.copy_logins(&source, logins).await
}

/// Makes the next pass copy production's logins again, after a forced recovery has discarded the WAL after `end_lsn`.
pub async fn add_login_invalidation(
    controller: &Controller,
    transaction: Transaction,
    branch: BranchId,
    end_lsn: Lsn,
) -> Result<Transaction> {
    let Some(stored) = controller.metadata.get_record::<ReplacedLoginsRecord>(&branch).await? else {
        return Ok(transaction);
    };
    let lsn = stored.lsn.filter(|lsn| *lsn < end_lsn);
    let source_digest = stored.source_digest.as_ref().map(|_| UNKNOWN_DIGEST.to_owned());
    Ok(transaction.put_record(&ReplacedLoginsRecord { branch, lsn, source_digest }))
}

fn remove_roles(mut logins: Logins, names: &[CatalogText]) -> Logins {
    let removed_roles = logins.roles.extract_if(.., |role| names.contains(&role.name));
    let oids: HashSet<_> = removed_roles.map(|role| role.oid).collect();
    logins.memberships.retain(|grant| !oids.contains(&grant.role) && !oids.contains(&grant.member));
    logins
}

/// Gives the next branch of `writes` the `logins` of `source`, or without them its own.
pub async fn transfer_logins(
    source: &BranchReader<'_>,
    target: BranchId,
    logins: Option<Logins>,
    preconditions: &Preconditions,
) -> Result<()> {
    let controller = source.controller;
    let load_target = || LoginTarget::load(controller, source.database, target, preconditions.clone());
    let (logins, login_source) = match logins {
        Some(logins) => (logins, Some(describe_source(source, target).await?)),
        None => match load_target().await?.read_replaced_logins().await? {
            Some(logins) => (logins, None),
            None => return Ok(()),
        },
    };
    // The record matters only if the move is reverted. Its revision is no precondition, because all controllers that
    // run this transfer send the same logins.
    let record_start = || async {
        let target = load_target().await?;
        target.record_start(&logins, target.follows_production()).await
    };
    retry_while_fenced(record_start).await?;
    let replacement = preconditions.wrap_call(ReplaceLogins { branch: target, logins, source: login_source });
    call_server(controller, target, &replacement).await.map(drop)
}

/// Refuses a copy of `logins` that would take a name from a role of `target` which may be meant to be the same role.
pub async fn check_role_matches(source: &BranchReader<'_>, target: BranchId, logins: &Logins) -> Result<()> {
    let names = list_ambiguous_names(source, target, logins).await?;
    if names.is_empty() {
        return Ok(());
    }
    Err(Error::refused(format!(
        "these role names are ambiguous, because the two branches may have different roles under them: {}; --force \
        takes them for different roles, so production's get none of the privileges that the branch's have",
        Vec::from_iter(names.iter().map(ToString::to_string)).join(", ")
    )))
}

async fn list_ambiguous_names(
    source: &BranchReader<'_>,
    target: BranchId,
    logins: &Logins,
) -> Result<Vec<CatalogText>> {
    let replacement =
        ReplaceLogins { branch: target, logins: logins.clone(), source: Some(describe_source(source, target).await?) };
    call_server(source.controller, target, &ListAmbiguousRoles(replacement)).await
}

async fn describe_source(source: &BranchReader<'_>, target: BranchId) -> Result<LoginSource> {
    Ok(LoginSource { branch: source.branch, shared_end: source.find_shared_end(target).await? })
}

fn compute_digest(logins: &Logins) -> String {
    blake3::hash(&serde_json::to_vec(logins).expect("logins serialize as JSON")).to_string()
}

/// A branch whose logins are about to be replaced. Load it before reading the new logins.
struct LoginTarget<'a> {
    reader: BranchReader<'a>,
    stored: Option<Versioned<ReplacedLoginsRecord>>,
    preconditions: Preconditions,
}

impl<'a> LoginTarget<'a> {
    async fn load(
        controller: &'a Controller,
        database: &'a DatabaseRecord,
        branch: BranchId,
        preconditions: Preconditions,
    ) -> Result<Self> {
        let stored = controller.metadata.get_record(&branch).await?;
        Ok(Self { reader: BranchReader { controller, database, branch }, stored, preconditions })
    }

    fn follows_production(&self) -> bool {
        self.stored.as_ref().is_none_or(|stored| stored.source_digest.is_some())
    }

    fn has_copy_of(&self, logins: &Logins) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.source_digest == Some(compute_digest(logins)))
    }

    /// Returns `None` if the branch still has its own logins.
    async fn read_replaced_logins(&self) -> Result<Option<Logins>> {
        let Some(lsn) = self.stored.as_ref().and_then(|stored| stored.lsn) else { return Ok(None) };
        self.reader.read_target(Target::Lsn(lsn), |branch| ReadLogins { branch }).await.map(Some)
    }

    async fn put_record(&self, record: ReplacedLoginsRecord) -> Result<Versioned<ReplacedLoginsRecord>> {
        let preconditions = self.preconditions.require_current(&self.reader.branch, self.stored.as_ref());
        preconditions.put_record(self.reader.controller, record).await
    }

    /// Stores the LSN of the branch's own logins before they change, because the reply to the change can be lost.
    async fn record_start(&self, logins: &Logins, follows_production: bool) -> Result<Versioned<ReplacedLoginsRecord>> {
        let BranchReader { controller, branch, .. } = self.reader;
        let mut lsn = self.stored.as_ref().and_then(|stored| stored.lsn);
        if lsn.is_none()
            && compute_digest(&call_server(controller, branch, &ReadLogins { branch }).await?) != compute_digest(logins)
        {
            lsn = Some(call_server(controller, branch, &GetCommittedLsn { branch }).await?);
        }
        let source_digest = follows_production.then(|| UNKNOWN_DIGEST.to_owned());
        self.put_record(ReplacedLoginsRecord { branch, lsn, source_digest }).await
    }

    /// `started` is the result of `record_start`.
    async fn replace_logins(
        &self,
        started: &Versioned<ReplacedLoginsRecord>,
        replacement: ReplaceLogins,
        finished: ReplacedLoginsRecord,
    ) -> Result<()> {
        let BranchReader { controller, branch, .. } = self.reader;
        let preconditions = self.preconditions.require_unchanged(started);
        call_server(controller, branch, &preconditions.wrap_call(replacement)).await?;
        preconditions.put_record(controller, finished).await.map(drop)
    }

    async fn copy_logins(&self, source: &BranchReader<'_>, logins: Logins) -> Result<()> {
        let branch = self.reader.branch;
        let (source, started) = tokio::try_join!(describe_source(source, branch), self.record_start(&logins, true))?;
        let finished = ReplacedLoginsRecord { branch, lsn: started.lsn, source_digest: Some(compute_digest(&logins)) };
        self.replace_logins(&started, ReplaceLogins { branch, logins, source: Some(source) }, finished).await
    }

    async fn restore_logins(&self) -> Result<()> {
        let branch = self.reader.branch;
        let finished = ReplacedLoginsRecord { branch, lsn: None, source_digest: None };
        let Some(logins) = self.read_replaced_logins().await? else { return self.put_record(finished).await.map(drop) };
        let started = self.record_start(&logins, false).await?;
        self.replace_logins(&started, ReplaceLogins { branch, logins, source: None }, finished).await
    }
}
