# The compute's page cache and read path

Unless stated otherwise, figures are from a 32-core machine at a load average of 90 to 105, so they are the backend's CPU time, which varied
by about 15% between runs.

## Structure

|Choice|Alternative|Reason|
|---|---|---|
|32-way sets, each with a lock and a clock|One hash table with an LRU list|No global lock or list that a killed process could leave half-changed. Every per-page rule runs under one lock.|
|`pread` and `pwrite` on 16 files|One mapped file|A full disk is an error and not `SIGBUS`, hundreds of backends need no page tables for it, and Linux serializes writes to one file.|
|`io_method=sync`, with the shim's own prefetch|PostgreSQL's I/O workers|A miss involves no second process, and a few workers would bound the reads in flight.|
|The fetcher forgets the requests of a failed connection|A retry queue|The caller asks again for what it still lacks, so no reply can outlive its connection.|

In a profile of random reads that miss, over two thirds of the backend's time was in the kernel, mostly in sending and
waking up. Storing the page took 4%.

## Scans

A serial scan of 640 MB with 96 MB of cache in all, four alternating runs for each row:

|Version|Backend CPU, ms|The version before staging, in the same runs|
|---|---|---|
|Readahead staged in the backend, and mostly not cached|755–1,024|776–950|
|Also reusing the staging buffers, and counting spill files|518–671|958–1,119|

The first profile had 28% of the time in writing readahead to the cache and reading it back, which also displaced the
hot set. Removing that gained nothing at first. The second profile showed why. Freeing each staged page made glibc
return the memory after every reply (14% in page faults). And an earlier `CREATE TABLE AS` had set 41% of the hashed
"has spilled" flags, so the scan made 33,594 failing `open` calls (12%). The two fixes were measured only together.

A full set admits one scan page in 16. Admitting none would keep a table that is only ever scanned out of the cache for
good.

## Bulk writes

`CREATE TABLE AS` of 1.5 million rows spent 7% in `open` and 5% in testing XIDs, because its rows have a non-zero
command ID. Keeping the last spill file open and remembering the last XID's answer gave 860–1,137 ms against
1,054–1,407 ms in one series. A second series showed no difference beyond its noise (911–1,530 against 1,013–1,353).

In a `COPY`, 28% of the wait-event samples were in WAL writes. The load filled the WAL buffers between the WAL writer's
rounds, and the backend then captured and wrote its WAL page by page. Each extension of a relation now wakes the WAL
writer if 1 MB is waiting. Four alternating runs, on tmpfs:

|Work|Before|After|
|---|---|---|
|`COPY` of 2 million rows, elapsed|1.38, 0.97, 1.15, 0.86 s|0.98, 0.82, 0.89, 0.96 s|
|`CREATE TABLE AS`, backend CPU|925, 1,088, 848, 845 ms|676, 709, 641, 822 ms|

## Against stock PostgreSQL

One run of `benchmarks/data-path.sh` at scale 100, on a machine that ran nothing else but had a noisy host. It predates
the WAL writer change and pipelining by default. Stock PostgreSQL has all of the data in memory.

|Work|Stock|Branchline|
|---|---|---|
|Load, vacuum, primary key|6.6, 0.2, 2.3 s|11.5, 0.3, 3.2 s|
|Parallel scan, cached|293 ms|351 ms|
|Serial scan, cache 1/8 of the data|779 ms|2,132 ms|
|Index build, cache 1/8 of the data|2,459 ms|5,161 ms|
|New connection and one query, p50|1.7 ms|1.6 ms|

The serial scan takes 13 µs for each page, about twice the backend's CPU time in the runs above. The rest is waiting for
the page server, which was not profiled.

## Placeholders

A 40 TB relation has 40,000 segment files. Creating each on first use only moves that cost to the first query, because
PostgreSQL opens every segment to learn the size. Hard links to one inode would still fill the directory, which every
promotion lists. So the full segments in the middle have no directory entry: `open` and `stat` go to one shared 1 GB
placeholder. A listing or a truncation creates the real ones first. The listings that the postmaster and the startup
process make for temporary and unlogged relations are exempt. server-start.md extends this to whole relations.

## Failures of the cache's disk

Reads and writes that fail were handled from the start. Writing cluster tests for them showed a case that reports no
error. A buffered write succeeds, its writeback fails, the kernel drops the page, and the next read returns what the disk
held before. In a cache slot that is a valid page of another block, or an older version, so PostgreSQL would accept it.

|Option|Verdict|
|---|---|
|Reject all-zero pages, which are never cached|Catches holes only|
|`fsync` the cache files to collect errors|Disk traffic, and a window between the failure and the call|
|A CRC-32C for each slot, in shared memory (chosen)|0.9% of the warming threads' samples, or 0.15 µs a page|

It is on for caches in memory too, so there is one code path. PostgreSQL may set a hint bit while the page is being
written. The checksum then fails, which costs one fetch.

The test for a full disk uses `RLIMIT_FSIZE`, which needs no mount and also fails overwrites of cached pages.

With the checksum's comparison removed, the test that restores older cache files returned the previous version of all
12,000 rows and no error. With the last-written LSN replaced by the start LSN, its cluster test read an old row.

## Hits without system calls

A hit made an `fstat` and a `pread`, where stock PostgreSQL makes one `pread`.

|Option|Verdict|
|---|---|
|Map all cache files|A failing disk would raise `SIGBUS`. With small pages, 200 backends would need up to 400 MB of page tables for each GB|
|Allocate huge pages at the start|Every server would take its whole budget at once, and warming would pay for first touches (warming.md)|
|Order the files by way, and give their used prefix huge pages after warming (chosen)|Only that prefix is mapped in use. A backend that had scanned 400 MB had 144 kB of page tables|
|Relation sizes in shared memory|A second copy of what the placeholders hold|
|Each descriptor remembers its size until any file is truncated (chosen)|One shared counter|

|On a machine with a load average of 140, alternately|Before|After|
|---|---|---|
|`pg_prewarm` in `read` mode, CPU µs a page|4.7, 4.0, 4.8|2.7, 2.0, 1.6|
|Skewed look-ups by key, 8 clients, CPU µs|17.2, 15.8, 16.6|14.7, 15.4, 13.8|
|`fstat` and `pread` calls for 10,000 random reads, half of them from shared buffers|4,788 and 4,788|Under 200, and 487|

The two changes were not timed apart. In `benchmarks/page-costs.sh`, random reads with their SQL took 1.05 to 1.3 times stock's
CPU time, and 1.0 to 1.3 on 204a753. Scans took 0.73 to 0.98 times, and 0.82 to 0.97.
