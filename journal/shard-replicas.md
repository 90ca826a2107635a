# Reads that continue when a page server is lost

## Problem

A secondary had the layers (secondary-locations.md), but a lost server's reads still waited for three steps: the controller's
detection (1.5 s for a silent node), the shard's move, and the ingest of up to 160 MB of WAL. Every client soon needs a page
of that shard, so all traffic stops. A worst second of 90% allows 100 ms for everything.

## Options

Only the chosen ones were built.

|Question|Chosen|Rejected|
|---|---|---|
|Who has the recent WAL|The secondary ingests it all the time, into memory|More frequent flushes shorten only one step, and multiply compaction|
|Its layers|The owner's. A replica writes nothing, so it needs no fence|A second owner with its own layers doubles uploads and storage|
|A new manifest|The replica exchanges its runs in place, and drops the memory layers that they cover|Opening the shard again at each manifest repeats ingest, and loses the value cache|
|Overlap of memory layers and runs|Reads skip the memory layers' changes up to the manifest's LSN|Reading the runs at the first memory layer's start fails once cleanup has passed it|
|Detection|Each agent pings each page server every 20 ms, and changes its servers' routes|Hedging each read confuses a slow object read with a failure, and abandons connections. A faster controller would move shards on every stall|

A replica and its owner give the same pages, so an agent may decide alone and be wrong. After the controller has made the
secondary the owner, the replica keeps answering until the new generation has caught up.

## Traps

- **A forced recovery reuses LSNs.** It made owners forget lost WAL by starting a new generation, and asked only the
  owners whether that was needed. A replica now ends with its generation, and the recovery asks every page server. The price
  is that an owner that restarts within the failure timeout also ends its replicas, so reads then wait for its ingest.
- **The first version returned wrong pages.** It applied the overlap rule to owners too. After a repair had rewound a
  branch, the changes that it ingested again were skipped. An existing repair test and the simulation both caught it.
- The owner deletes layers without regard to replicas. So every error of a replica is reported as `Fenced`, the client
  retries, and no replica starts a repair.
- `CREATE DATABASE ... STRATEGY file_copy` uploads layers. A replica stops before that record, until a manifest passes it.
- An import must not follow routes to a replica, or be abandoned at a false alarm.

The page store's model test and the simulation read from replicas. 150 simulation seeds passed after the fix.

## Measurements

On separate machines with 52 GB and 8 page servers (restore-measurements.md). One of them gets `SIGSTOP`, which is harder to
detect than an exit. The order workload ran at 2,000 TPS, with 1,500 reads a second over all 30 GB of orders and a cache of 10 GB.

|Build, alternately|Reads' worst second, %|Their longest pause, ms|Writes' worst second, %|
|---|---|---|---|
|Replicas|97.8, 98.3, 97.8|8, 10, 11|99.1, 98.7, 97.5|
|0.1.0|0, 0|1,810, 1,501|98.5, 97.5|

The controls had 97.3-98.4% for reads. The other connections keep working during the detection, so the pause is shorter than it.

A restore that starts at the moment of that signal needs the start state from all shards. With a standby it reached full
speed after 1.29, 1.10 and 0.74 s, which is no slower than without the fault.

## Costs and limits

- Ingest runs twice, on page servers and in the log servers' filtering. It was 13 µs for each transaction, and the total
  was not measured again. Replicas have their own memory budget, as large as that of the memory layers.
- A replica whose owner publishes nothing, as in an outage of the object store, stops when that budget is full.
- A new secondary has a replica after up to 5 s, and its layers later.
- The replica's memory caches are cold, so its first reads use the disk.
