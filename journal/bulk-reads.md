# Scans, vacuum and warming

## Problem

With a cache of 1/8 of the data, a scan took 2.7 times as long as on stock PostgreSQL. On separate machines with a round
trip of 4 ms, a table of 660 MB took 2.0–2.3 s to scan serially, but 6.9 s with two parallel workers and 11 s to vacuum,
with every machine idle. In a profile of a 4 GB restore, 45% of the page servers' read time was the kernel zeroing
memory for their growing caches, and demand reads took 1–3 ms meanwhile.

`benchmarks/bulk-work.sh` showed that COPY is not the gap that an earlier `pgbench -i` had suggested: it runs at stock's
speed. The worst were parallel scans (8 times stock's time) and vacuum (4 times).

## Changes

|Cause|Change|
|---|---|
|Each page of a scan or a warming entered two memory caches|Requests of 8 pages or more keep only the last block of each layer|
|Warming shared a queue of object reads with demand reads|It has its own, and a demand read never waits for one of its requests|
|A parallel worker reads a chunk and jumps. Readahead restarted, and then ran into other workers' chunks|It learns the chunk length, and requests exactly the rest of each chunk together with the first read|
|Last-written LSNs were a table of 65,536 hashes. With 512 pages of readahead, vacuum's own writes invalidate about one prefetched page in 130, and each costs a WAL flush and a wait for ingest|The last 16 writes of each cache set are exact. A fetched page is valid up to the LSN at which the server read it, not only up to the requested one|
|512 pages of readahead covered two stripes of 256 blocks|1,024 pages, and stripes of 32 blocks|

The collision rate is computed. I had first blamed vacuum's 2 MB buffer ring, but with pipelined commits its WAL flushes
do not wait for the log servers.

## Results

A table of 520 MB, a cache of 75 MB, an otherwise idle machine, alternately; milliseconds. Both builds have stripes of
256 blocks.

|Work|Stock, in all six runs|Before (`b4a998e`)|After (`71d286a`)|
|---|---|---|---|
|First vacuum|499–557|2,095, 1,959, 2,096|1,635, 1,382, 1,324|
|Parallel scan|111–129|949, 955, 978|597, 595, 566|
|Serial scan after it|247–304|497, 587, 491|807, 789, 848|
|Index build|1,063–1,367|1,823, 1,865, 1,718|1,677, 1,782, 1,551|

**The repeated scan got slower.** Before, the first scan had left the whole table rebuilt in the page servers' memory.
That helps only a table that is too large for the compute and fits in 384 MB per page server, and it evicted every other
reader's pages, so I kept the change.

Two steps by themselves, on a busy machine, three runs each:

|Step|Vacuum|Parallel scan|Serial scan|
|---|---|---|---|
|Only the server's changes|2,234, 1,883, 2,385|842, 905, 981|1,024, 987, 1,083|
|Also readahead and exact recent writes|2,034, 1,966, 1,651|964, 772, 800|1,198, 1,167, 1,118|

Those runs were not alternated, and the load rose from 105 to 158 between them. The stripe sizes were alternated:

|Stripe, blocks|Parallel scan|Serial scan, two per run|
|---|---|---|
|256|645, 582, 570|768–1,003|
|**32**|619, 623, 543|587–998|
|16|539, 651, 461|561–917|

On separate machines with 8 shards, 256, 64 and 16 blocks took 3.6, 2.7 and 2.2 s, one run each. 32 is the smallest size
at which most of PostgreSQL's 16-block reads need one server.

With all changes (`f7d4b5c`), the otherwise idle machine gave 1,483–1,842 ms for the vacuum, 506–565 for the parallel
scan, 683–796 for the serial scan and 1,804–2,001 for the index build. Stock PostgreSQL took 508–615, 104–121, 240–269
and 1,057–1,422 in the same runs.

## The limit that remains

A scan's backend spends 7.6 µs on a page, against 4.2 µs on stock PostgreSQL: it receives the page, stages it and copies
it again. With shared buffers of 19 MB, PostgreSQL also reads single blocks, each with an `fstat`. The page server spends
about 10 µs on a page that COPY filled, as it replays 61 tuples. An image would avoid that, but store the rows twice.

A parallel scan has about 2,048 chunks at any size up to 128 GB, and PostgreSQL does not reveal a worker's next chunk
(`read_stream.c` gives no advice for sequential streams). Each chunk therefore waits for one round trip, and for the redo
of its first request. That makes chunks of 32 blocks 5 times slower than on stock PostgreSQL. It shrinks as chunks grow with the
table.

## Not adopted

- Delaying mimalloc's return of memory by 30 s halved the page faults of three bulk loads, but the page servers' CPU
  time (17.3 s against 18.8 s) and the elapsed times stayed within the noise. Most faults are the caches' first growth.
- Replies are compressed whenever the server is on another host. On a link of several GB/s that costs more than it
  saves. A connection cannot see the link's load, because hundreds of them share it, so there is no automatic rule.

## A repeated scan evicted its own next pages

A remote scan took 22 to 25 µs a page, of which the backend ran for only 12 to 14. We suspected the socket buffers and the stripes.
A trace showed requests for single pages, and 900 waits in each scan of 38,400 pages. Readahead skips cached pages. The oldest
of those are the ones just ahead of a repeated scan, so its own admissions evicted them before their use, and each cost a round trip.

A model of the cache, with 96 sets and that table, gave:

|Usage that readahead gives a skipped page|Pages evicted before their use, in each scan|
|---|---|
|Unchanged|619–931|
|At least 1|0–75|
|**At least 2**|0|

`page-costs.sh` alternated the builds on 16 cores, with TLS and 0.5 ms round trips. A page took 21.3, 26.5 and 22.1 µs before, and
9.2, 9.1 and 9.7 after. Stock PostgreSQL took 6.9 to 7.3 from memory. A first scan never had these waits.

Copying the skipped pages into the backend would make that exact, but each copy would need a check against later writes.
