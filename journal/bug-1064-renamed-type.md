# A renamed type broke a prepared statement on another branch

**Found by** a model-run test of the fix in bug-209-types-across-branches.md, which caused it.

**Symptom.** After `ALTER TYPE ... RENAME` and a move of the endpoint, each use of the statement failed with XX000.

**Cause.** The statement kept the names that its types had at its preparation.

**Fix and cost.** The first fix kept every name that the session had seen at a commit. A connection that stayed idle from the
renaming to the move still failed. bug-1883-type-after-two-moves.md has the rule that replaced it.

**Tests.** `prepared_statement_keeps_renamed_type_across_branches` and `idle_connection_keeps_renamed_type_across_branches`.
