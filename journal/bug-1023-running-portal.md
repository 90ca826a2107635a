# A swap during a cursor's first statement failed its transaction

**Found by** a model-run test of the connectors.

**Symptom.** On `reads`, the next fetch or statement got 40001.

**Cause.** The gateway judged a running request by the report from before it. The request then left a cursor beside a
savepoint or a volatile function, which cannot span a swap.

**Fix.** The swap waits for a running request that opens a cursor beside a savepoint, or one `WITH HOLD`.

With a volatile function the transaction still fails with 40001, because each of its queries needs a new snapshot. The
gateway cannot see the function, and waiting for every first fetch would let each report with a fetch size block a swap.

**Cost.** Such requests delay a swap.

**Tests.** `running_portal_after_savepoint_spans_swap`. `running_portal_with_volatile_function_spans_swap` still fails.
