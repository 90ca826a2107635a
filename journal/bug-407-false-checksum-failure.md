# A removal beside a base backup or a prefetch was taken for corruption

**Found by** model-run tests of SQL semantics and of pages. `DROP TABLE` or `VACUUM` during `pg_basebackup`, or beside a late
prefetch reply, gave `block N on the compute's disk fails its checksum`. The shim then restarted the server, which emptied
unlogged tables.

**Cause.** A local file's blocks and their checksums in memory are removed in two steps. A backup and a prefetch hold no relation
lock, so they could read between the steps. A backup also keeps reading a deleted status file through its open descriptor, after
the checksums are gone.

**Fix.** Both steps run under a removal lock, chosen by the file's hash. A reader that sees a mismatch reads again under that lock,
and only that result counts. A block of a deleted file that has no checksum is not verified. This covers every statement that
shortens or removes a spill file, a status segment, or an unlogged or temporary relation. Clearing the checksums first would not
have helped: an entry without its checksum is a mismatch too.

The flag that restarts the server is still not tied to one error. It is now set only by real corruption.

**Cost.** One lock for each removal. Reads without a mismatch take none.

**Tests.** The cases `server_survives_drop_table_during_base_backup`, `server_survives_status_truncation_during_base_backup` and
`server_survives_cancelled_read_after_drop_of_prefetched_table`. Three unit tests in `compute-shared`, named
`read_..._is_not_corruption`, read between the two steps and after a deletion.
