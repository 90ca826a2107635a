# Page images, compaction and cleanup

## Problem

Three targets pull against each other: a page with 100,000 updates must read like one with 10, the object store may take
5 bytes per WAL byte at any database size, and it may keep the logical size plus three times the retained WAL.

## Where images are made

|Stage|Sees|Why it is not enough alone|
|---|---|---|
|Ingest|One memory layer|It cannot wait for a base in the object store|
|Flush|One memory layer, and a cost carried from earlier flushes|Reads of the memory layer come first|
|Merge|Several runs|Recent runs are read most, and are not merged yet|

All three make images. An image replaces the delta that crosses the threshold, so ingest's images are not made again.

The pages of a hot set get a few deltas per flush, and never cross the threshold within one run. Looking each flushed key
up in the older runs would cost more than the flush. A fixed table of 4-byte slots carries the cost instead. Colliding
keys subtract from each other, as in a heavy-hitter sketch, because plain replacement would let each flush's cold keys
evict the warm ones. Errors only postpone an image.

## Threshold

I first tuned on synthetic deltas, which hid the main effect. Recorded WAL of the order workload (400 MB loaded, 2,500 MB
of traffic, 1,500 MB retained, 4 MB memory layers, 16 kB blocks) gave:

|Rule|Written per WAL byte|Stored|
|---|---|---|
|4 kB|2.64|2,159 MB|
|8 kB|2.73|2,177 MB|
|16 kB|1.48|1,643 MB|
|**8 kB, and 16 kB after a page's initialization**|1.99|1,807 MB|

At 8 kB, every heap page got one image just as its inserts filled it, which stored its rows twice. I had expected
compression to remove the repeat, but a block can end just before an image, which separates the two. 4 kB was no worse,
probably because smaller chains share a block with their image more often. 16 kB everywhere is cheaper still, but doubles
the replay for hot pages: 8.6–11.1 µs against 6.9–8.1 µs. The write target has room, so reads decided.

In the store alone, a page with 100,000 updates typically takes 4–9 µs and one with 10 about 1 µs. Through the page protocol
on loopback they take 17–19 µs and 13–14 µs, which is the figure that the target is checked against. Reaching a factor of
two without the round trip would take an image every few deltas.

### A wider comparison

`WAL_MB=1200 benchmarks/page-store.sh`: 400 MB loaded, 600 MB of WAL retained, 16 MB memory layers. One run each on a
busy machine, so the byte counts are reliable and the times only show trends. A new page gets twice the threshold.

|Threshold|Written per WAL byte|Stored, MB|CPU per change, µs|Read at the head, µs|At any LSN, µs|Page with 100,000 updates, µs|
|---|---|---|---|---|---|---|
|2 kB|2.57|1,021|5.5|17.6|37.9|8.4|
|4 kB|2.11|1,037|4.7|14.5|47.9|16.3|
|**8 kB**|1.44|1,007|1.4|16.2|36.8|8.4|
|16 kB|1.17|936|1.2|16.7|39.9|23.0|
|32 kB|1.01|892|1.2|19.9|46.5|33.2|

Below 8 kB nothing is gained: a value's own length is the least allowance, so hot pages get no more images, while flushes
rebuild many pages for nothing. 16 kB writes 19% and stores 7% fewer bytes, but takes a hot page past the 20 µs target.
A typical read hardly depends on the threshold, because its time goes to finding blocks and not to redo. 8 kB stays.

## Tiers

Tiers count merges, not bytes, and stop at 4, so a change is written at most five times before a fold. A fan-in of 4 gave
at most 15 runs and 3.53 bytes written; 8 gave 21 runs and 2.73.

A merge keeps a layer if no other input has a key in its range. I added that for bulk loads, and it matters more for
ordinary traffic: with the final image rule, merges and folds kept 2,094 MB instead of rewriting them, in a replay that
wrote about 2.0 bytes per WAL byte.

My first amplification figures were wrong. The replay outran compaction, which left 48 runs unmerged, and the result
varied with the machine's load. The benchmark now waits for merges. The same could happen in a bulk load, so flushes now
slow down while more than four merges of the lowest tiers are pending. The delay is limited to 2 s each, so that a merge
that fails on a damaged layer does not stop ingest.

With one flush at a time, ingest of synthetic deltas waited for it 14 times at 1.0 million per second. Parallel flushes
gave 4 waits and 1.7 million, on a busy machine.

## Folding into the base

For uniform updates, write and space targets conflict. Folding garbage G into a base B writes B / G per byte reclaimed,
and until then B + G is stored. Keeping the space target with a short retention needs a small G, and then writes grow with
the database. I fold at G = B, which keeps writes constant. With the measured compression, the space target then holds for
any update pattern if the retained WAL is at least a third of the logical size, as in the 40 TB case. It held in all four
cluster runs. `gc` folds on demand.

Size-doubling tiers below the horizon were rejected on paper: their amplification grows with the logarithm of the base.

Bytes alone do not show a dropped table or a released pin. The estimate adds the partitions that a range deletion covers,
and the released share of what the last fold kept for pins.

Merges and folds are divided [by key range](range-compaction.md).
