# `revert --run` omitted a last batch whose list had parameters

**Found by** a model-run test of the repairs.

**Symptom.** A script deleted 2,015 rows with `IN ($1, $2, ...)`, 100 at a time. The reversal exited with 0, and 15 rows stayed deleted.

**Cause.** The comparison of a last batch's statement had begun to keep the digits of names, and took `$12` for a name. Casts, signs and
nested parentheses in each element made lists of different lengths differ too.

**Fix.** It compares tokens. Parameters are constants, and inside an outermost pair of parentheses each name or operator counts once.
A model-run test of that fix showed the same omission for lists with `true`, `false` or `NULL`, so those and casts count as constants there too.

**Cost.** Two statements that differ only in a repeated token of one parenthesized part count as equal.

**Tests.** `reversal_of_run_includes_last_batch_with_parameter_list`, `reversal_of_run_includes_last_batch_with_booleans`,
`reversal_of_run_includes_last_batch_without_null`, `only_constants_and_lengths_of_lists_are_ignored`.
