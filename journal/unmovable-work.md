# Work that cannot move in a swap

## Problem

A swap without `--force` aborted a pg_cron job's transaction without a word, and ended a migration that held an advisory lock after
4 of its 10 steps. Gateways do not see background workers, and took any state older than 3 s to be permanent.

## Jobs

The shim counts the open transactions of extensions' processes in a gate, which a drain closes. **The log is released only while
the gate is closed and its count is zero.** A closed gate stops a job only if no other runs.

|Rejected without building|Why|
|---|---|
|Query `pg_stat_activity` in the pause|A job can start after the query, and a worker with consecutive transactions is never seen idle|
|Stop all new jobs for the whole drain|One long job would suspend the others for minutes, and a worker could wait for its own local connection|
|Switch at the first gap between jobs|A scheduler records a run's result in a further transaction. So the gate stays open until a gap of 250 ms, for at most 2 s|
|Also wait for direct connections|Nothing holds them, so a busy one would block every swap. They are listed instead|

Jobs that always overlap still need `--force`. A run whose transactions are further apart can be cut between two.

## Connections

A backend reports a write that it commits while it has state that cannot move. Its connection then blocks a drain until its idle
time adds up to 10 s. The time since the last request would let a pool's health checks block a swap for ever, and the time since the
last write would expire during a migration's long query.

A busy pool with such state blocks a drain without an end, so `swap --force` can continue the drain's swap. Abandoning that swap
instead would race with its handover.

## Locks on catalogs

An idle transaction after `REINDEX TABLE pg_statistic` blocks every login to its database, so the replacement never became ready, and
`--force` never reached its rollback. After a slow failed attempt the agent now lists the holders, and at a forced swap's timeout
terminates them. The swap can still fail afterwards, as any forced one can.

Listing them through the agent's usual session failed, because the lock blocked that login on the old server too. It uses
`template1`. A lock on a shared catalog blocks that as well, and is then neither named nor ended.
