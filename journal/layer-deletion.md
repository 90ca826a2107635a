# Deleting layers safely

## Problem

A layer can be named by a manifest that is still being published, by a fenced owner that has not noticed, by a reader in
flight, and after a split by two shards.

## Design

One invariant carries all cases: a manifest names only objects that its predecessor names, and new objects of its own
shard and generation. Once a confirmed manifest has dropped an object, no later one of that shard can name it.

|Option for shared layers after a split|Verdict|
|---|---|
|Reference counts in etcd|Rejected: a million keys, and a transaction per merge|
|Copy the layers at the split|Rejected: a split must move no data|
|**Only the orphan scan deletes a retired shard's objects, after reading every shard's manifest**|Chosen: no new state, and the space returns within an hour|

The scan cannot know of the other half's readers. A read whose fetch fails therefore starts again if its run has left the
view.

Publication is a compare-and-swap on the previous manifest, not only a check of the generation. Otherwise a request that
timed out could take effect after its successor, and bring back a manifest whose layers are deleted.

Runs enter the view before they are published. Waiting for publication would be simpler, but an etcd outage would then
fill the memory layers and stop ingest.

## What the model test found

The test drives the production pin transactions and several shards, with crashes and ambiguous failures before and after
each object-store or registry call. Fenced owners keep running, and half are paused in the middle of a publication or
deletion. Each read is compared with a replay of the log.

|Finding|Fix|
|---|---|
|The flush task spun forever after its branch closed|It had ignored the cancellation inside a timeout|
|The compaction task did the same, in about one run in four|It reserved a merge whose task was dropped at once|
|A missing layer was reported as corruption, in about one run in 20|It matched a fenced owner whose successor had deleted the layer. An owner now checks the registry before it reports corruption, and the model no longer tolerates that error from stale owners|

It found no wrong page, also in a run of seeds 1000 to 1999, and 10 million mutated inputs for each decoder caused no
panic. To show that the model can fail, two defects are seeded in every run of the suite: a branch creation that does
not require an unchanged horizon, and a cleanup that is given no pins. Both end in a refused read of a live branch,
because the store records its horizon and pins and never guesses below them.

I also removed nine guards from the store, one at a time. The default 16 seeds caught seven: deletion before publication,
deletion of a layer from before a split, a cached page from below the horizon, a summary without range deletions, a
dropped deletion that a pin needs, and two conditions for reusing a layer. An image that ignored a range deletion showed
only in a run with a seeded defect, and now has its own test. The ninth, an orphan scan that also considers later
generations, changes nothing, because the scan publishes a manifest before it deletes and is fenced there.

A seed fixes the steps but not the interleaving of background threads, so a failure may need several runs of its seed. A
deterministic executor would need merges to run as tasks instead of on blocking threads.

A separate test found that a disk-cache slot whose read failed stayed mapped, and so was never written again.

## Rebuilding

A damaged run is rebuilt by discarding it and everything after it, then ingesting again. Replacing only that run would
keep the later ones, but needs a second ingest path. The first version had no guard, and one bad block in the oldest run
would have discarded the whole shard. The caller now passes the start of the archived WAL, and an earlier run is left in
place.

A manifest cannot be rebuilt that way. Reconstructing one from the run directories must tell gaps, temporary runs and
the other half's runs apart, and a mistake there is a wrong page. It is stored twice instead.
