# 3122: A swap times out during repeated `VACUUM FULL pg_class` (open)

**Found by** the case of bug 3031, once the replacement no longer died. In 5 of 5 runs, one of the first nine swaps timed out after 30 s
in `GetStandbyStatus`. The old server stayed. With plain `VACUUM`, 12 swaps passed.

**Evidence.** In two runs, the replacement's startup process was idle, and the agent's two sessions waited for a lock in their own
start-up. The probable cause is that replay holds the exclusive lock of `pg_class`, while the WAL that releases it waits for such a session.
That was not confirmed, nor whether the slot matters. No fix was tried.

**Test.** `swap_succeeds_during_catalog_rewrites_with_logical_slot` is expected to fail. It is a race, so it can pass.
