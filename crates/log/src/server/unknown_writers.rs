//! Detects from the journal that etcd has gone back in time, without the object store or `etcd-position`.
//!
//! A writer sends chunks only once its first epoch is recorded. A takeover on an etcd that lacks this epoch would end the
//! log before its commits, and use its number again.

use branchline_metadata::records::{LogRecord, WriterTag};
use branchline_metadata::retry_while_unavailable;
use branchline_metadata::store::etcd_guard::ROLLBACK_MESSAGE;
use branchline_types::{Error, Result};

use super::store::Store;
use crate::LogClient;
use crate::protocol::messages::EpochKey;

/// A forced recovery after a restore can have left the later epochs of a silent server.
fn is_unknown_writer(log: &LogRecord, key: &EpochKey) -> bool {
    !log.may_lack_epochs
        && log.incarnation.is_first()
        && key.number >= log.get_next_number()
        && log.epochs.iter().all(|epoch| WriterTag::from_nonce(epoch.nonce) != WriterTag::from_nonce(key.nonce))
}

/// Call it before the server accepts connections.
pub async fn check_journal_writers(client: &LogClient, store: &Store) -> Result<()> {
    for (id, branch) in store.list_branches() {
        let inventory = branch.replicas.lock().build_inventory();
        let find_key =
            |log: &LogRecord| inventory.epochs.iter().map(|(key, _)| *key).find(|key| is_unknown_writer(log, key));
        if client.get_logs().get_record(&id).is_none_or(|log| find_key(&log).is_none()) {
            continue;
        }
        let log = retry_while_unavailable(|| client.get_metadata().get_record::<LogRecord>(&id)).await?;
        if let Some(EpochKey { number, .. }) = log.and_then(|log| find_key(&log)) {
            return Err(Error::refused(format!(
                "the journal has epoch {number} of branch {id}, which etcd lacks: {ROLLBACK_MESSAGE}"
            )));
        }
    }
    Ok(())
}
