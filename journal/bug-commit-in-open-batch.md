# A request that had committed was told that it was rolled back

**Found by** a model-run test of the clients.

**Symptom.** A pipeline's `CALL`, and `BEGIN; INSERT ...; COMMIT; COPY ... FROM STDIN`, had committed and waited for their clients.
After a crash both got 57P01, "is rolled back", so a retry applied them twice.

**Cause.** The gateway looked only at unanswered messages, and forgot the statements that the open batch had finished. A forced
swap's pending 08007 could be replaced by 57P01 in the same way.

**Fix.** A batch whose statement has returned, also with an error, has an unknown outcome until its `ReadyForQuery`, or until
the server states otherwise. We did not list the command tags that cannot commit, because that set is open. `has_executed` could
not serve, because it survives the server's own statement that nothing has committed.

**Cost.** `BEGIN; COPY` in one query, and a pipeline that waits before its `Sync`, get 08007 after a crash although they were rolled back.

**Tests.** `open_request_that_has_committed_gets_08007_after_crash`, `finished_statement_of_open_batch_may_have_committed`.
