# A catalog function kept a reading transaction from moving

**Found by** a model-run test of the fixes for stale reads on replaced servers.

**Symptom.** On a connection that had once run a JIT plan, a transaction that called `format_type` made a swap time out. If the call ran
during the switch, the next statement got 40001 (bug 3207).

**Cause.** The fix for bug 2263 wrapped the look-up functions. A wrapped function turned `jit` off until the end of the transaction, and
such a setting cannot be restored on another server.

**Fix.** A look-up function turns `jit` off only during the start of a JIT plan, and the setting is undone when that start ends.

**Cost.** An expression that a JIT plan first compiles while it runs, as for an aggregate that spills to disk, calls the look-up
without its check. That is by reading.

**Tests.** `transaction_with_catalog_function_delays_no_swap`, `transaction_continues_after_running_catalog_function_in_swap` and
`compiled_statement_reads_no_stale_catalog_after_swap`, which guards the check under JIT.
