# Moving and splitting shards under load

## Problem

A move or a split changes one etcd record and copies nothing, and the correctness tests passed with only that. The first
benchmark with object-store latency showed what it costs: after three shards split into six, reads fell from 4,000/s to
1,900/s and had not recovered when the run ended. The expected cause was re-ingesting unflushed WAL, and the split already
flushed first for that reason. The guess was wrong: the longest pause was under 100 ms. The new owner's disk cache was
empty, and filled by one 64 kB chunk per 25 ms miss, at the pace of eight waiting readers.

## Options

|Option|Verdict|
|---|---|
|Larger chunks for every miss|Rejected without a measurement: it multiplies the bytes of every cold read of a shard that is larger than the cache.|
|A standby owner that follows each shard|Doubles cache space and ingest, and needs a read-only mode of the store. Not built.|
|Download the newest runs in bulk, 16 requests of 4 MB at a time, within the shard's share of the cache|Chosen, after every attachment.|
|The same before a planned change, then flush, then download the flushed layers|Chosen too. The cache is keyed by object, so this needs no open shard and no ownership.|

## Result

Order workload, 400 MB, 64 MB of compute cache, 3,000 writes and 3,000 reads per second, `s3` latency. One run of each
build, one after the other, on a machine with a load average of 80 to 100 on 32 cores.

|Event|Build|Reads per second|Worst read second|Worst write second|Reads at full speed after|
|---|---|---|---|---|---|
|3 shards split into 6|On demand|472|2%|62%|not within the run|
||Preloaded before and after|3,000|99%|99%|0.5 s|
|A page server killed|On demand|302|0%|0%|not within the run|
||Preloaded after|2,796|0%|0%|2.0 s|

The last row shows the preload after attachment by itself. Its pause of 1.9 s is mostly the controller's failure timeout,
which was then 1.5 s for a refused connection too.

## Bounding the WAL to ingest again

At 12,000 TPS on a quiet machine, a killed page server still paused traffic for 1.9 to 3.1 s, against a target of 2 s. The
new owner's metrics, sampled every 150 ms, showed it ingesting about 200 MB/s of WAL, which by then is in the archive. The
page store flushes at 128 MB of a shard's own changes, which with three shards can span over 300 MB of WAL.

Ingest now also flushes after 160 MB of WAL, if the shard holds at least 16 MB and did not do so in the last 5 s. The two
conditions leave a database with many shards, and a bulk load, at their former run sizes. Between those cases runs are
smaller, which I estimate at under half a compaction tier more; write amplification was not measured again.

|Longest pause, kill 13 s after a flush; alternating runs as the machine's load fell|Writes|Reads|
|---|---|---|
|By size and age only|1.00, 1.46, 2.06 s|0.72, 0.89, 1.14 s|
|Also by WAL distance|1.03, 0.99, 0.82 s|0.91, 1.02, 0.90 s|

Detecting the failure takes about 0.5 s of each. The worst write pause halves, and reads show no clear change: most of them
need no recent WAL.

## Limits and smaller decisions

- A shard that is much larger than its share of the disk cache gets only its newest runs. Its older hot pages still load
  on demand after a move.
- A split half lists the shards that it came from, and uses their manifest until it publishes its own. Copying manifest
  records at the split was rejected: etcd allows 128 operations in a transaction, and a database has thousands of branches.
  WAL deletion first overlooked this list, and would have kept a stopped branch's WAL for ever after a split.
- Only a starting process takes new generations. Taking one at every attachment would make two processes with one name
  fence each other without end.
- Failovers and planned moves run separately in the controller, so a slow preparation never delays a failover.
