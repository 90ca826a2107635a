//! `branch diff` reads temporary forks of both branches. So it takes no lock on either, and reveals only what the caller could
//! fork itself. See journal/schema-diff.md.

use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::{BranchRecord, DatabaseRecord};
use branchline_rpc::calls::schema_diff::{CompareSchemas, ObjectDifference};
use branchline_types::{BranchId, Error, Result};
use tokio::sync::Semaphore;

use crate::api::{CreateBranch, DiffSchemas, SchemaChange, SchemaDiff};
use crate::controller::Controller;
use crate::placement::{self, Priority};
use crate::request::RequestId;
use crate::tokens::Caller;
use crate::{branches, computes, jobs, sources};

const COMPARISON_TIMEOUT: Duration = Duration::from_secs(240);
/// Removes the copies that a failed controller has left.
const COPY_TTL_SECONDS: u64 = 360;
/// Each comparison runs two servers, which no limit of a token covers.
static COMPARISON_PERMITS: Semaphore = Semaphore::const_new(8);

/// Returns the copies of the base and of the branch, each with its source's name. Their servers share a host.
async fn create_copies(
    controller: &Controller,
    caller: &Caller,
    database: &DatabaseRecord,
    name: &str,
    base_name: Option<&str>,
) -> Result<[(BranchId, String); 2]> {
    let resolve_source = async |name: String| {
        let options = CreateBranch { parent: Some(name), ..CreateBranch::default() };
        Box::pin(branches::resolve_allowed_source(controller, caller, database, &options)).await
    };
    let name_of_copy = BranchRecord::SCHEMA_COPY_NAME.to_owned();
    let options = CreateBranch { name: name_of_copy, ttl_seconds: Some(COPY_TTL_SECONDS), ..CreateBranch::default() };
    loop {
        let source = resolve_source(name.to_owned()).await?;
        let base = match base_name {
            Some(name) => resolve_source(name.to_owned()).await?,
            None => Box::pin(sources::resolve_parent(controller, database, &source.branch)).await?,
        };
        caller.check_source(&base.branch)?;
        // Both copies lose production's credentials if either must, so that their removal is no difference.
        let owner = caller.get_owner_name().or(source.branch.owner.clone()).or(base.branch.owner.clone());
        let copies = [&base, &source]
            .map(|source| (BranchId::new(database.id, rand::random()), source.branch.get_display_name().to_owned()));
        let node = placement::reserve_compute_agent(controller, copies[0].0, Priority::TestBranch, None, None)?;
        let mut transaction = Transaction::new();
        for (source, id) in [(base, copies[0].0), (source, copies[1].0)] {
            let (fork, copy) =
                branches::add_fork(controller, database, transaction, id, &options, owner.clone(), source).await?;
            let compute =
                computes::build_record(id, node.clone(), copy.postgres_directory.clone(), Priority::TestBranch);
            transaction = fork.put_record(&copy).put_record(&compute);
        }
        if controller.metadata.commit_transaction(transaction).await?.is_some() {
            return Ok(copies);
        }
    }
}

pub async fn diff_schemas(
    controller: &Controller,
    caller: &Caller,
    database: &DatabaseRecord,
    name: &str,
    options: DiffSchemas,
) -> Result<SchemaDiff> {
    let _permit = COMPARISON_PERMITS.acquire().await.map_err(Error::internal)?;
    let [(base, base_name), (branch, name)] =
        create_copies(controller, caller, database, name, options.base.as_deref()).await?;
    let comparison = async {
        let (server, _) = tokio::try_join!(
            computes::wait_for_compute(controller, base),
            computes::wait_for_compute(controller, branch)
        )?;
        let call = CompareSchemas { base, branch, database: options.database };
        controller.call_node(&server.node, &call, COMPARISON_TIMEOUT).await
    };
    let result = comparison.await;
    let request = RequestId::generate();
    let delete_copy = |id| jobs::delete_snapshot(controller, &request, database, id);
    if let Err(error) = tokio::try_join!(delete_copy(base), delete_copy(branch)) {
        tracing::warn!(%error, "the copies of a schema comparison stay until their TTL ends");
    }
    let convert_difference =
        |ObjectDifference { database, kind, name, before, after }| SchemaChange { database, kind, name, before, after };
    Ok(SchemaDiff { branch: name, base: base_name, changes: result?.into_iter().map(convert_difference).collect() })
}
