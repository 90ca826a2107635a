# A lost page server's shards

## Problem

On separate machines with 47 GB, a restore reached full speed after 11.7 s, but after 43.8 s if a page server had just been
lost. The shard's new owner had to download its layers, which hold cold pages and history too, to serve a scattered hot set.

## Options

900 MB of data, a hot set of 77 MB on the wire, 4 ms round trips and 20 MB/s links, so the bound is 3.7 s. Each run kills
a page server and restores at once. The three variants ran concurrently on a busy machine, as development builds.

|Option|Warming, s|Reads' p99, ms|Parent's worst second, %|
|---|---|---|---|
|Download after the move, as before|14.9, 4.1, 14.0|715, 107, 694|68, 92, 94|
|Spread the recovery over both survivors, with `--shards 6`|over 22, over 22, 4.3|1,939, 1,413, 223|12, 84, 94|
|**A secondary caches the layers**|5.3, 4.3, 3.8|189, 114, 102|92, 92, 94|

The fast runs of the first two rows probably chose a server that had owned the shard in an earlier run.

Spreading divides the download by the number of servers at best, so its time still grows with the data. Here it gained
nothing, because the emulated object store has one link like any node; S3 would do better. Splitting the shard at the loss
was not built: halves share layers, so each would download nearly all of them, and shards never merge again.

## Design

A secondary only fills its disk cache. That cache is keyed by immutable object and verified on every read, so the secondary
needs no ownership, no ingest and no fencing. Page servers and controllers compute it from the shard map and the node list.
A record would need its own reconciler, and a disagreement costs only a cold start.

It costs one more download of every layer, and cache space. It never downloads a layer twice, so in a full cache the clock
sweep evicts its unread chunks before those that the server's own shards read.

## Limits

- Reads still paused for 330 to 420 ms, and the restore took 1.6 to 2.2 s: the loss must be detected, and the WAL since the
  last manifest ingested. Removing that needs a second owner that ingests and serves, at twice the ingest CPU.
  shard-replicas.md later did so.
- A shard that exceeds its share of the cache keeps its newest layers, not its most read chunks.
- The download after a cold attachment still keeps 64 MB in flight. It is the likely cause of the second row's 12%.
