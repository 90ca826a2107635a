# Keeping branches away from production's surroundings

## Problem

A branch is a full copy, so its server did what production's does. A test branch took the publisher's slot during a swap,
and production ended with 71 of 211 rows. A bot emptied a remote table through `postgres_fdw`, and could read the
passwords of user mappings and subscriptions. Separately, the agent read the endpoints while PostgreSQL was starting, so
with etcd 100 ms away a fenced branch accepted writes.

## Duties

A server starts with no duty. The agent grants one under an endpoint's route version, and the existing `FenceRoute` ends
it, so a late grant cannot undo a later move. Grants come from the read at the start and then from a watch. Subscriptions
and archiving are granted only once the record lists no unfenced branch, which also leaves a window, safe against
controller crashes, in which to check subscriptions.

At a start, the read overlaps the fetch of the start state. At a promotion it must finish before the log is attached.

## Outbound connections

|Option|Why not|
|---|---|
|Replace libc's `connect` in the shim|Child programs do not load the shim, and Go or Rust extensions can bypass libc|
|A network namespace or firewall rules|They need root, and a local cluster's servers share one user|
|A static seccomp or Landlock rule|It cannot be lifted, and a restore starts its server before an endpoint points to it|
|Seccomp notification of `connect`|The agent must read the address from another user's memory, and `sendto` needs the same|
|Seccomp notification of `socket` (built)|The shim must mark its own sockets, with a permit in shared memory|

The permit is per thread instead of a marker in the call's arguments, because `getaddrinfo` creates sockets inside libc. A
superuser's native code could take a permit too. The filter guards against accidents and ordinary roles, not against that.

Measured from Perl, alternately outside and inside a server, with a development build and a load of 70 on 32 cores:

|Median of three runs each|Without the filter|With it|
|---|---|---|
|`socket`|5.9, 5.0, 5.9 µs|13.1, 13.4, 13.2 µs|
|`getppid`|204, 181, 210 ns|233, 238, 216 ns|

The effect on throughput was not measured.

The filter alone left a hole: `postgres_fdw` caches its connection, so a session on a restored branch could still delete
remote rows after `reads` had left. Ending the backend would end an innocent session, and the agent could reach another
process's sockets only with `ptrace` rights. So the shim records the sockets that libc creates without a permit, and shuts
them down before the next statement. A statement that is running, and a socket that bypassed libc, are not affected.

## Subscriptions

`max_logical_replication_workers=0` needs a restart, and would not stop `DROP SUBSCRIPTION` from dropping production's
slot. Blocking the launcher in a transaction callback would hold a snapshot. The shim instead replaces libpq's
`PQconnectStartParams`, which workers and commands both pass.

To tell whether a move skips changes, the publisher's `confirmed_flush_lsn` is of no use: keepalives advance it without any
change. The controller compares the replication origins of the new and the previous branch. One comparison is not enough:
after A to B, where B was disabled, a third branch equal to B still lacks A's changes. So it goes back until a branch that
ran the subscription.

## A token's credentials

Revoking catalog privileges does not work, because the login can `SET ROLE` to the owner of a user mapping. The agent
overwrites the values once, in every database. The audit found further copies in `pg_statistic`, in databases that allow
no connections, and in `archive_command`, and a way to old row versions through a role with `REPLICATION`.

Options of foreign objects were first removed if their name suggested a secret, which missed `auth` and `headers`. Now only
names on an allowlist stay.

A starting server accepted a stale login on its own port until the agent had revoked it. A server that can have one now
starts with a `pg_hba.conf` that admits only the agent.

The first version only gave the superuser's password a new salt. That was wrong for an imported database, whose password a
person chose and a dictionary can find. A token's branch now has a superuser password of its own.

A prepared transaction that had altered the role would block its revocation forever, so the revocation rolls such
transactions back.
