# A route change emptied the unlogged tables of the branch that the endpoint had left

**Found by** a model-run test of the core.

**Symptom.** With one gateway paused, an endpoint left a branch whose server had been idle for long. The command succeeded, and the
branch's unlogged tables were empty.

**Cause.** The idle stop began as soon as the endpoint's record named another branch. The route change then found no assigned server,
and sealed the log while the stop was still saving the unlogged relations.

**Fix.** A branch is not stopped for idleness until the route change has fenced it. One record holds both the target and the unfenced
branches, so there is no moment at which the branch is neither.

`branch delete` can still stop a branch in those seconds. It then loses its unlogged rows as in a crash, which only `branch undelete` shows.

**Cost.** The idle stop comes later by the duration of the route change.

**Test.** `route_change_keeps_unlogged_rows_of_idle_previous_branch`.
