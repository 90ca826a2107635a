# A job's snapshots left its host in a cluster with pools

**Found by** a model-run test of the control plane.

**Symptom.** A large `revert` or `diff` never ended. A job on a stopped test branch started it on a production host.

**Cause.** The reconciler took a snapshot for a test branch in the wrong pool, and a job always asked for a production server.

**Fix.** A snapshot of a recorded job is exempt from its host's pool. A user's branch cannot claim that by its name alone. A job starts a server with the priority of its branch.

**Cost.** None.

**Tests.** `reversal_completes_in_cluster_with_pools` and `diff_of_stopped_test_branch_starts_it_in_test_pool`.
