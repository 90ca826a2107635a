# A reversal treated an extension's tables as a user's

**Found by** a model-run test of extensions.

**Symptom.** With exit code 0, a reversal rewound TimescaleDB's catalog and hid committed rows, duplicated keys in a compressed chunk,
left orphans of a hypertable's foreign keys, and removed a row of `cron.job` whose job kept running.

**Cause.** Every ordinary table with an OID from 16,384 counted as plain. But an extension depends on its tables' triggers and on their
agreement with its other objects, and a compressed tuple holds up to 1,000 rows. Foreign keys were looked up in `ONLY` the hypertable, which is
empty, and a chunk did not get the keys that refer to its hypertable.

**Fix.** A change of an extension's member table is refused like one of a catalog, until all such tables are skipped. A compressed chunk
and the table that stores it are refused, both in the mistake's state and under the reversal's locks. A hypertable's keys cover its
chunks, as a partitioned table's do.

Refusing every table in an extension's schema was rejected, because uncompressed chunks are there, and their reversal is exact.

**Cost.** New refusals, and one more query for each load of table definitions. A hypertable with a continuous aggregate needs
`--skip-table` for its invalidation log.

**Tests.** `reversal_leaves_table_of_extension` needs only contrib. The cases of `reproductions/repairs/extensions.py` with `compressed_chunk`,
`hypertable` or `cron` in their names need `EXTENSION_POSTGRES_DIR`.
