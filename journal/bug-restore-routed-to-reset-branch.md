# A restore routed `writes` to a branch that it had not created

**Found by** a model-run test of the control plane.

**Symptom.** A `branch reset` of the new branch during `restore --route writes` gave production the damaged data, with exit code 0.

**Cause.** The move resolved the new branch's name again.

**Fix.** The restore passes the ID, and fails if that branch is deleted. It also authorizes the source that it has resolved, not a second look-up.

**Cost.** None.

**Tests.** `restore_routes_only_to_the_branch_that_it_created`.
