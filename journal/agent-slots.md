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

Independently, `close_time` now refuses while a log server reports a lease. The cost: if PostgreSQL refuses new XIDs close to
wraparound, it cannot write a barrier, so a time after its last commit is resolved only after a `swap`.
