//! What a restore reports about its target.

use std::sync::Arc;

use branchline_rpc::calls::history::{DescribeFork, ForkDescription};

use super::*;
use crate::state::database_commands::{DatabaseCommand, DatabaseCommands};
use crate::state::document::VersionedDocument;
use crate::state::relations::Relations;

pub async fn describe_fork(
    attachments: Arc<Attachments>,
    DescribeFork { branch, lsn }: DescribeFork,
) -> Result<ForkDescription> {
    let branch = open_branch_at(&attachments, branch, lsn).await?;
    let (counters, commands) = tokio::try_join!(
        read_or_default::<Counters>(&branch, COUNTERS_KEY, lsn),
        VersionedDocument::<DatabaseCommands>::load_document(&branch, lsn)
    )?;
    let is_drop = |xid: &u32| matches!(commands.0.get(xid), Some(DatabaseCommand::Drop(_)));
    let has_undone_file_removal = commands.has_drop()
        && VersionedDocument::<Relations>::load_document(&branch, lsn).await?.pending_drops.values().any(is_drop);
    let last_commit_second = Timestamp(counters.intervals[0].number * INTERVAL_SECONDS[0] * MICROS_PER_SECOND);
    Ok(ForkDescription {
        last_commit_second: (counters.commit_count > 0).then_some(last_commit_second),
        has_undone_file_removal,
    })
}
