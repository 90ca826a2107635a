//! Holds back commits that could not be read, because unarchived WAL before the open epoch is lost.
//!
//! That WAL can be on servers that the open epoch does not use. Until it is archived, a commit therefore also needs an
//! answer from one holder of each earlier epoch, to a request that was sent after the commit's append.

use std::time::Duration;

use branchline_metadata::Versioned;
use branchline_metadata::records::LogRecord;
use branchline_types::{Error, Lsn};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::transport::Transport;
use crate::LogClient;
use crate::clock::BootTime;

/// Without commits, the check runs at this interval until that WAL is archived.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A writer stops if no holder of that WAL answers for this long, because its lease prevents a forced recovery.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns once that WAL is lost, or after `SUSPENSION_TIMEOUT`. `recorded_log` is the writer's last record in etcd.
pub async fn wait_for_missing_wal(
    client: &LogClient,
    transport: &Transport,
    mut recorded_log: watch::Receiver<Versioned<LogRecord>>,
) -> Error {
    let set_suspended = |is_suspended| {
        transport.update_state(|state| state.protocol.set_commits_suspended(is_suspended, BootTime::now()));
    };
    let set_limit = |lsn| transport.update_state(|state| state.protocol.set_commit_limit(lsn, BootTime::now()));
    let mut log = std::sync::Arc::new(recorded_log.borrow_and_update().clone());
    let branch = log.branch;
    let mut ancestry = None;
    let mut suspended_since = None;
    let mut has_commit_limit = false;
    // Without etcd, the writer cannot know whether unconfirmed WAL has been archived, and commits continue.
    let mut is_undecidable = false;
    loop {
        if ancestry.is_none() {
            ancestry = client.load_ancestry(branch).await.ok();
        }
        if recorded_log.has_changed().unwrap_or(false) {
            log = recorded_log.borrow_and_update().clone().into();
        }
        // A new epoch can be in use before the writer has etcd's reply.
        log = client.get_logs().get_record(&branch).filter(|cached| cached.revision > log.revision).unwrap_or(log);
        let epochs = match &ancestry {
            Some(ancestry) if !is_undecidable => client.list_earlier_epochs(&log, ancestry),
            _ => Vec::new(),
        };
        let (end_lsn, had_quorum) = {
            let protocol = &transport.state.lock().protocol;
            (protocol.get_end_lsn(), protocol.has_healthy_quorum(BootTime::now()))
        };
        if has_commit_limit == epochs.is_empty() {
            has_commit_limit = !has_commit_limit;
            set_limit(if has_commit_limit { end_lsn } else { Lsn::MAX });
        }
        let result = client.recheck_earlier_wal(&log, ancestry.as_deref().unwrap_or_default(), &epochs).await;
        is_undecidable = result.is_err();
        match result {
            Ok(Some(missing)) => {
                // Without a quorum, this host may be the one that is cut off.
                let since = suspended_since.filter(|_| had_quorum).unwrap_or_else(Instant::now);
                if missing.is_proven || since.elapsed() >= SUSPENSION_TIMEOUT {
                    return missing.error;
                }
                if suspended_since.replace(since).is_none() {
                    tracing::warn!(%branch, error = %missing.error, "commits wait for a log server");
                    set_suspended(true);
                }
            }
            Ok(None) => {
                if has_commit_limit {
                    set_limit(end_lsn);
                }
                if suspended_since.take().is_some() {
                    set_suspended(false);
                }
            }
            Err(_) if has_commit_limit => continue,
            Err(_) => {}
        }
        if suspended_since.is_some() {
            sleep(RETRY_DELAY).await;
        } else if has_commit_limit {
            let append = transport.wait_until(|state| (state.protocol.get_end_lsn() > end_lsn).then_some(()));
            timeout(CHECK_INTERVAL, append).await.ok();
        } else {
            let has_new_log =
                || client.get_logs().get_record(&branch).is_some_and(|cached| cached.revision > log.revision);
            let is_archived =
                || ancestry.as_ref().is_some_and(|ancestry| client.is_earlier_wal_archived(&log, ancestry));
            let mut recorded_log = recorded_log.clone();
            tokio::select! {
                _ = recorded_log.changed() => {}
                () = client.get_logs().wait_for_prefix(&branch, |_| has_new_log().then_some(())) => {}
                () = sleep(CHECK_INTERVAL), if is_undecidable || !is_archived() => {}
            }
        }
    }
}
