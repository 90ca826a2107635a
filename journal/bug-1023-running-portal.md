# A swap during a cursor's first statement failed its transaction

**Found by** a model-run test of the connectors.

**Symptom.** On `reads`, the next fetch or statement got 40001.

**Cause.** The gateway judged a running request by the report from before it. The request then left a cursor beside a
savepoint or a volatile function, which cannot span a swap.

**Fix.** The swap waits for a running request that opens a cursor beside a savepoint, or one `WITH HOLD`.

The gateway cannot see a volatile function, and waiting for every first fetch would let each report with a fetch size block a
swap. So on a read-only endpoint the backend announces a transaction's first one at once, and the swap waits for a running
request that has both. A function that is first reached after the switch still gives 40001.

**Cost.** Such requests delay a swap. A transaction block on `reads` with a volatile function sends one more packet.

**Tests.** `running_portal_after_savepoint_spans_swap` and `running_portal_with_volatile_function_spans_swap`.
