# 15 s of 503 answers emptied the unlogged tables after a slow download

**Found by** a model-run test of [an earlier fix](bug-unreadable-unlogged-copy-stops-branch.md).

**Symptom.** A start had downloaded a saved unlogged table for over 300 s when the store throttled that object for 15 s. The copy counted as lost, and 0 of 200,000 rows remained.

**Cause.** The 5 minutes for a missing object counted from the download's start. The earlier fix extended that from 404 to 5xx.

**Fix.** Each read waits for its own object, for 5 minutes from its first failure. One timer from the download's first failure was rejected: two short faults would still add up.

**Cost.** None measured. Such a fault no longer repeats the whole download.

**Test.** The optional `unlogged_rows_survive_short_throttling_after_slow_download`.
