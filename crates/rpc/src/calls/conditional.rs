//! Calls that take effect only while the records on which the caller based them are unchanged.

use branchline_types::BranchId;
use serde::{Deserialize, Serialize};

use crate::{Call, define_call};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordRevision {
    pub key: String,
    /// 0 for an absent record.
    pub revision: i64,
}

/// A compute agent runs one such call of a server at a time, and reads `revisions` from etcd when its turn has come.
/// It returns `Fenced` if one differs. So a delayed call never follows one that was based on later records.
#[derive(Debug, Serialize, Deserialize)]
pub struct Conditional<C> {
    pub revisions: Vec<RecordRevision>,
    pub call: C,
}

impl<C: Call> Call for Conditional<C> {
    const METHOD: &'static str = C::METHOD;
    type Response = C::Response;
}

/// Returns once the conditional calls that have passed their check on the branch's server have ended.
#[derive(Debug, Serialize, Deserialize)]
pub struct WaitForConditionalCalls {
    pub branch: BranchId,
}
define_call!(WaitForConditionalCalls => ());
