# A report with a formatting function waited for replay

**Found by** a model-run test of the fix for [later snapshots](bug-replica-later-snapshots.md), which caused it.

**Symptom.** A report that called a volatile PL/pgSQL function with `to_char` took 7 times as long beside bulk writes, and ended with 57P01 when replay stopped.

**Cause.** PL/pgSQL takes a snapshot for each expression that is not immutable, and each waited for the whole lag once its read index was 10 ms old.

**Fix.** The age alone causes no wait there until the transaction has initialized a simple expression with a function that can read a table in its caller's
snapshot. The initialization precedes the expression's first snapshot. Any other library's snapshot waits as before.

A limit that grows with the last wait was rejected, because it weakens the promise for functions that do read.

**Limit.** A query in a volatile function, and a volatile SQL function that is not inlined, still wait every 10 ms, even without a table.

**Tests.** `report_with_formatting_function_needs_no_replay`. `reading_expression_after_busy_loop_is_fresh` checks the other side.
