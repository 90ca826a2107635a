# Restoring the unnamed statement took a moved transaction's snapshot

**Found by** a model-run test of the clients.

**Symptom.** A `REPEATABLE READ` transaction missed a commit from before its first query. With an invalid unnamed statement,
a transaction was aborted silently.

**Cause.** The gateway sent that statement's `Parse` during the move, after `BEGIN`. Its analysis takes a snapshot and
locks, and can fail.

**Fix.** The gateway sends the `Parse` just before the first `Bind` or `Describe` that uses the statement, inside that
batch, and compares the description before it forwards that message. An error of the analysis is the answer to that message,
as for a named statement.

The shim cannot restore it without analysis, because PostgreSQL keeps it in a private variable.

**Cost.** That first use takes one more round trip. A moved connection's socket is not lent until it has used or replaced
its unnamed statement.

**Tests.** `unnamed_statement_takes_no_snapshot_in_moved_transaction`,
`invalid_unnamed_statement_does_not_abort_moved_transaction` and `unnamed_statement_is_restored_inside_a_batch`.
