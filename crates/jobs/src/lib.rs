//! Long SQL jobs, such as a reversal. A job runs in the agent of its branch's server, and a controller supervises it.
//!
//! The controller repeats [`RunJob`] until it returns a result. Each reply lists the [`Snapshot`]s that the job needs,
//! and the controller keeps one temporary branch for each, with a server on the same agent.
//!
//! A job has no durable state here. After a failover, a swap or an `Unavailable` error it starts again from the beginning,
//! so it must be idempotent. Cancellation drops its future, and ends its sessions.

mod context;
mod protocol;
mod registry;
mod session;

pub use context::{JobContext, JobHost, SessionSource, Snapshot};
pub use protocol::*;
pub use registry::JobRegistry;
pub use session::{INPUT_SETTINGS, is_transient_sqlstate, load_role_settings, roll_back_prepared_transactions};
