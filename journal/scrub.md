# Verifying what is stored

**Problem.** Nothing read old objects. A layer could be rebuilt only while its WAL was retained, and an imported one never, so damage that waited for a read could
become permanent. At 40 TB, about 30 TB in 2 million objects have no WAL (computed).

|Question|Chosen|Rejected|
|---|---|---|
|The order of a pass|By object ID. It is random and constant, so one number is the position, and every layer that exists throughout is read|By LSN or by run. A merge moves layers into another run without reading them, possibly behind the position|
|The scrub's progress|None is stored. The clock selects one of 256 slices of the IDs, and of the archive's 256 MB stripes|A record for each branch and shard, which needs writes, and rules for splits, purges and restores of etcd|
|Its rate|The size divided by 14 days, which is 50 MB/s for 60 TB in all shards together|A fixed rate reads a small database again and again|
|Does the bucket keep versions?|Whether an upload of the controller's probe returns a version|`GetBucketVersioning` needs another permission|
|Which tables?|Those in the layer's key range, from the branch's current catalogs|A server for each damaged time. The damage can keep it from starting|

**Cost.** A slice that fails, or whose shard keeps moving for longer than a slice, waits for the next period. With several endpoints, only the probe's is tested for versions.
Neither the rate at size nor the effect on reads has been measured.

**Clean reports for damage.** Deleting, truncating and corrupting each object of a database in turn found two.

- An archive object that ended between two zstd frames passed, because S3 shortens a range and each remaining frame has a valid checksum. Every read of the archive now checks the length.
- One lost copy of a manifest, and a lost index copy, passed, because reads fall back to the other object. An idle branch keeps its manifest for ever, so the second loss
  would have come without a warning. Both copies of a manifest and its snapshot are now read with the object ID 0, and index copies with their own IDs.

**Tests.** `reproductions/storage/scrub.py`.

## Moves and splits during `verify`

`verify` failed twice at 4 TB because a shard moved: its 30 s of retries counted from a step's start, so a longer step got none. They now count from
the first failure in each generation of the shard, for at most 16 generations. After a split, both halves continue from the step's cursor, and
so read their shared layers twice. The test is `verify_continues_after_a_split_and_a_restart`.
