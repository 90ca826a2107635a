# A swap failed a report that read nothing new

**Found by** a model-run test of the addition to the fix for bug 105, which caused it.

**Symptom.** A report with a volatile PL/pgSQL function that only formats `now()` got 40001, if the outer query or an earlier
statement used a function such as pg_trgm's `%`.

**Cause.** Every function of the transaction counted as a possible user of the new snapshot.

**Fix.** Only those count that a library initializes with `ExecInitExprWithParams`, as PL/pgSQL does for a simple expression.

**Cost.** A C function of the outer query that takes a snapshot by itself, and reads without a query, is not refused.

**Test.** `report_with_volatile_function_that_reads_nothing_spans_swap`.
