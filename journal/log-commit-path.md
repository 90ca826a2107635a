# The log's commit path

## Roofline

A commit needs one round trip and the faster two of three `fdatasync` calls. It has three thread wake-ups between the
append and the callback's return: the server's connection thread, the same thread after its I/O, and the writer's I/O
thread. The appending thread sends by itself, and the thread that reads an append also writes it. An async runtime would
add a hand-off to a blocking thread and one back.

All figures here are from a shared 32-core machine at a load average of 60 to 100, unless they say otherwise. They are
ratios from interleaved runs, not absolute costs.

## How to write the journal

A small C program wrote 2,800 bytes at a time in each way, in rotation, 2,000 times. Two runs:

|Method|Median latency, µs|CPU time, µs|
|---|---|---|
|Append, `fdatasync`|1,230; 710|215; 198|
|Preallocated with one 8 MB write (the first version)|980; 553|226; 197|
|The same, page cache dropped|1,021; 649|182; 163|
|Preallocated with 4 kB writes (chosen)|813; 459|141; 124|
|`O_DIRECT`, `fdatasync`|763; 439|135; 121|
|`O_DIRECT` and `O_DSYNC`|654; 436|126; 116|

The first version saved no CPU time over plain appends. The guess was large folios: one large write gives the file large
page cache folios, and ext4 visits every block of a folio for each small write. A profile of three log servers under the
order workload agreed, with 15% of their time in `ext4_block_write_begin`, `mpage_process_page_bufs` and
`ext4_bio_write_folio`. Small writes cut the CPU time of a flush by 37%, and its latency by 17%.

`O_DIRECT` would save another 7 to 11% of that CPU time. It was not built: subscribers and the archiver read the journal
from the page cache, so it would need a cache of its own.

In the same profile, 75% of the time was in the kernel. Compression took about 5%, filtering for three shards 3% and
decoding 2%. The number of flushes decides the cost, not the work for each record.

## Batching the third replica

Only two flushes are on a commit's path. A replica that is behind the quorum therefore gets chunks at most every 2 ms.
The rule has no roles: if one of the faster two stalls, it becomes the one that is behind.

|Run|Every chunk at once: p50, CPU for each commit|Batched|
|---|---|---|
|1|481 µs, 434 µs|413 µs, 366 µs|
|2|402 µs, 333 µs|417 µs, 387 µs|
|3|459 µs, 444 µs|468 µs, 464 µs|
|4|543 µs, 588 µs|459 µs, 410 µs|

With one commit in flight on the busy machine, the difference is within the noise. The change first had a cost: a writer
that released its log left the last commits unsent to that replica, where a standby could wait for them.

## Compression on the wire

One 8 MB journal segment of the order workload compresses 1.44 times with LZ4 in 4 kB blocks, 1.52 times in 256 kB
blocks, and 1.83 times with zstd at level 1, which the archive uses. At 12,000 TPS a writer sends an estimated 48 MB/s in all,
which a 1 Gbit/s link carries. Appends are therefore not compressed. A bulk load on such a link would gain up to half.

## Where the time goes

`examples/log_benchmark.rs` with its journals on tmpfs, in the development profile, at a load average of 125, one run:

|Measure|Result|
|---|---|
|Commit, one in flight|p50 80 µs, p99 169 µs|
|300 idle writers with their three servers|0.19 cores|
|Bulk append, and a subscription beside it|253 MB/s|
|Archiving, with 200 ms for each upload|176 MB/s|
|Time to LSN in the journal|p50 40 µs, without etcd's three reads|
|Time or XID to LSN in a 512 MB archive, with 25 ms for each read|80 ms cold; 0.35 ms warm for a time|

So the software adds about 80 µs to a commit, and the rest is the disk. On one machine the three servers share it: on
the real disk, `fdatasync` had a median of 273 µs alone and 413 µs when three ran at once, and a commit 506 µs. Archiving
is slower than appending, because one thread compresses a branch's WAL. A long bulk load at full speed therefore fills
the journal and then waits for the archive.
