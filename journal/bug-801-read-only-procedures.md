# A procedure changed sequences through a read-only endpoint

**Found by** model-run tests of access and of SQL semantics.

**Symptom.** Through `reads`, or on a branch that `writes` had left, a `DO` block ran `COMMIT` and then `setval` in a loop
with an exception handler. The change was saved, and production's next `INSERT` failed with a duplicate key.

**Cause.** A procedure's next transaction began as read-write, until a hook made it read-only. If that first happened in
a subtransaction, its end restored the old mode, and PL/pgSQL evaluated its initialized expression without another hook.

**Fix.** The shim intercepts each library's calls that end a transaction or begin a subtransaction, and sets the mode
there. So it holds for every write that PostgreSQL refuses in a read-only transaction, in any procedural language.

A subtransaction callback cannot do this: PostgreSQL saves the mode before the callback of the start, and restores it after
that of the end. Wrapping only `nextval` and `setval` would leave the other writes.

**Cost.** One check for each subtransaction of a procedural language. Not timed.

**Tests.** `read_only_endpoint_refuses_setval_after_commit_in_procedure`, `left_branch_refuses_setval_after_commit_in_procedure`,
`read_only_endpoint_refuses_sequence_changes_after_internal_commit` and
`read_only_endpoint_refuses_nextval_in_each_new_transaction_of_a_procedure`.
