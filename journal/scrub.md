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
The copies of indexes, which only a damaged layer needs, are not read. Neither the rate at size nor the effect on reads has been measured.

**Tests.** `reproductions/storage/scrub.py`.
