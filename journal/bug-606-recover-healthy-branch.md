# 606: `branch recover` restarted a healthy server again and again

**Found by** model-run tests of storage, of consensus and of the operator's tools. The server failed every 2 s for up to 33 s.

**Cause.** The command sealed the open epoch and slept for a lease. The agent opened the next epoch meanwhile, so the
compare-and-swap failed, and the retry sealed that one.

**Fix.** It first asks without sealing. With an intact quorum and no missing WAL it changes nothing, and with any other safe
quorum it runs an ordinary takeover. It forces nothing while an agent reports that the writer has a lease, or while fewer than
two log servers answer, because the controller itself may be cut off. A running writer without a lease gets 5 s to resend its WAL.

**Cost.** Those 5 s, if the writer cannot repair its log.

**Tests.** `recover_of_running_branch_ends_after_one_restart`, `branch_recover_leaves_a_healthy_branch_running`,
`recover_of_healthy_branch_ends`, and `recovery_does_not_change_a_healthy_log` in `crates/log`.
