# Keeping background work away from production

## Problem

During branch churn with `gc` back to back, the parent's worst second was 39–97%, against a target of 95%.

## Profile

I ran the two halves of the churn separately under 12,000 TPS, and sampled each process's CPU time, the bytes written,
and a probe that calls `fdatasync` on 8 kB of the same disk. The machine was busy with builds.

|Phase|Object store writes, MB/s|Probe p99, ms|Probe maximum, ms|Page servers, cores|
|---|---|---|---|---|
|Traffic alone|9–56|1.2–5.2|7–16|0.3–0.8|
|Branches|11–75|1.6–4.2|7–13|1.3–2.3|
|`gc`|82–498|5.8–17.4|12–32|0.9–2.5|

The longest pause of the clients, 32.6 ms, matched the probe's maximum. So `gc` hurts through the disk that a local
cluster's object store shares with the logs, and branches hurt through CPU time: each warms 256 MB. On separate machines
the same bursts would fill the link that page replies use.

My first guess was writeback of the disk cache. It was wrong here: the disk's writes were the object store's plus a
constant 90–100 MB/s, because this kernel keeps dirty pages for 10 minutes. With the usual 30 s, the figures in
[layer-format.md](layer-format.md) apply, and the cache needs its own disk.

## Options

|Option|Verdict|
|---|---|
|I/O priority|The object store does the writing, not the page server|
|A fixed rate limit|A bulk load needs ten times the rate that is harmless|
|Credit for each ingested byte|Saved credit is spent in a burst|
|**A rate limit that a backlog lifts**|Chosen. A backlog is a second frozen layer, memory pressure, or two merges' worth of runs in a tier|
|`SCHED_IDLE` for jobs|A starved job could hold a cache's lock, and a starved flush stops ingest|
|**Nice 10 for jobs and warming**|Chosen|

Flushes and merges have a limit each, so a flush never waits for the 2 s that a 64 MB layer is charged. The default of
32 MB/s is three times the most that a page server of the 40 TB database must sustain.

The cost is that `gc` rewrites at most 32 MB/s on each page server, also on an idle cluster.
`upload_mb_per_second = 0` is the previous behavior.

## Result

`DURATION=5s benchmarks/branches.sh` on an otherwise idle machine, alternately. The host withheld 165 and 74 CPU seconds
from the first pair, and at most 12 from the other runs.

|Measure|Before (`b4a998e`)|After (`71d286a`)|
|---|---|---|
|Worst second|58.9%, 96.2%, 93.2%|87.0%, 98.2%, 98.1%|
|Longest pause, ms|22.6, 17.7, 55.1|15.0, 12.7, 11.9|
|p99 with queueing, ms|654, 17.2, 19.6|199, 7.8, 8.2|
|Branches created|78, 98, 108|94, 104, 112|

This compares pacing, thread priorities and the cheaper warming reads of [bulk-reads.md](bulk-reads.md) together.

## Memory

Uploads were bounded per job, at 6 layers of up to 64 MB, and so grew with the number of jobs. They now share 256 MB.
Object reads were bounded by count, at up to 512 MB; they now have 64 MB for clients and 32 MB for the background.

## A moved shard

On separate machines with links of about 100 MB/s, a new owner needed 4.3 s to catch up with the log. Its preload read
16 streams at the same time, although every read was waiting for ingest. The preload now starts once ingest has caught
up, or after 3 s. The gain was not measured.
