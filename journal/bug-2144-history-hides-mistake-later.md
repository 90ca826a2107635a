# 2144: A listed mistake disappeared from `history` when a job later changed its table

**Found by** a model-run test of the fix of bug 1842. A `DELETE` of 3,000 orders had its own entry until a purge job's next batch
deleted one order.

**Cause.** Ingest had kept the mistake out of the job's run. The search decided again, against the run's final tables and batch
size, and took it for a member. It is the mistake of bug 1843 in a second place.

**Fix.** Ingest stores each notable commit's run, and a run's entry stands only for those commits. Commits that an earlier release
ingested keep the old rule.

**Cost.** One more small value for each notable commit, which a search reads in the same round.

**Test.** `history_keeps_mistake_after_job_changes_its_table`.
