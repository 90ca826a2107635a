# Later snapshots of one request were stale on a replica

**Found by** a model-run test of network partitions.

**Symptom.** In a `DO` loop with `COMMIT`, up to 117 of 300 transactions missed an acknowledged commit. Behind a partition, a transaction
began on the branch that its endpoint had left.

**Cause.** Only received bytes waited for a read index, and the routes arrive with one.

**Fix.** `replica/later_snapshots.rs` waits at the last hook before each kind of snapshot: the previous `CommandComplete`, a library's
call of SPI, and the call and the statements of a volatile SQL function. A new transaction also waits before its route check.

|Option|Why not|
|---|---|
|Replace the snapshot in `ExecutorStart`|Parse analysis has run by then, and the hook cannot tell a new snapshot from one that two stable functions must share|
|Wait after every statement|It doubles each request's latency. The shim instead looks for more text, or more buffered messages|
|Wait before every snapshot in a function|Functions are volatile by default. A round trip for each row multiplies a report's duration, and keeps the scan's pin across replay, which then cancels it|

So a function's snapshots share a read index until anything can reveal that time has passed, and for at most 10 ms. Such an execution equals
one that took no time. These options were judged from the source, not built.

**Failed attempt.** The first fix also waited after each send to the client, and never ended a wait early. Beside four writers, 30 of 40 scans that called a
function for each row then lost their connection: the scan waited for replay, which waited for the scan's pin. Sending reveals nothing, because a client
cannot tell how far the server has run ahead. A wait that only the 10 ms cause is now postponed while replay needs that pin.

A model-run test of the fix found two gaps. A statement that was pipelined behind an error, or was the second in a string of `EXECUTE`, did not wait. And a
pipelined request waited before the previous one's `Sync`, where it could not go to another server after 1 s. It now waits after `ReadyForQuery`.

The same test lost its connection at 46 of 80 truncations: a short transaction in one query string waited for replay, which waited for its lock. That wait is
now postponed like one for a pin, and both only while the last read index is under 100 ms old.

**Cost.** Each later statement of a query string or a pipeline waits one round trip, unless its transaction has a fixed snapshot. So does
each snapshot in a function after a clock read. On a loaded machine, with test builds, a pipeline of 500 reads took 118-129 ms instead of 17-19 ms, and 20,000 calls of a
volatile function took 121-131 ms instead of 89-99 ms. Volatile SQL functions that are not inlined pass the function hook.

**Tests.** `later_snapshots_of_a_request_on_a_replica_are_fresh`, `later_transaction_of_a_request_on_a_replica_is_fresh`,
`request_on_a_replica_starts_no_transaction_on_the_previous_branch`, `scan_with_volatile_function_survives_pruning`,
`snapshot_behind_an_error_or_in_a_dynamic_string_is_fresh`, `pipelined_read_leaves_a_lagging_replica`,
`transaction_in_one_request_survives_exclusive_locks`.
