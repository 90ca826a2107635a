# A report with a formatting function waited for replay

**Found by** a model-run test of the fix for [later snapshots](bug-replica-later-snapshots.md), which caused it.

**Symptom.** A report that called a volatile PL/pgSQL function with `to_char` took 7 times as long beside bulk writes, and ended with 57P01 when replay stopped.

**Cause.** PL/pgSQL takes a snapshot for each expression that is not immutable, and each waited for the whole lag once its read index was 10 ms old.

**Fix.** The age alone causes no wait there until the transaction has initialized a simple expression that can read a table: one with anything but
built-in types, and built-in functions that are known not to read. The initialization precedes the expression's first snapshot. Any other library's snapshot waits as before.

A limit that grows with the last wait was rejected, because it weakens the promise for functions that do read.

**Failed attempt.** The first version checked only the functions. A model-run test got stale rows through `to_json` with a user's cast, and through a domain's check.

**Limit.** A query or a call of a user's function in a volatile function, and a volatile SQL function that is not inlined, still wait every 10 ms, even without a table.

**Tests.** `report_with_formatting_function_needs_no_replay`. `reading_expression_after_busy_loop_is_fresh` checks the other side.
