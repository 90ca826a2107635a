//! Decides which logins an endpoint's new branch has.

use std::time::Duration;

use branchline_metadata::Transaction;
use branchline_metadata::records::DatabaseRecord;
use branchline_rpc::calls::endpoint_state::{ReadLogins, ReplaceLogins};
use branchline_types::{BranchId, Result, ResultExt};

use super::reader::{BranchReader, call_server};
use crate::api::Target;
use crate::controller::Controller;
use crate::endpoints::{WRITES_ENDPOINT, find_endpoint};
use crate::records::ReplacedLoginsRecord;

/// A healthy server answers in tens of milliseconds, and a needless temporary server would compete with the restore.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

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
    if let Some(lsn) = call_server(controller, target, &ReplaceLogins { branch: target, logins }).await? {
        let record = ReplacedLoginsRecord { branch: target, lsn };
        let transaction = Transaction::new().require_absent::<ReplacedLoginsRecord>(&target).put_record(&record);
        controller.metadata.commit_transaction(transaction).await?;
    }
    Ok(())
}

async fn restore_replaced_logins(controller: &Controller, database: &DatabaseRecord, target: BranchId) -> Result<()> {
    let Some(replaced) = controller.metadata.get_record::<ReplacedLoginsRecord>(&target).await? else { return Ok(()) };
    let reader = BranchReader { controller, database, branch: target };
    let logins = reader.read_target(Target::Lsn(replaced.lsn), |branch| ReadLogins { branch }).await?;
    call_server(controller, target, &ReplaceLogins { branch: target, logins }).await?;
    let deletion = Transaction::new().delete_record::<ReplacedLoginsRecord>(&target);
    controller.metadata.commit_transaction(deletion).await.map(drop)
}
