# Archiving stopped on a branch with 124 ancestors

**Found by** a model-run test of faults that users have reported for similar products.

**Symptom.** `archive_command` received nothing, and only the agent's log had etcd's "too many operations in txn request".

**Cause.** The archiver's transaction had a condition for each ancestor's cursor.

**Fix.** It has one only for its own cursor and for those that it changes. Another archiver changes the shared record too, which is always a condition.

**Cost.** None. The cursors are still read for each file.

**Tests.** `archivers_transaction_does_not_grow_with_ancestors` lowers etcd's limit. `archiving_continues_on_branch_with_many_ancestors` has 130 ancestors.
