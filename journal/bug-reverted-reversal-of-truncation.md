# A truncation counted as reverted after its reversal was reverted

**Found by** a model-run test of the repairs.

**Symptom.** A further `revert --apply` of the truncation exited with 0 and reported 100 rows as already reverted. The table was empty.

**Cause.** The copy's marker is a comment, which the reversal of that copy left as it was.

**Fix.** That reversal flags the marker in its own transaction, and a flagged marker gives exit code 3, as after a `DELETE`. Deleting the
marker was rejected: after `--skip-conflicts`, a second copy would duplicate the rows that had stayed.

**Cost.** One scan of `pg_description` in each transaction that reverts a reversal. A marker whose copy 0.2.0 reverted has no flag.

**Test.** `truncation_whose_reversal_was_reverted_is_not_reported_as_reverted`.
