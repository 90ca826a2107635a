# `history` hid a mistake inside a job's run on another table

**Found by** a model-run test of the fix of bug 901, which caused it.

**Symptom.** A job purged `events` in batches. One `DELETE` of all orders cascaded to 30 events, and `history --table orders`
then showed only the job's first XID.

**Cause.** Any shared change of 20 rows continued a run, whose entry then stood for the transaction.

**Fix.** A transaction that is notable by itself neither continues a listed run nor is hidden by it, if it changes at least
20 rows of a table that the run lacks.

**Not fixed.** Batches that are not notable by themselves still join such a run. In a run of their own they could stay
under 1,000 rows, and no entry would name their table.

**Cost.** A run of large batches that begins to cascade later has two entries.

**Test.** `history_lists_mistake_that_cascades_to_table_of_job`.
