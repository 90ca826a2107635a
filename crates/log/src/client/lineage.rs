//! Reads one branch's history across its ancestors' logs.
//!
//! An ancestor's log also serves that ancestor's other readers, and its archive is read without a log server. So only the
//! client knows for which branch it reads, and the masking LSN is enforced here: no read of a `Lineage` starts below it.

use std::ops::Range;

use branchline_metadata::records::BranchRecord;
use branchline_types::{BranchId, Error, LogPosition, Lsn, Result};
use futures::Stream;

use super::{LogClient, Subscription};
use crate::batch::WalBatch;

pub struct Lineage {
    client: LogClient,
    branch: BranchId,
    min_lsn: Lsn,
    logs: Vec<(BranchId, Range<Lsn>)>,
}

impl LogClient {
    pub async fn open_lineage(&self, branch: BranchId) -> Result<Lineage> {
        let record = self.get_metadata().get_required::<BranchRecord>(&branch).await?;
        let min_lsn = record.get_min_lsn();
        let ends = record.ancestry.iter().rev().map(|fork| (fork.branch, fork.position.lsn));
        let ends = ends.filter(|(_, end_lsn)| *end_lsn > min_lsn).chain([(branch, Lsn::MAX)]);
        let mut start_lsn = min_lsn;
        let logs = ends.map(|(log, end_lsn)| (log, std::mem::replace(&mut start_lsn, end_lsn)..end_lsn)).collect();
        Ok(Lineage { client: self.clone(), branch, min_lsn, logs })
    }
}

impl Lineage {
    /// Returns the logs that make up the branch's WAL from its masking LSN, oldest first, each with its range.
    pub fn get_logs(&self) -> &[(BranchId, Range<Lsn>)] {
        &self.logs
    }

    fn check_read(&self, log: BranchId, lsn: Lsn) -> Result<()> {
        let Self { branch, min_lsn, .. } = *self;
        if lsn < min_lsn {
            return Err(Error::refused(format!("lsn={lsn} is below the masking LSN {min_lsn} of branch {branch}")));
        }
        // The source of a template goes on writing raw data above the masking LSN.
        match self.logs.iter().any(|(id, _)| *id == log) {
            true => Ok(()),
            false => Err(Error::refused(format!("log={log} is not in the history of branch {branch}"))),
        }
    }

    /// See [`LogClient::resolve_lsn`].
    pub async fn resolve_lsn(&self, log: BranchId, lsn: Lsn) -> Result<LogPosition> {
        self.check_read(log, lsn)?;
        self.client.resolve_lsn(log, lsn).await
    }

    /// See [`LogClient::subscribe_wal`].
    pub fn subscribe_wal(&self, log: BranchId, from: Lsn) -> Result<Subscription<WalBatch>> {
        self.check_read(log, from).map(|()| self.client.subscribe_wal(log, from))
    }

    /// See [`LogClient::stream_wal`].
    pub fn stream_wal(&self, log: BranchId, range: Range<Lsn>) -> Result<impl Stream<Item = Result<WalBatch>> + use<>> {
        if !range.is_empty() {
            self.check_read(log, range.start)?;
        }
        Ok(self.client.stream_wal(log, range))
    }
}
