# A replaced server took new snapshots for a running request

**Found by** model-run tests of the clients and of recorded histories.

**Symptom.** On `reads`, a later statement of a pipeline, a query or a volatile function missed commits that the new server
had acknowledged.

**Cause.** The shim judged staleness by when the input had arrived.

**Fix.** It now checks at the start of each statement, also one in a function. A released server runs it only with a
snapshot that the transaction fixed before the release, or that a running query or a cursor already has, as a stable
function's query does. A batch that has executed nothing is sent to the new server. Any other fails with 40001, which is a
cancellation inside the server, so `WHEN OTHERS` cannot turn it into a wrong result.

We rejected waiting for every request that may take another snapshot: functions are volatile by default, so many reports
would block a swap.

A simple expression of PL/pgSQL passes no hook, so `lo_get` in one still returned old data. The shim now intercepts the
libraries' calls of `GetTransactionSnapshot`. A transaction fails if it has both taken such a snapshot after the release, and a
function that reads the database by itself: an extension's that is not immutable, or a built-in one of certain name prefixes.
Refusing every such snapshot would have failed each volatile function that calls `now()`.

**Cost.** A report on `reads` fails with 40001 if it runs a second query, or a query of a volatile function, after the
switch.

**Tests.** `pipelined_read_sees_commit_on_new_server`, `polling_function_sees_commit_on_new_server`,
`simple_expression_reads_nothing_stale_after_swap`, `later_statement_of_request_sees_commit_after_swap` and
 `running_request_keeps_old_snapshot_and_takes_no_new_one`.
