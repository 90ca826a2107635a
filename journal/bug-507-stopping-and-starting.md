# 507: A stopping agent, and a postmaster that hung in its start, were never replaced

**Found by** a model-run test of consensus. One database's upload of unlogged tables kept an agent from exiting, and its other
databases stayed down. A postmaster that got SIGSTOP before it was ready stayed "starting".

**Cause.** A stopping agent answered probes, and a server without a status had no fault. Hang detection began only after the start.

**Fix.** The probe's reply says that the agent is stopping. It then gets no work, and each server moves once its status is gone, which
is after its clean stop. A start fails if the postmaster or a child stays stopped for over 1 s, or if PostgreSQL is not ready in 120 s.
Its processes are then killed, since they may not handle SIGQUIT.

The upload itself still has no timeout: giving up would lose the unlogged rows.

**Cost.** A start that waits over 120 s for page servers is repeated.

**Tests.** `stopping_agent_does_not_block_other_databases`, `postmaster_stopped_during_start_is_replaced` and
`child_stopped_during_start_is_replaced`. The unit test in `postmaster.rs` covers the 120 s.
