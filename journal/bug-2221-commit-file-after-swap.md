# 2221: After a swap, a takeover did not wait for the agent with the later commits

**Found by** a model-run test of the fix in bug-607-rolled-back-disks.md. The server had been swapped to another agent, which
started 3 s after two rolled-back log servers. Acknowledged rows were lost without an error.

**Cause.** A takeover stopped waiting once an agent knew the writer from memory. A handover keeps the writer's tag, so the
predecessor's agent counted, with its position at the swap.

**Fix.** A writer notes its handover, and its reply then no longer ends the wait.

**Cost.** The wait of up to 10 s also applies after a swap.

**Test.** `two_old_log_disks_are_reported_after_a_swap`.
