# The promotion of one replica ended the reports on the others

**Found by** a model-run test of the replicas. A report that was 2 s old ended with 40001 after a failover.

**Cause.** A replica sent its `xmin` to every possible successor except the other replicas.

**Fix.** It sends it to every other server of the branch.

**Cost.** Each replica has one more stream and two threads for each other replica, and one process that holds their `xmin`.

**Tests.** `report_survives_promotion_of_another_replica`.
