# A server whose connections are all in use

Superuser clients that queue behind a bad update fill `max_connections`, reserved slots included. The agent's session was
an ordinary client, so it could neither write a time barrier nor read a role's verifier. After 5 s the controller fenced
the healthy writer, which ended 399 connections, and the gateway retried each login for 60 s.

|Option|Verdict|
|---|---|
|A permanent session|Not built. It takes a client's slot, blocks `DROP DATABASE postgres`, and on-call's `pg_terminate_backend` ends it|
|Raise `max_connections` and enforce the user's value in a hook|Not built. A client takes its slot before any hook, and `SHOW`, reloads and the control file would see the wrong value|
|A replication connection|Not built. `max_wal_senders` can be zero or in use, and such a session has only the simple protocol|
|A background worker|Not built. It needs a protocol of its own for every task|
|**Take the slot from the free list of autovacuum and the special workers**|Chosen. By default 14 of its 18 slots are never used, and on a primary at least one|

The shim changes `MyBackendType` around `InitProcess`. If a release moved the two `sigprocmask` calls that it relies on, the
agent would use clients' slots again, and `restore_leaves_a_server_without_free_connections_running` would fail.

Independently, `close_time` now refuses while a log server reports a lease.

## A server that refuses XIDs

That refusal broke a promise: close to wraparound PostgreSQL assigns no XID, so it wrote no abort record, and a time after
its last commit never resolved. A swap with unlogged tables needed the same record.

|Option|Verdict|
|---|---|
|Fence such a server|Not built. It still serves reads, and runs the vacuum that repairs it|
|An abort record with XID 0|Not built. Stock redo asserts a valid XID, and would write a status page that may have been truncated|
|Take an XID from the last 3 million, as single-user mode does|Not built. Branch requests would use up the operator's reserve|
|A logical message that holds a time|Not built. Any role could write a future time|
|**A restore point with a reserved name**|Chosen. PostgreSQL stamps it, and it needs no XID|

Stock recovery does not stop at a restore point's time, so it is only the fallback. The two can then disagree about one
commit that read the clock before the barrier and entered the WAL after it. A record of the running transactions gives a
swap's replacement the next XID.

## Locked catalogs

A search for other reasons that a healthy server writes no barrier found one: an open transaction that has locked `pg_class` or
`pg_proc`. After 0.5 s the agent now also tries `template1`. An exclusive lock on a shared catalog, such as `pg_authid`, still
blocks every login, and so a target after the last commit. Only a barrier from the log writer itself would cover that.
