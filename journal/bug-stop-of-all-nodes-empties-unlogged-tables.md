# Stopping all nodes at once empties unlogged tables

**Found by** a model-run test of the operator's procedures. The bug is open.

**Cause.** Log servers and page servers have no handler for SIGTERM, so they exit before the agents' shutdown checkpoints. The
procedures said "stop all nodes" without an order.

**Mitigation.** The operations guide gives the order, and the agent's systemd unit is ordered after those two on its host. Nothing enforces
the order among hosts. The unit's order was not run.

**Test.** `unlogged_rows_survive_simultaneous_stop_of_all_nodes` is an expected failure. Its control stops the roles in order.

## What a clean stop needs

The gateway, the controller and one more role got SIGTERM 4 s before the agents. A busy branch had a 32 MB cache, a client that updated a
100 MB table, and a session with a temporary table. Each row is one run, unless it gives a count.

|Stopped first|Branch|Agent's stop|Rows of 1,000|
|---|---|---|---|
|No other role|Busy|4 s|1,000|
|etcd|Idle|10 s|1,000|
|Page servers|Idle|4 s|1,000|
|Page servers|Busy|20 s, the timeout for the checkpoint's start|0|
|Object store|Idle|Unfinished after 60 s, then killed|0|
|Log servers, in two runs|Idle|Unfinished after 60 s, then killed|0|
|Log servers and page servers; the log servers return 30 s into the agent's stop|Idle|Ends after their return|1,000|

## Failed attempt: storage nodes delay their exit

After SIGTERM, a log server or page server marked itself as stopping, and probed the other log servers. If all of them kept running, it
exited. Otherwise it served for 2 s more if an agent was running, and then for as long as any agent reported its stop. Of two log servers that
stop together at least one sees the other's mark, so a quorum remains. It had about 50 lines, and changed no format.

|Scenario|Release build without it|Debug build with it|
|---|---|---|
|All nodes together, idle branch|0 rows|1,000|
|All nodes together, busy branch, three runs|0 rows|1,000|
|Agents 1 s after the others|0 rows|1,000|
|Agents 4 s after the others|0 rows|0|
|Page servers 0.2 s before the log servers and agents, busy branch, two runs|Not run|0|
|The case, whose agents get SIGTERM after the storage nodes' exit|0 rows|0|
|Stop of one storage node|Under 0.05 s|Under 0.05 s|
|The same while a log server is down|0.01 s|2 s|
|The same while an agent also waits for the object store|Exits|Still running after 45 s|

It was not kept, for two reasons:

- The result still depends on the order of the signals, which no operator controls among hosts. A page server that gets its signal first cannot
  tell that from its own restart. Only a delay of every stop would cover it, and only for signals within that delay.
- It delays the stop of a single node when the cluster is already degraded, for as long as an unrelated agent's stop takes.

## Rejected without building

|Option|Reason|
|---|---|
|The agent saves the relations without the log|PostgreSQL flushes WAL before the shutdown checkpoint ends, so the shim would have to confirm WAL that is not stored. The pages could then hold XIDs that the log lacks, and rows of uncommitted transactions would appear when those are reused. The record that makes a snapshot current is in the WAL too|
|A stopping log server tells the agents to stop cleanly|A restart of two log servers would then end every session|
