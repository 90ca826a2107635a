# A fence lost the unlogged rows of a clean stop

**Found by** a model-run test of the compute agents.

**Symptom.** After `branch reset`, or `branch delete` during a route change, the undeleted branch had empty unlogged tables.

**Cause.** Both fenced the server while it uploaded those tables: the reset after 1 s, the route change at once.

**Fix.** Both wait while the agent reports a clean shutdown: a reset for up to 10 minutes, and a route change, which delays later ones, for up to 30 s.
[A later fix](bug-slow-stop-loses-unlogged-rows.md) removed the loss after those 30 s.

**Cost.** A reset lasts as long as that upload.

**Tests.** `undeleted_branch_keeps_unlogged_rows_after_reset` and `branch_deleted_during_route_change_keeps_unlogged_rows`.

**Failed attempt.** The first version asked only the epoch's `writer`, which after a swap is the predecessor, so it fenced a swapped server
(`reset_after_swap_keeps_unlogged_rows_for_undelete`). It now asks every server of the branch that has a status.
