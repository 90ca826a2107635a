# A `table restore` that a move of `writes` stopped exited with 3

**Found by** a model-run test of repairs on application schemas.

**Symptom.** The command reported a refusal of `DROP SCHEMA`, and its staging schema stayed.

**Cause.** The branch is read-only after the move, and the cleanup's error counted as a refusal before any change.

**Fix.** The command exits with 1, and names the cause and the schemas. They still stay until the next table restore: dropping them past the write fence
would add commits to a branch that must have none after the move.

**Tests.** `table_restore_that_a_move_of_writes_stops_names_its_schemas`; `table_restore_that_a_move_of_writes_stops_leaves_no_schema` is an expected failure.
