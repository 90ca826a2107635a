# Three gaps in the backend's guards

A review of the finished shim found the first two by experiment. The third showed up as leftover processes. The history
checker had found none of them, because its clients use no procedures or unlogged tables, and it does not count processes.

|Gap|Cause|Fix|Evidence|
|---|---|---|---|
|A `DO` loop with `COMMIT` started 8 transactions on the old branch after a route change|The whole statement stayed admitted, so that a gateway would never repeat its effects|Its next transaction fails with 40001, which gateways do not repeat|A cluster test that fails without the fix|
|An insert into an unlogged table was visible before the quorum had its commit|PostgreSQL waits for no standby if a transaction wrote no WAL, so the pipelined wait was skipped|Such a commit suspends pipelining|The same|
|Six backends outlived their clusters by about an hour|They slept on a futex. The likely cause is a lightweight lock of a killed process, a wait that ignores the postmaster's death; their stacks could not be read|A client backend gets SIGKILL when its postmaster dies|None was left by two later runs of the cluster tests. The leak was rare, so this is weak evidence, and no test forces it|

## Two more, found by reading

|Gap|Cause|Fix|
|---|---|---|
|A fast-path function call read through a stale route, and could advance a sequence through a read-only endpoint|It passes neither the executor's nor the utility hook, and only commits with an XID were checked|The hook for function execution admits a call that has no query text|
|After `writes` had left a branch, its own URI could still write there, so the count of commits left behind was not final|The fence compared route versions, which such connections lack|The endpoint's record lists the branches that it has left, and their servers are read-only for every client|

A flag in the branch's record was the other candidate. The endpoint's record changes in the route's own transaction, a
starting server reads it already, and its version orders a late fence against the endpoint's return. The fence was also
a step of the request alone, so a controller's failure skipped it. It is now part of completing the route change.

## A test for the orphaned processes

`unresponsive_processes_die_with_their_postmaster` stops every process of a server and kills only the postmaster. A stopped
process, like one that waits for a lock, cannot act on anything but SIGKILL. The fix above covered neither background
processes nor a backend that had not yet read from its client.

The first attempt set SIGKILL as the parent-death signal in a `pthread_atfork` handler, and the test failed with every
child alive. PostgreSQL sets its own signal a moment later, in `PostmasterDeathSignalInit`. The shim now replaces `prctl`,
and turns that request into SIGKILL. This covers every child, and made the agent's scan of `/proc` for them unnecessary.

A child whose postmaster dies between the `fork` and that call still relies on PostgreSQL's own check.
