# Writes that a read-only transaction allows

## Problem

A read-only endpoint set `transaction_read_only`, refused nine commands, and refused a commit that had an XID. That
left everything that acts before a commit or without an XID: `pg_notify`, `LOCK TABLE`, `pg_logical_emit_message`,
`pg_replication_origin_advance`, `heap_force_kill`. libpq took the endpoint for a writable primary. A hot standby stops
these with calls of `RecoveryInProgress`, of which the source has about 130.

The audit found one more route. The planner runs an `IMMUTABLE` function before any statement hook, so a PL/pgSQL
function that returns `nextval()` ran before the transaction was made read-only.

## Options

|Option|Verdict|
|---|---|
|Make `RecoveryInProgress` true in the backend|Rejected on reading `GetSnapshotData`: snapshots would come from the standby's XID list, which is empty.|
|Forbid WAL insertion in the backend|The variable is private, readers prune pages, and the error is a PANIC inside a critical section.|
|Refuse functions by OID in the object access hook|The hook runs when an expression is initialized. Monitoring queries such as `CASE WHEN NOT pg_is_in_recovery() THEN txid_current() END` would fail, and extensions have no fixed OIDs.|
|Refuse every volatile C function that is not on a list|It would refuse `bt_index_check`, `gen_random_bytes` and every unknown extension's reads.|
|Wrap entries of `fmgr_builtins`, and the imports of extensions|Built.|

Built-in functions are a closed set in one major version, so a list is exact if it is complete. The test calls every
volatile function for which it has sample arguments on a stock standby and on the endpoint, and compares the outcomes.

Extensions are an open set, so their rule names no extension. Their calls that assign an XID, take a strong lock or
begin a WAL record fail. A library that imports a function for writing pages is also told that recovery is in progress,
which triggers the check that it needs on a standby anyway. `pg_walinspect` must get the true answer, because it would
read the replay position.

## Limits

An extension that begins a WAL record inside a critical section is refused at its buffer lock
(bug-2303-extension-writes-through-reads.md).

Replication commands pass no hook. The shim refuses the `rename` that creates or drops a persistent slot, and ends a WAL
sender that streams from one before it reads the consumer's first reply.

Compiled expressions call functions by symbol, so a transaction that uses a wrapped function turns `jit` off.

## Commit timestamps

PostgreSQL stores a commit's timestamp before it flushes the commit record. The same wrappers return no timestamp while
the transaction is in progress. `pg_last_committed_xact` has no earlier value to return, so it waits for that
transaction. `pg_current_wal_flush_lsn` and `pg_replication_origin_progress(..., true)` also promised more than the
quorum had with pipelined commits, and no longer do.
