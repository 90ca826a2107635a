# `table restore --as` refuses a policy that passes the whole row

**Found by** a model-run test of table restores. It is open.

**Symptom.** The command exits with 3 if a policy or a trigger's condition calls a function of the table's row type.

**Cause.** A copy gets such a function for its own row type only if an index, a default or a check calls it.

Three fixes were built. A model-run test broke each, and the refusal does less harm, so all are removed.

|Option|Result|
|---|---|
|Create the function as an overload, as for an index|The application's calls with a record or a literal became ambiguous|
|Rename each function of the row type|Functions of indexes and checks that call each other by name failed|
|Rename only those of policies and triggers|The command exited with 0, but reads or inserts of the copy failed if a text body had the name|

**Tests.** `copy_is_restored_with_policy_that_passes_whole_row` is an expected failure. `copy_keeps_names_of_row_functions_that_call_each_other` guards against the second option.
