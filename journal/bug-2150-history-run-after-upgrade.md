# 2150: After the upgrade from cb91853, `history --run` denied a run that `history` listed

**Found by** a model-run test of the upgrade. The runbook could not repair a batched mistake from before it.

**Cause.** That release added batches up without storing them.

**Fix.** If the index has no batch with the XID, the first shard reads the batches' summaries from the WAL, which the retention keeps.
It refuses if their number differs from the entry's, as it can for concurrent connections, or for a run that crosses a fork.

**Cost.** Such a search reads all WAL of the run's duration, within the search's 30 s. Not timed.

**Test.** `history_run_lists_batches_of_old_release`, on a fixture that cb91853 wrote.
