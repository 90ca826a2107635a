# `branch diff` reported equal partitions

**Found by** a model-run test of the fixes of `branch diff`.

**Symptom.** An attached partition's key differed from a created one's in `connoinherit`.

**Cause.** The comparison of whole catalog rows included that column, which for a key only tells how the partition was made.

**Fix.** It is ignored. A definition prints `NO INHERIT` where that has a meaning.

**Cost.** None.

**Tests.** `branch_diff_is_empty_for_equal_partitions`.
