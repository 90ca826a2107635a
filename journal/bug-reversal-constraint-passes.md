# A reversal's constraint checks were quadratic, and blind to unlogged tables

**Found by** a model-run test of `revert`.

**Symptom.** 2,500 linked rows did not finish with `--batched`, and one conflict among 200 shifted unique values made 20,101 updates on production.
A rehearsal missed a conflict with a row of an unlogged table, so `--batched` committed in part.

**Cause.** Each pass left out only the rows that violated a constraint, which exposed one more. A temporary branch has no unlogged rows.

**Fix.** From the second pass, the rows that need an excluded row's write are computed from the changed keys, and left out together. The next pass still checks
everything. After 10 rounds of batches, the remaining rows form the last transaction. A rehearsal looks up references from unlogged tables on the
branch's own server.

**Cost.** 16 bytes for each changed key. With such an unlogged table, a dry run opens a session on production.

**Tests.** `batched_reversal_of_linked_rows_ends`, `one_conflict_does_not_multiply_writes` and `rehearsal_finds_conflict_with_unlogged_table`.
