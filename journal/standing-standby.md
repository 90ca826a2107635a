# A standing standby with local versions

## Problem

The time to full speed after a restore or a failover was the hot set divided by the link's bandwidth: 18–23 s for 4.2 GB
of compressed pages on separate machines, and so many minutes for 300 GB. Only pages that are already on the new server's
host remove that bound.

## Options

Only the chosen options were built. The others were rejected by reasoning.

|Question|Chosen|Rejected|
|---|---|---|
|Source of a restore's pages|A page store for the hot keys, fed by the page server's `Ingester` from its own log subscription|The standby's cache has hint bits from later commits, and lacks the versions before the mistake. The standby's WAL feed waits for replay, which the mistaken bulk update outruns|
|Which versions are valid|A map from each covered key to its base image's LSN, and to its last change before that. The second makes an image valid for earlier targets too|Storing every delta, with a marker for an unknown base, stores all WAL and can never drop a page that became cold|
|How a server reads them|A page service in the agent is its only shard, until 30 s after warming|A second source in the fetcher changes every backend's read path, and needs a reply for "not here"|
|Pages that the restored branch changes|The service checks each page's last-written LSN, and a reply with a local page claims only the start LSN|A request's `not_modified_since` is the maximum of its batch, so one written page would forward 256. Ingesting the new branch's log needs a second store|
|A swap|A new replacement on the standby's host, warmed from its disk|The standing server has the statistics and the binary of its own start, and an abandoned swap would end it|
|A restart or a swap of the primary|The standby starts again, and warms from the disk|Replay misses a timeline switch, saved unlogged relations and the undoing of an interrupted `DROP DATABASE`|

## Traps

- The page store accepts writes only after its last LSN, and an idle database has no later one. Images of LSN L are
  therefore stored at L + 1 to L + 23, where no record can end. A 24th seeding waits for the next record.
- A swap's standby reads each page at its last write, under one fixed pin. A standing one would block cleanup for good,
  so it reads at its replay position and advances its pin.
- Asking the log servers for the head can close the epoch of a writer that lacks its lease. The standby polls the
  primary's agent instead.
- After a failover, the new standby runs on the old primary's host, and can get its port. It refuses all clients, because
  they would read stale data. The first version did not.
- Wrong guess: the first test expected 90% of the pages to be local, and found 78%. A time resolves to a commit, so the
  target preceded the setup's last `VACUUM FREEZE`, and those images were rightly refused.

## Measurements

`RATE=500 WRITERS=30 benchmarks/standby.sh`, with 8 closed-loop readers and links of 4 ms. **The machine was overloaded:**
its load was 90–250 on 32 cores, and the agent and the controller were unoptimized builds. The control's own worst second
of reads was 54–91%, so "90% for 10 s" mostly measures that noise. Every run is listed. A dash means that full speed did
not begin within about 11 s. The parent served 530–730 reads per second.

|Link|Hot set|Standby|Reads in the 21 s from `restore`, % of the parent's|Full speed, s|Longest pause of reads, ms|
|---|---|---|---|---|---|
|15 MB/s|0.4–0.5 GB|Yes|112, 98, 111|0.97, 3.37, 2.60|20, 49, 15|
|||No, alternated|61, 53, 44|–, –, –|154, 353, 247|
||1.2–1.3 GB|Yes|111, 93, 100|4.62, 8.34, 6.73|28, 30, 19|
|||No, afterwards|38, 25|–, –|291, 316|
|60 MB/s|0.4–0.5 GB|Yes|99, 89, 95*|3.66, –, 8.65*|29, 42, 20*|
|||No, alternated|85, 82, 97*|–, –, 6.01*|405, 114, 105*|
||1.7 GB|Yes|85, 77, 91|–, –, –|37, 29, 21|
|||No, afterwards|57*|–|124*|

In the runs with an asterisk, the agents' background threads were reset to normal priority.

A restore read 55,000 to 217,000 pages locally, and 46–71 from the page servers at every size. So the transfer is gone,
but **the target of 2 s at any size was missed**: the time still grew with the hot set. Copying it from the local disk into
the server's cache took 3–7 s for the small one and 8–20 s for the large ones, or longer in one run. Meanwhile each miss
wakes a thread of the agent, which is slow on a saturated machine. That cause is likely, but was not profiled. Normal
priority shortened one copy from 5.3–6.7 s to 3.6 s, and did not shorten the time to full speed. At 60 MB/s, `restore`
itself took 1.0–1.7 s. The parent's worst second of writes was 76–97% with a standby, against 60–98% in those controls.

|Host killed, 60 MB/s, one run each|Pause of writes|Reads in 20 s, % of before|Commit p99 over its control|
|---|---|---|---|
|0.5 GB, standby|2.14 s|93|1.3|
|0.5 GB, none|2.67 s|74|3.2|
|1.7 GB, standby|2.15 s|83|1.3|
|1.7 GB, none|2.86 s|40|3.9|

Detection and the lease take nearly all of that pause. Replay, promotion and the first record took 45–58 ms.

The first version read its layers through the object store interface, in 64 kB chunks, with two more thread hand-offs per
read. At 1,000 TPS, 0.5–0.6 GB and 60 MB/s, reads were at 78% and 61%, against 61% without a standby, and the copy took
7.5 and 10.2 s. Reading the files on the caller's thread gave the rows above, but the two versions were not alternated.

## Limits that remain

first-touch.md and shard-replicas.md later profiled the miss, and removed the first two of these.

- The start state, transaction status and shared catalogs come from the page servers. A restore just after one is lost
  therefore waits until its shards have moved. That case was not measured.
- The service answers one request of a connection at a time, so a scan of cold data is slow until the routes change.
- Images are read at the LSN that ingest has reached, so seeding and ingest alternate. That was not tried above 1,000 TPS.
- The versions do not survive their agent, and a new standby is needed after each failover and swap.
