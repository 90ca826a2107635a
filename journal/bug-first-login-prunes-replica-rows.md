# A restart of the primary ended its replicas' reports

**Found by** a model-run recorder of client histories. With any `--set` value, a crash of the primary ended a report on a replica
with 40001.

**Cause.** The start's test login pruned the catalogs before the process that holds the replicas' `xmin` existed, and nothing
waited for that process.

**Fix.** It starts first. A primary's first login waits up to 0.5 s for each reachable replica's feedback, and then for the
process's first hold.

**Cost.** Such a start takes up to 0.5 s longer, in full if a replica is itself starting.

**Tests.** `report_on_replica_survives_a_restart_of_the_primary`.
