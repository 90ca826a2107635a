# 1843: `history --run` omitted batches of its entry, and listed those of another

**Found by** a model-run test of the runbook. An entry of 10 transactions gave 7, and one of 3 gave 8, five of them a purge job's.
The runbook's repair then skipped rows, or copied purged ones back.

**Cause.** The search computed membership again with a simpler rule than ingest, without joins and outliers.

**Fix.** Ingest stores its decision beside each batch: the run, and the runs that the batch has joined to it. The search only follows
those.

Following them alone would have broken the runbook for a script whose large transactions have DDL, because those are in no run. So
if the XID does not start a run's entry, its client's later notable transactions on the same table count too.

**Cost.** One more small value for each batch. Batches that an earlier build ingested have none, and keep the old rule.

**Tests.** `history_run_lists_batches_of_joined_runs`, `history_run_omits_batches_of_other_entry` and
`history_run_lists_large_transactions_with_ddl`.
