# A type that was renamed between two moves broke a prepared statement

**Found by** a model-run test of the fix for bug 1064.

**Symptom.** After the second move, each use failed with XX000.

**Cause.** A statement learned new names only on the branch of its preparation.

**Fix and cost.** See bug-1883-type-after-two-moves.md.

**Test.** `prepared_statement_keeps_type_renamed_between_two_moves`.
