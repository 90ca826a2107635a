# The gateway gave a definite error while a pipelined request committed

**Found by** a model-run test of request outcomes.

**Symptom.** A client got only 57P01 or 54000, and its `INSERT` was saved.

**Cause.** Each place that ended a connection chose its own SQLSTATE, without regard to forwarded requests.

**Fix.** Every error that ends a session passes one check: while an unanswered `Execute`, `Sync`, query or function call is
pending, it becomes 08007. A request stops being pending only by the server's statement.

|Place|Result with a pending request|
|---|---|
|The backend's `FATAL`|Forwarded. The shim makes 57P01 after a commit 08007|
|`PANIC`, end of input, a replaced server's timeout, a malformed or overlong response|08007|
|A deleted endpoint; a replication connection that must move or drain|08007, unless it is streaming|
|An oversized message|The complete batches before it finish first, then 54000|
|A failed restoration; a refusal that cannot be sent again|57P01 only with the server's mark, see bugs 101 and 103|
|An unnamed statement that has changed|57P01 before any later request is forwarded|
|A failed move, a drain, a forced rollback|None is pending|
|An error on the server of a cursor|Forwarded, because no write commits there|
|A cancel of a forced swap|40001 only with the server's mark, see bug 102|

**Cost.** None known.

**Tests.** `lost_unnamed_statement_hides_no_later_commit`, `oversized_message_does_not_fail_earlier_commit` and
`request_on_a_deleted_endpoint_has_an_unknown_outcome`.
