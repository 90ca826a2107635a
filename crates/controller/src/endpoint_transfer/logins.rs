//! Decides which logins an endpoint's new branch has.

use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::DatabaseRecord;
use branchline_rpc::calls::endpoint_state::{Logins, ReadLogins, ReplaceLogins};
use branchline_types::{BranchId, Result, ResultExt};

use super::reader::{BranchReader, call_server};
use crate::api::Target;
use crate::computes;
use crate::controller::Controller;
use crate::endpoints::{WRITES_ENDPOINT, find_endpoint};
use crate::records::ReplacedLoginsRecord;

/// A healthy server answers in tens of milliseconds, and a needless temporary server would compete with the restore.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoginPolicy {
    /// Those of the branch that `writes` points to.
    Current,
    /// Those that the branch had before a read-only endpoint's move replaced them.
    Historical,
    /// The caller has already run `prepare_logins`.
    Prepared,
}

impl LoginPolicy {
    pub fn from_flag(restore_logins: bool) -> Self {
        if restore_logins { Self::Historical } else { Self::Current }
    }
}

/// The source is read first, so the target's server may still be starting.
pub async fn prepare_logins(
    controller: &Controller,
    database: &DatabaseRecord,
    target: BranchId,
    policy: LoginPolicy,
) -> Result<()> {
    match policy {
        LoginPolicy::Current => copy_current_logins(controller, database, target)
            .await
            .add_context(|| "cannot copy the current logins (--restore-logins keeps the branch's own)"),
        LoginPolicy::Historical => restore_replaced_logins(controller, database, target).await,
        LoginPolicy::Prepared => Ok(()),
    }
}

async fn copy_current_logins(controller: &Controller, database: &DatabaseRecord, target: BranchId) -> Result<()> {
    let source = find_endpoint(controller, database, WRITES_ENDPOINT).await?.branch;
    if source == target {
        return Ok(());
    }
    let reader = BranchReader { controller, database, branch: source };
    let logins = reader.read_head(HEDGE_DELAY, |branch| ReadLogins { branch }).await?;
    let (stored, mut record) = tokio::try_join!(
        controller.metadata.get_record::<ReplacedLoginsRecord>(&target),
        copy_logins(&reader, target, logins)
    )?;
    record.lsn = stored.and_then(|stored| stored.lsn).or(record.lsn);
    controller.metadata.put_record(&record).await.map(drop)
}

fn compute_digest(logins: &Logins) -> String {
    blake3::hash(&serde_json::to_vec(logins).expect("logins serialize as JSON")).to_string()
}

async fn copy_logins(source: &BranchReader<'_>, target: BranchId, logins: Logins) -> Result<ReplacedLoginsRecord> {
    let source_digest = Some(compute_digest(&logins));
    let replacement = ReplaceLogins { branch: target, logins, shared_end: Some(source.find_shared_end(target).await?) };
    let lsn = call_server(source.controller, target, &replacement).await?;
    Ok(ReplacedLoginsRecord { branch: target, lsn, source_digest })
}

/// Copies the logins of `source` again if they have changed since the last copy.
pub async fn follow_logins(
    controller: &Controller,
    database: &DatabaseRecord,
    source: BranchId,
    target: BranchId,
) -> Result<()> {
    let metadata = &controller.metadata;
    let mut stored = metadata.get_record::<ReplacedLoginsRecord>(&target).await?;
    if stored.as_ref().is_some_and(|stored| stored.source_digest.is_none()) {
        return Ok(());
    }
    let request = ReadLogins { branch: source };
    let Some(logins) = computes::call_agent(controller, source, &request, POLL_TIMEOUT).await? else { return Ok(()) };
    if stored.as_ref().is_some_and(|stored| stored.source_digest == Some(compute_digest(&logins))) {
        return Ok(());
    }
    let copied = copy_logins(&BranchReader { controller, database, branch: source }, target, logins).await?;
    loop {
        // This copy may have overwritten the logins of a concurrent `--restore-logins`.
        let is_restored = stored.as_ref().is_some_and(|stored| stored.source_digest.is_none());
        let record = ReplacedLoginsRecord {
            branch: target,
            lsn: stored.as_ref().and_then(|stored| stored.lsn).or(copied.lsn),
            source_digest: copied.source_digest.clone().filter(|_| !is_restored),
        };
        let transaction = Transaction::new().require_current(&target, stored.as_ref()).put_record(&record);
        if metadata.commit_transaction(transaction).await?.is_some() {
            return if is_restored { restore_replaced_logins(controller, database, target).await } else { Ok(()) };
        }
        stored = metadata.get_record(&target).await?;
    }
}

async fn restore_replaced_logins(controller: &Controller, database: &DatabaseRecord, target: BranchId) -> Result<()> {
    let stored = controller.metadata.get_record::<ReplacedLoginsRecord>(&target).await?;
    if let Some(lsn) = stored.and_then(|stored| stored.lsn) {
        let reader = BranchReader { controller, database, branch: target };
        let logins = reader.read_target(Target::Lsn(lsn), |branch| ReadLogins { branch }).await?;
        call_server(controller, target, &ReplaceLogins { branch: target, logins, shared_end: None }).await?;
    }
    let record = ReplacedLoginsRecord { branch: target, lsn: None, source_digest: None };
    controller.metadata.put_record(&record).await.map(drop)
}
