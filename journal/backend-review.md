# Three gaps in the backend's guards

A review of the finished shim found the first two by experiment. The third showed up as leftover processes. The history
checker had found none of them, because its clients use no procedures or unlogged tables, and it does not count processes.

|Gap|Cause|Fix|Evidence|
|---|---|---|---|
|A `DO` loop with `COMMIT` started 8 transactions on the old branch after a route change|The whole statement stayed admitted, so that a gateway would never repeat its effects|Its next transaction fails with 40001, which gateways do not repeat|A cluster test that fails without the fix|
|An insert into an unlogged table was visible before the quorum had its commit|PostgreSQL waits for no standby if a transaction wrote no WAL, so the pipelined wait was skipped|Such a commit suspends pipelining|The same|
|Six backends outlived their clusters by about an hour|They slept on a futex. The likely cause is a lightweight lock of a killed process, a wait that ignores the postmaster's death; their stacks could not be read|A client backend gets SIGKILL when its postmaster dies|None was left by two later runs of the cluster tests. The leak was rare, so this is weak evidence, and no test forces it|

Background processes still rely on PostgreSQL's own detection of the postmaster's death.
