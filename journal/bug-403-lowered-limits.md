# A lowered limit stopped a branch for good

**Found by** three model-run tests: of incidents, of the log and of SQL semantics. With `max_prepared_transactions = 0` and a
prepared transaction in the state, every start failed. `ALTER SYSTEM` outranks `--set`, so no command repaired it.
`max_active_replication_origins` and the lock tables did the same.

**Cause.** A branch starts with today's settings and any past state. The search for fatal settings uses an empty server, on
which these values work, and only the slots' settings were raised.

**Fix.** `required_settings.rs` counts the slots, origins, prepared transactions, and the locks and predicate locks in their
two-phase files, and raises each exceeded limit on the command line. It compares with the final configuration files, after fatal
settings are removed, because removing a value of `ALTER SYSTEM` can uncover a lower one. It reads numbers as PostgreSQL does:
`010` is 8.

The lock tables get no extra margin. They already have entries for background processes, and a margin would raise
`max_locks_per_transaction` under unchanged settings, which pauses stock replicas.

**Cost.** A lowered limit takes full effect only at the first start or swap whose state fits in it.

**Tests.** The cases `branch_starts_with_lowered_prepared_limit`, `..._origin_limit`, `..._lock_limit` and
`..._predicate_lock_limit`, `server_restarts_after_alter_system_disables_prepared_transactions`, and three restores with a lowered
limit, such as `restore_succeeds_after_lowered_prepared_limit`.
