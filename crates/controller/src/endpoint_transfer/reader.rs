//! Queries a branch whose server may be stopped, dead or hung, through a temporary branch with a server of its own.

use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_rpc::Call;
use branchline_types::{BranchId, Error, Lsn, Result};
use tokio::time::timeout;

use crate::api::{CreateBranch, Target};
use crate::controller::Controller;
use crate::sources::ResolvedSource;
use crate::{branches, computes, names, targets};

/// Bounds the start of a server together with one call.
const SERVER_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a slow server is awaited if no temporary branch can compete with it. It covers the restart of a hung one.
const RESTART_TIMEOUT: Duration = Duration::from_secs(15);
const FAILED_START_TIMEOUT: Duration = Duration::from_secs(3);
/// Deletes the temporary branch of a request that was interrupted.
const COPY_TTL: Duration = SERVER_TIMEOUT.saturating_mul(2);

pub async fn call_server<C: Call>(controller: &Controller, branch: BranchId, call: &C) -> Result<C::Response> {
    computes::call_started_server(controller, branch, call, SERVER_TIMEOUT).await
}

/// Ends early if the server cannot start, so that the operator learns of it before `SERVER_TIMEOUT`.
async fn call_copy<C: Call>(controller: &Controller, copy: BranchId, call: &C) -> Result<C::Response> {
    let find_failure = || {
        let statuses = controller.compute_statuses.list_records(&copy);
        statuses.iter().find_map(|status| status.state.get_failure().map(str::to_owned))
    };
    let wait_for_lasting_failure = async {
        loop {
            controller.compute_statuses.wait_until(|_| find_failure()).await;
            tokio::time::sleep(FAILED_START_TIMEOUT).await;
            if let Some(message) = find_failure() {
                return Error::internal(format!("a server at the source's state cannot start: {message}"));
            }
        }
    };
    tokio::select! {
        result = call_server(controller, copy, call) => result,
        error = wait_for_lasting_failure => Err(error),
    }
}

pub struct BranchReader<'a> {
    pub controller: &'a Controller,
    pub database: &'a DatabaseRecord,
    pub branch: BranchId,
}

impl BranchReader<'_> {
    /// Returns the answer at the branch's head. If its own server has not answered after `hedge_delay`, a temporary
    /// branch competes with it.
    pub async fn read_head<C: Call>(
        &self,
        hedge_delay: Duration,
        build_call: impl Fn(BranchId) -> C,
    ) -> Result<C::Response> {
        let call = build_call(self.branch);
        let mut own_answer = pin!(computes::call_agent(self.controller, self.branch, &call, SERVER_TIMEOUT));
        let is_pending = match timeout(hedge_delay, &mut own_answer).await {
            Ok(Ok(Some(response))) => return Ok(response),
            result => result.is_err(),
        };
        let copy = match self.create_copy(Target::Head).await {
            Ok(copy) => copy,
            Err(error) if is_pending => {
                let retry = computes::call_started_server(self.controller, self.branch, &call, RESTART_TIMEOUT);
                return retry.await.map_err(|_| error);
            }
            Err(error) => return Err(error),
        };
        let copy_call = build_call(copy);
        let result = tokio::select! {
            Ok(Some(response)) = own_answer, if is_pending => Ok(response),
            result = call_copy(self.controller, copy, &copy_call) => result,
        };
        self.delete_copy(copy).await;
        result
    }

    /// Returns the last log position that the branch shares with `other`.
    pub async fn find_shared_end(&self, other: BranchId) -> Result<(BranchId, Lsn)> {
        let metadata = &self.controller.metadata;
        let (own, other) = tokio::try_join!(
            metadata.get_required::<BranchRecord>(&self.branch),
            metadata.get_required::<BranchRecord>(&other)
        )?;
        crate::history::find_shared_end(&own, Lsn::MAX, &other)
    }

    pub async fn read_target<C: Call>(&self, target: Target, build_call: fn(BranchId) -> C) -> Result<C::Response> {
        let copy = self.create_copy(target).await?;
        let result = call_copy(self.controller, copy, &build_call(copy)).await;
        self.delete_copy(copy).await;
        result
    }

    /// A deleted branch is readable for as long as its history exists.
    pub async fn load_record(&self) -> Result<Versioned<BranchRecord>> {
        let record = self.controller.metadata.get_record::<BranchRecord>(&self.branch).await?;
        let build_error = || Error::not_found(format!("branch {} was deleted", self.branch));
        record.filter(|record| !record.has_lost_history()).ok_or_else(build_error)
    }

    async fn create_copy(&self, target: Target) -> Result<BranchId> {
        let Self { controller, database, .. } = *self;
        let creation = CreateBranch {
            name: format!("temporary-{:016x}", rand::random::<u64>()),
            ttl_seconds: Some(COPY_TTL.as_secs()),
            ..Default::default()
        };
        loop {
            let branch = self.load_record().await?;
            let ancestry = targets::resolve_target(controller, database, &branch, target).await?;
            let source = ready(Ok(ResolvedSource { branch: branch.clone(), ancestry, target, writes: None }));
            let (transaction, copy) =
                branches::build_creation_from_source(controller, database, &creation, None, source).await?;
            let assignment = computes::build_restore_assignment(controller, copy, branch.value)?;
            if controller.metadata.commit_transaction(transaction.put_record(&assignment)).await?.is_some() {
                return Ok(copy);
            }
        }
    }

    async fn delete_copy(&self, copy: BranchId) {
        let deletion = async {
            let record = names::get_live_branch(self.controller, copy).await?;
            let transaction = branches::build_deletion(self.controller, self.database, &record).await?;
            self.controller.metadata.commit_transaction(transaction).await
        };
        if let Err(error) = deletion.await {
            tracing::warn!(%error, branch = %copy, "a temporary branch stays until its TTL expires");
        }
    }
}
