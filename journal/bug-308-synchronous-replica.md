# A restore waited for a synchronous replica that its branch did not have

**Found by** model-run tests of incidents and of the operator's tools.

**Symptom.** With `synchronous_standby_names`, `restore --route` hung or failed, and every commit on a test branch hung.

**Cause.** Each branch has the database's settings, but the replica follows only production.

**Fix.** The agent's sessions use `synchronous_commit=local`, which still waits for the log servers. The shim ends a client's wait
for a standby on a server that has never served `writes`, unless the session came through an endpoint. Clearing the setting at
the start would not do, because a running server can become production.

**Cost.** A replica of a test branch is never synchronous.

**Tests.** `restore_succeeds_with_synchronous_replica`, `restore_routes_reads_with_a_synchronous_replica` and
`branch_without_endpoint_does_not_wait_for_synchronous_replica`.
