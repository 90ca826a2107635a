# A report on a replica got wrong rows after `VACUUM FULL` or `REINDEX`

**Found by** a model-run test of the replicas.

**Symptom.** A replica's agent was paused for 7 s while the primary ran `DELETE`, `INSERT` and `VACUUM FULL`. An open report then got the count
and sum (901, 5900) instead of (1000, 1000). After `REINDEX INDEX`, a look-up by primary key returned no row. Neither had an error.

**Cause.** The primary holds no `xmin` for a replica that is silent for 5 s, or for a snapshot that is older than an hour. Such a snapshot relies on replay
to cancel it. PostgreSQL logs a conflict horizon for pruning and freezing, but none for the rows that a rewrite omits or freezes, or that an index build omits.

**Fix.** The primary logs that horizon. `rewrite_conflicts.rs` wraps the heap's `relation_copy_for_cluster` and `index_build_range_scan`, and inserts a B-tree
`REUSE_PAGE` record, whose only effect is a snapshot conflict. The two methods serve `VACUUM FULL`, `CLUSTER`, every index build that is not concurrent,
and BRIN summaries, also for catalogs, TOAST tables and materialized views. A held snapshot never precedes the horizon, so it has no conflict.

The first version also logged for a table that its transaction had created. PostgreSQL's horizon for such a table ignores all other snapshots, so a model-run test of the fix saw a
migration end every held report. Such a table now logs nothing.

These alternatives were rejected from PostgreSQL's source, and not built:

|Option|Why not|
|---|---|
|On the replica, compare `relfrozenxid` with the snapshot's `xmin` if the file has changed|It also fails held snapshots after `TRUNCATE` or `REFRESH MATERIALIZED VIEW`. `VACUUM FULL pg_class` removes its evidence|
|Omit each index whose file has changed since the snapshot|`REINDEX` records no horizon. So held reports, and each query that has waited for the command's lock, would scan the whole table|
|Log only while the branch has replicas|The primary derives that from the feedback that has expired|
|Log nothing for a table whose file is new in its transaction, as in `REFRESH MATERIALIZED VIEW`|After `CLUSTER` or `SET TABLESPACE`, that file has old rows, which the index build omits by a later horizon|
|Lower the builder's own `xmin` to the logged horizon|Overlapping builds would pass an old horizon on without a bound|

**Cost.** One record with 25 bytes of data for each rewrite, each process of an index build and each BRIN summary, unless the table is empty or unlogged.
It cancels all snapshots in the database that precede the horizon, as pruning does, also on a stock standby without feedback. There, replay first waits for
`max_standby_streaming_delay` while it holds the command's lock. That regression stays, because a wrong answer is worse; `stock_replica_serves_reads_after_refresh_beside_report` is its expected failure.

**Limits.** An index build computes its horizon itself, so the record has the later of those just before and after the scan. It is too early only if the horizon
advances between the first two computations, and returning feedback lowers it again during the scan. `TRUNCATE`, `REFRESH MATERIALIZED VIEW` and a
rewriting `ALTER TABLE` ignore older snapshots on a primary too, and a held snapshot gets the same answer as there.

**Tests.** `report_keeps_its_snapshot_after_vacuum_full_during_pause`, `report_keeps_its_rows_after_reindex_during_pause`. Their controls have a held snapshot,
and accept no conflict. `held_report_survives_index_build_on_new_table` covers the first version's mistake.
