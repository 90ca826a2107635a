# A database copy lost rows after a shard split

**Found by** a model-run test of page storage.

**Symptom.** `SET TABLESPACE` and `CREATE DATABASE ... STRATEGY file_copy` kept 668 of 900 rows, while `verify` passed.

**Cause.** Ingest trusted a shard's block count as a bound of its stored pages. Both halves of a split inherit the counts, and
record no block below them. A half that ingests earlier WAL again, for a rebuild or because nothing flushed before the split,
gets lower counts from its narrower filter. Truncations, drops and a visibility map's truncation trusted the same count.

**Fix.** A copy asks the page store for each fork's last stored block, from the runs' directories and indexes. A deletion is
skipped only for a relation that the running ingester has seen from its creation. That also covers data that 0.2.0 has
already split and rebuilt, and needs no new format. Rows that an earlier copy has omitted do not return.

|Option|Why not|
|---|---|
|Record each fork's growth in all shards|A shard receives only its own records, and existing data stays wrong|
|Rebuild with the old filter|It misses the split without a flush|
|Look up the stored keys for each drop|Every drop would stall ingest during an object-store outage|
|Delete in all shards for each drop|Short-lived tables would cost a deletion in each shard for the whole retention|

**Cost.** A copy reads the indexes that span several forks. A drop or truncation of a relation that is older than its ingester
stores a range deletion in every shard. Neither was measured.

**Tests.** The subject `storage/splits`.
`split_and_rebuilt_shards_equal_one_undamaged_shard` came later, and compares seeded real WAL with one undamaged shard.
Twelve seeds passed, with 70 to 138 rebuilds and 6,500 to 8,900 keys in each of the eleven that were counted. It was not run without this fix.
