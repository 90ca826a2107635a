# Compaction by key range

## Problem

A merge was one thread that published at its end. A fold of a 2.5 TB shard computes to 16 hours, stored both copies meanwhile, and started
over after a restart. One damaged input failed it for good.

## Options

|Option|Verdict|
|---|---|
|Checkpoint the output, and publish at the end|Rejected: it resumes, but needs twice the space, and damage still stops it|
|Fixed key ranges, each with its own tiers|Rejected: every flush would write to thousands of ranges|
|Each range decides by itself when to merge and fold|Rejected on paper: hot ranges would fold more often, which writes more, and neighbors' LSN bounds drift apart|
|**Decide for whole levels as before, and execute by range**|Chosen: the same merges happen, so the same bytes are written|

A run has a key range. A merge first joins its input levels in the manifest, and records that all keys are unmerged. Each job then replaces the
runs of one range, and removes that range from the record. What remains of an input keeps its directory, with a narrower range. So a read needs no
notion of a merge in progress: the runs of any one key still have disjoint LSN ranges.

Ranges end at the first keys of layers, so that layers can still be reused. Paced jobs share 32 MB/s, so a second job would only add to what a
crash discards. A merge therefore runs several only with a backlog or a higher rate.

## Manifests

A shard of 5 TB has about 5,000 runs, and a flush publishes each minute.

|Option|Verdict|
|---|---|
|List all runs|Rejected: each publication grows with the shard|
|One list object for each level|Rejected: each job of a fold would rewrite the largest list|
|A log of changes|Rejected: opening a branch would read many objects|
|**A snapshot, and the difference from it**|Chosen. A new snapshot after 2√n changes makes the average publication about √n runs|

A branch with up to 128 runs has no snapshot, and opens with one read as before. Computing the difference still visits all runs in memory.

## Damage

Marking the lost changes in the output would keep levels uniform, but would make the loss permanent. A job instead leaves the damaged layer's keys and
LSNs as a run of their own, and merges the up to four parts around it. A rebuild then finds the other keys in runs that continue past its start. It reads
those at its start LSN, and is refused if their recorded horizon is later.

## Checking the output

Reading sample pages back through both versions would need the earlier runs and the object store, and would see few keys. The writer instead follows
each key's changes before and after the cleaner, and compares the chain that each pin and the horizon would replay. That covers every rewritten key
without I/O. It compares LSNs and kinds, not bytes: the model test checks those, and checksums cover the upload.

## Measurements

All ran on 4 cores of a machine with a load average near 90, in an optimized build with debug assertions.

`examples/measure` replayed 300 MB of the order workload's WAL on 100 MB, with 2 MB memory layers and 60 MB retained. The timing of flushes and the cost
sketch vary between runs, which hides any difference:

|Variant|Bytes written per WAL byte|
|---|---|
|Before|1.79, 1.80, 1.82, 1.89|
|One job for each merge|1.78, 1.81, 1.83, 1.88, 1.95|
|Jobs of 32 layers|1.89|
|Jobs of 16 layers, as by default|1.82, 1.82, 1.85|

Counted by object kind, the [index copies](layer-repair.md#the-lost-layers-other-keys) are the one certain increase: 0.16% here, and 0.10% with
32 MB memory layers. CPU time per change was 2.7–2.8 µs before and 2.6–3.0 µs after.

`examples/cold_storage.rs` folded 507 MB in jobs of 16 MB, with 30 ms for each request. One run each:

|Parallel jobs|Crashes|Read, MB|Written, MB|Seconds|Input read again for each crash and parallel job|
|---|---|---|---|---|---|
|1|0|507|507|12.0||
|1|6|576|535|13.9|11.5 MB, or 0.7 jobs|
|4|0|507|507|3.2||
|4|14|1,129|735|8.5|11.1 MB, or 0.7 jobs|

With jobs of 1 GB at 32 MB/s, 0.7 jobs compute to 22 s for each running merge. Nothing was run at that size.

## Not built

- A key's history is one unit. The commit counters change with every transaction, so their job in tier 4 can be many times the job size.
- A split starts no rewrite by itself, which would add to the written bytes. The next merge, fold or `gc` drops the other half's keys.
