# Pausing scheduled jobs

## Problem

Background workers started with every server. After a restore to a time before a job's deletion, the job ran again: of 5,000
rows, pg_cron left 0, pg_partman 1,500 and TimescaleDB 288. Stock recovery keeps them, because it pauses before such workers start.

## Options

|Option|Result|
|---|---|
|Remove the libraries from `shared_preload_libraries`|Not built. TimescaleDB's tables need theirs, and resuming would need a restart|
|Each extension's own setting|Not built. The set of extensions is open|
|Make workers' transactions read-only|Not built. An error ends a worker, and pg_cron's restarts every second|
|Block a worker at its first write|Not built. It would keep its snapshot and locks for the whole pause|
|Refuse the commit, and let workers wait between transactions|Built first. An open transaction still acted without a commit: through `setval`, through `dblink` to a gateway, and by launching a worker|
|End every open transaction, and let workers wait between transactions|Chosen. It replaced the checks of the commit and of `setval`, and the count of pending commits|

The switch has a version. A job publishes the version that admitted it in shared memory, and then reads the switch again. The agent
changes the switch, and then ends every process with an earlier version. A plain flag would let a transaction survive a quick `off`
and `on`. Waiting only keeps workers from failing in a loop. It uses the shim's interception of libraries' imports.

## What failed

- A scheduler that waits in mid-run has already chosen its command, and would run it after the user's correction. So a worker that
  restarts soon exits instead. With a limit of 10 s, TimescaleDB's launcher (60 s) waited while it still owned its message
  queue, and `CREATE DATABASE` plus `DROP DATABASE` did not return in 20 s. The limit is now 60 s. Shortening workers' restart
  intervals was rejected, because a worker can use that interval as its schedule.
- A job's connection is recognized by a mark that its `connect` call leaves in shared memory. The first version parsed the Unix
  address with rustix, which refuses libpq's padded path, so such a transaction committed. The test of open transactions found it.
- Pausing every dynamic worker would hang the client that launched one. The launcher is recorded in unused bits of `bgw_flags`.
- A refused commit ended TimescaleDB's scheduler for good if its launcher had started no transaction during the pause, and so had
  not restarted. A worker that restarts soon now keeps its admission published while it is idle, so every pause ends it.
- SIGTERM alone is not enough: pg_partman's handler only sets a flag, and its loop then exits with 0, which unregisters the worker.
  The shim wraps the handler, and calls PostgreSQL's `die` if the admission is revoked.
- A session's worker recorded no version, so once its session had ended, its transaction survived `off` and `on`. Every worker now records it.
- A statement that a job had sent through a gateway committed after `off`, because the backend saw only the gateway's socket. A job now
  marks the local address of each open socket, and the backend looks up the client address that the gateway sends. `bind` makes that
  address unique. A proxy hides it, so a request that has outlasted a pause also fails at its commit if its client is gone. That check
  alone would depend on the gateway and the proxy forwarding the close in time. A startup parameter would pass a proxy, but poolers refuse unknown ones.
- That check missed a job that had sent Terminate, because the gateway forwarded no end of input after that message. It now always does.
- A swap's replacement receives requests before it loads the jobs' state, and that load counted as a pause. A client that had sent Terminate after
  its statement lost the commit. The first loaded state is now no pause.

## Jobs behind a proxy

A proxy's connection has the same bytes for a job as for a client, so a pause does not stop a request that the proxy
delivers afterwards. The same holds for a job that calls any service which then writes. A request that the job's statement has sent over a further
connection [ends with that statement](bug-nested-statement-outlasted-pause.md).

|Option|Why it was not built|
|---|---|
|A startup parameter, set through `PGOPTIONS` in the job's process|Poolers refuse unknown parameters, so working jobs would fail. A connection string with `options` replaces it|
|A mark in `application_name`|Users see and match that value, and a connection string replaces it too|
|The job marks the cancel key that it receives|TLS hides it from the shim, libpq exports no accessor for its secret, and a pooler issues keys of its own|
|Treat each login during a job's open socket as the job's|A pause would end clients' transactions, and a pooler's earlier connections would still pass|
|End, at the pause, each backend whose client has disconnected|The close can arrive after the pause returns, so it narrows the interval and removes neither case|
|Refuse jobs' connections to other addresses|It breaks every job that uses `postgres_fdw` or HTTP|
|The job marks its SCRAM nonce, and the gateway passes that on|It passes a TCP proxy, but a pooler logs in itself. It needs hooks in libpq's random numbers, and a change of the gateways' protocol|
|The pause half-closes the job's sockets, and waits for each peer's close|A stalled or unrelated peer would block `off`, and a job can have closed its socket before the pause|

No complete fix is possible in the server. A job can hand its request to a pooler, disconnect and exit before the pause. The server then has the same state, and
receives the same bytes on the same connection, as if a client had sent that request. `request_that_proxy_delivers_after_pause_does_not_commit` shows the gap
with a TCP proxy, and is expected to fail.

## Real extensions

Built from their repositories' heads against PostgreSQL 18.6, outside the project. CI uses `tests/extensions/job_worker.c`.

|Check|Result|
|---|---|
|Restore before a deletion by pg_cron, pg_partman or TimescaleDB|5,000 rows on `reads` for 8 s and on `writes` for 5 s; the job ran after `on`|
|Two rounds of `off` and `on` on a running server, with pg_cron and TimescaleDB|No row while paused; `DROP DATABASE` works|
|A pg_cron job with default settings, across a swap|It continues, since it now uses workers instead of the old port|
|Connections that used pg_repack's trigger or `time_bucket`, across a swap|They move|
|`history` of a `DELETE` from compressed chunks|Listed. The statistics count batches, so the statement's own row count is added|
