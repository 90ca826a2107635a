# A masking rule read an incomplete table through its parent, and kept raw values

**Found by** a model-run test of the templates.

**Symptom.** `coalesce((SELECT alias FROM aliases ...), name)` kept 100 of 100 raw names with exit code 0. A child of `aliases` once had a
dropped column, so it was being rewritten. A function that reads a rewritten table did the same, which the documents only warned of.

**Cause.** The check looked at the locks of a prepared statement. Only a plan locks children, and only a run locks what a function reads.

**Fix.** Each insertion with an expression checks its transaction's locks before it commits. The earlier check stays, because it refuses before any rewrite.
Locks alone failed a model-run test of that fix: a function with an `EXCEPTION` handler found no row in the empty table, and the aborted subtransaction released the lock.
So the check also reads the session's counts of scans.

**Cost.** Three more round trips for each 32 MB. A check constraint whose function reads a rewritten table now refuses that table's expressions too.

**Upgrade.** Refresh each template that has such a rule.

**Tests.** `expression_reads_every_row_of_kept_inheritance_parent`, `expression_whose_function_reads_rewritten_table_is_refused`,
`function_with_exception_handler_keeps_no_raw_value`.
