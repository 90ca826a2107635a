# A renamed type broke a prepared statement on another branch

**Found by** a model-run test of the fix in bug-209-types-across-branches.md, which caused it.

**Symptom.** After `ALTER TYPE ... RENAME` and a move of the endpoint, each use of the statement failed with XX000.

**Cause.** The statement kept the names that its types had at its preparation.

**Fix.** After a change of any type or schema, the session's next commit adds the new names. A type whose OID has any of its
known names on the other branch is the same, so a fork from before the renaming works too.

**Limit.** A connection that has committed nothing between the renaming and the move still has only the old name. Its
statement fails, and saves no wrong value. Accepting the OID alone would need the OID counter at the fork, which the shim lacks.

**Cost.** One look-up for each user-defined type of a session's statements after such a change. Not timed.

**Test.** `prepared_statement_keeps_renamed_type_across_branches`.
