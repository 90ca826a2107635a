# A report that read nothing stale got 40001 in a swap

**Found by** a model-run test of the fixes for stale reads on replaced servers.

**Symptom.** A volatile function that reads nothing failed after the switch, if an earlier query below a simple expression had called
`pg_has_role`, or if a block had caught an error of a simple expression.

**Cause.** The fix for bug 3144 recorded every function that was initialized while a counter of evaluations was positive. That included
nested queries, and an error left the counter too high.

**Fix.** A function is recorded only under the error context of the evaluating function. A nested query has its own context.

**Cost.** A search of a short list for each simple expression on a read-only endpoint. Not timed.

**Tests.** `report_with_nested_query_and_volatile_function_spans_swap`.
