# pg_basebackup failed under a write load

**Found by** a model-run test of SQL semantics. Beside pgbench, half of the backups failed with `offset_number=161 has no valid
storage`.

**Cause.** A backup bypasses shared buffers. For a page that is dirty there and absent from the page cache, it fetched a version
that is newer than the page's last write, and applied that write's overlay of command IDs to tuples that had been pruned since.

**Fix.** A spill entry records the WAL position of its write. A fetched page with a later LSN gets no overlay and is not cached.
Only a read that bypasses shared buffers can get one, and the dirty buffer's write replaces the entry. The check is in
`accept_page`, so it also covers `pg_prewarm` and the agent's loader. The existing last-written LSN would not do, because it is
only an upper bound.

**Cost.** An entry has 140 bytes instead of 132, and is rewritten at each write of a page that has one.

**Tests.** The case `base_backup_succeeds_under_pgbench`, and `overlay_is_not_applied_to_a_version_after_the_write`.
