//! Reports a command that may have run beside another server's, as after a long pause of this host.
//!
//! Nothing can stop such a command in time, and two that write one temporary file corrupt it.

use branchline_metadata::records::{BranchRecord, EventKind, EventRecord};
use branchline_metadata::{Metadata, TableCache};
use branchline_types::{BranchId, NodeName};
use tokio::time::Instant;

use super::claim::MAX_EXPIRY_TIMEOUT;
use crate::events::record_event;

#[derive(Clone)]
pub struct OverlapReporter {
    pub metadata: Metadata,
    pub branches: TableCache<BranchRecord>,
    pub branch: BranchId,
    pub node: NodeName,
}

/// Lives as long as one attempt.
pub struct OverlapMonitor {
    reporter: Option<OverlapReporter>,
    file_name: String,
    renewal_time: Instant,
}

impl OverlapMonitor {
    pub fn new(reporter: OverlapReporter, file_name: String) -> Self {
        Self { reporter: Some(reporter), file_name, renewal_time: Instant::now() }
    }

    /// `has_claim` is the result of the claim's renewal.
    pub fn record_renewal(&mut self, has_claim: bool) {
        if has_claim { self.renewal_time = Instant::now() } else { self.report_overlap() }
    }

    fn report_overlap(&mut self) {
        let Some(OverlapReporter { metadata, branches, branch, node }) = self.reporter.take() else { return };
        let description =
            format!("the archive's copy of {} may be damaged; check it, or take a new base backup", self.file_name);
        let cause = format!("archive_command continued on {node} after another server could take over that file");
        tracing::error!(%branch, cause, "{description}");
        record_event(metadata, EventRecord::new(&branches, branch, EventKind::Archive, description, cause));
    }
}

impl Drop for OverlapMonitor {
    fn drop(&mut self) {
        if self.renewal_time.elapsed() > MAX_EXPIRY_TIMEOUT {
            self.report_overlap();
        }
    }
}
