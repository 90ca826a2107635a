# Production restarted behind the test branches

**Found by** a model-run test of the control plane.

**Symptom.** If a connection had started a branch's server before `writes` moved to it, that server restarted after 35 of 36 test branches.

**Cause.** Its assignment stayed marked as a test branch's, and a failover copied the mark.

**Fix.** The start queue and the failover ask whether the branch has an endpoint, and a failover clears the mark.

**Cost.** None.

**Tests.** `production_fails_over_before_test_branches_after_inspected_branch_gets_writes`.
