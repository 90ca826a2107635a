# Wrong results beside a cursor on the old server

**Found by** a model-run test of the clients.

**Symptom.** See the table.

**Cause.** A transaction with such a cursor has two backends, and the gateway kept too little of them in step.

|Symptom|Fix|
|---|---|
|The previous unnamed statement ran|Each change of backend closes it there, and its next use restores it|
|A cancel request had no effect on a `FETCH`|The cursor's backend is the cancel target during its batch|
|A statement that was prepared again failed with 42P05|Statements that differ are closed on the cursor's backend before each batch|
|A long or non-ASCII name failed with 34000|The swap waits for such a cursor|
|A failed transaction with a savepoint got 40001|The swap waits for it|
|A function's `FETCH` failed with 34000|It fails with 40001|

**Fix.** See the table. A function's `FETCH` cannot work, because its statement also needs a new snapshot, and only waiting
for every cursor would avoid it. `cursor_on_old_server_is_found_by_any_valid_use` passes that part only because its other
cursors make the swap wait. `function_fetches_from_cursor_after_swap` shows it, and is expected to fail.

A later review wrote no code for it. The gateway cannot tell from a request that a function will fetch, and the failure has aborted the
transaction by then. Copying a cursor's remaining rows to the new server in advance would run queries of unbounded size that the client may never fetch.

**Cost.** One more round trip for each batch on the old server.

**Tests.** `unnamed_statement_follows_batch_on_old_server`, `cancel_reaches_cursor_on_old_server`,
`failed_savepoint_beside_cursor_spans_swap` and `cursor_that_cannot_be_routed_blocks_swap_or_gets_40001`.
