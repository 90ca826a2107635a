# Layers, indexes and caches

## Problem

A shard of 2.5 TB with 30 days of history has about 40 runs and 300 million pages. A cold page must cost one round of
object reads, opening a branch a constant number, and a cached page under 20 µs.

Unless stated otherwise, times are from a machine with 32 cores and a load average of 45–100. They compare variants that
ran at the same moment, and differences under 20% mean nothing. Byte counts do not depend on load.

## Exact indexes instead of filters

The starting design had a filter per layer. A filter says that a run may hold a key. For one round, the reader must also
know where the chain ends, or it fetches a block from every run that ever changed the page. So the index needs a flag per
key, and then it is an exact key set. Keys are clustered block numbers, so that costs 16 bits for the low half of the
block number and one for the flag. A binary fuse filter takes 9 bits and would still need the index behind it. I built
only the index.

On the order workload, a flushed run of 67 MB has 142 kB of indexes in memory, and a tier-1 run of 524 MB has 705 kB.

A key's history continues in another block only at an image, so a read needs one block per run. The first index had 16
bytes per block, with the block's first LSN. Only continuation blocks need that LSN, and the others now take 6 bytes.

A manifest that listed layers would have about 60,000 entries and be rewritten by each flush. It lists runs instead
([or their changes](range-compaction.md#manifests)), and
each run has a directory object. That makes a completely cold read three rounds instead of two.

## Block size and codec

Stored size after 2,500 MB of WAL with 1,500 MB retained:

|Variant|Stored|Without history|Read at any LSN|
|---|---|---|---|
|16 kB blocks, LZ4|1,807 MB|1,351 MB|26.6 µs|
|**8 kB blocks, LZ4**|1,903 MB|1,386 MB|21.6 µs|
|8 kB blocks, zstd after compaction|1,640 MB|1,264 MB|not comparable: the load changed|
|16 kB blocks, zstd everywhere|||38.4 µs|

The read times are from one earlier side-by-side run, with the first image rule. 8 kB blocks cost 5% more bytes, and a
read of an image decompresses one page instead of two. zstd is kept as `compact_with_zstd`.

## Read path

My estimate for a cached read over a dozen runs was 3–5 µs. The first measurement, on a synthetic workload whose blocks
did not fit in memory, was 20–37 µs. The profile had no single cause: `malloc` 11%, LZ4 5%, and cache misses in the two
binary searches of each index 6%, of a run that included ingest.

|Change|Before|After|
|---|---|---|
|mimalloc instead of glibc `malloc`, in the benchmark: skewed reads, two passes|27.0 and 15.7 µs|19.8 and 12.0 µs|
|Cache of rebuilt pages: second pass of the same reads|22.0 µs|10.6 µs|
|Caching a page after 16 replayed changes, not only after two blocks: repeated reads|8.7–12.4 µs|3.6–9.4 µs|
|Ancestor summary: depth 100 relative to depth 1|3.5–5.9 times|1.0–1.07 times|

The third row compares runs at different times. The summary and the page cache were measured together; on the order
workload, where few reads repeat, depth 100 took 21.1 µs and depth 1 took 19.7 µs.

Each ancestor cost about 250 ns, even if it had nothing for the page. What a branch inherits never changes, so one map
from key to the ancestors that changed it replaces the walk. Large ancestors are left out of it and always visited.

The page cache had two traps. Cleanup can drop a deletion together with everything that it hid, so a cached page from
below the horizon must not be used as a base. And after a rebuild from the log, the cache holds pages from LSNs that
ingest has not reached again: ingest built an image from one and applied a delta twice. I found the second by reading,
and a test failed until a rewind changed the branch's cache identifier.

## Disk cache

It is one unnamed file of 64 kB slots, and is lost at a restart. Persisting it would need a crash-safe table; a
restarted server preloads instead.

Its writeback can stall a log server on the same disk. The worst `fdatasync` of 8 kB while 1 GB was written, three runs:

|Cache writes|Worst `fdatasync`|Time for 1 GB|
|---|---|---|
|Buffered, written back at once|135–302 ms|1.1–1.8 s|
|`sync_file_range` after each MB|27–54 ms|1.7–2.1 s|
|`fdatasync` after each MB|15–19 ms|1.9–2.6 s|

I did not add pacing. It forces every short-lived layer to the disk and ties flushes to its speed, to help a layout that
production should avoid. The documentation asks for separate disks.

## Cold reads

`examples/cold_storage.rs` reads 512 MB of random pages with one delta each, from a store with 30 ms of latency and no bandwidth limit. Three alternating
runs on 4 cores of a busy machine:

|Read|Without|With|
|---|---|---|
|Point read, and a preload of the index copies|1.96–2.00 rounds, 62–64 ms|1.00 rounds, 32 ms|
|Scan with 8 MB in flight, and readahead|127–128 MB/s|436, 646 and 934 MB/s, with no more bytes read|

Reading whole layers ahead would also fetch history and superseded images. The readahead instead walks the indexes for the next keys as a read
does, and requests only those blocks. Its first version loaded the missing indexes batch by batch. Without preloaded indexes it reached 283–292 MB/s,
and the scan overtook it and fetched 17% of the bytes twice. It now loads them in one round. That change was not measured apart from the preload.
