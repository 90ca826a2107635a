//! The timeouts of a swap. Each caller's is derived from its callee's, so that no caller times out first.

use std::time::Duration;

use super::gateway::PREPARE_TIMEOUT;

/// A call that waits for nothing, or the transit of one that does.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// `PrepareSwap`, at its caller.
pub const PREPARE_CALL_TIMEOUT: Duration = PREPARE_TIMEOUT.saturating_add(CALL_TIMEOUT);
/// The old server's last flush and its handover. It outlasts the replacement of a log server.
pub const RELEASE_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(3);
/// The promotion of a failover, and the time for which a signal may stop that of a swap.
pub const PROMOTION_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(2);
/// From the handover's arrival until the new server accepts writes. A restart of the old server would end every connection,
/// and be no faster on a saturated host or with slow storage.
pub const BUSY_PROMOTION_TIMEOUT: Duration = Duration::from_secs(30);
/// `PromoteStandby`, at its caller, unless the new server's agent reports that it continues. The old server then restarts.
pub const PROMOTION_CALL_TIMEOUT: Duration = PROMOTION_TIMEOUT.saturating_add(CALL_TIMEOUT);
/// Gateways end a hold after this time without a call. It covers a readiness check, or the steps before the release.
pub const HOLD_LIFETIME: Duration = CALL_TIMEOUT.saturating_mul(2);
/// What `AttemptSwitch` can take in addition to its drain.
pub const MAX_ATTEMPT_OVERHEAD: Duration = PREPARE_CALL_TIMEOUT
    .saturating_add(HOLD_LIFETIME.saturating_mul(2))
    .saturating_add(RELEASE_TIMEOUT)
    .saturating_add(BUSY_PROMOTION_TIMEOUT.saturating_add(CALL_TIMEOUT))
    .saturating_add(CALL_TIMEOUT.saturating_mul(4));
