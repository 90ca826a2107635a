# A split after an unfinished DROP DATABASE stopped ingest, without an alert

**Found by** a model-run test of page storage. After a cancelled or restored `DROP DATABASE` and a shard split, no server of the
branch started. The page server logged `ingest was fenced` at the level INFO every 5 s.

**Cause.** Both halves of a split inherit the `Relations` document with its invalidations. At the next start's checkpoint each
half read the `pg_database` page, and the half that does not own it got `Fenced`. Ingest took that error for the start of a
detachment, and retried for ever.

**Fix.** A shard skips the invalidations whose page it does not own. The document's other state, sizes and pending drops, is valid
in both halves. Any series of errors without an ingested batch now raises `stopped_ingests`: at once for a lasting kind, and
after 15 s for `Fenced` and `Unavailable`. Nothing stored was wrong, so a stopped branch continues after the upgrade.

**Cost.** An outage of the object store or etcd that fails an ingest for over 15 s raises the metric too.

**Tests.** The cases `restore_before_drop_database_after_shard_split` and
`server_restarts_after_cancelled_drop_database_and_shard_split`, and `lasting_transient_errors_count_as_one_stopped_ingest`.
