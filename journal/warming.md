# Warming a 4 GB cache in 3 seconds

## Problem

With a 4 GB hot set, a restore reached full speed after 5.3 s in one run. A timeline in steps of 250 ms showed where the
time went. The server ran after 0.3 s, reads moved to it at the 3 s limit, and they then ran at 10 to 30% of their rate,
with a median of 1 to 3 ms, until the last page had arrived at 6.1 s. So the time to full speed is the time to load
about 525,000 pages, and demand reads were queueing behind that load.

"Busy" below means a 32-core virtual machine at a load average of 25 to 160, and "quiet" one that ran nothing else.

## Roofline

|Work for each page|CPU, µs (busy machine, after the changes)|
|---|---|
|Page server: read the disk cache, decompress, redo, send|16.4, of which 3.0 in `pread` and 2.4 in `send`|
|Agent: receive, validate, store|15.7, of which 8.5 in `pwrite` to new memory and 1.0 in `recv`|

That is 17 core-seconds for 4 GB. With 9 connections, each a thread at either end, the load takes at least 0.95 s. The
server's start and the hot set's two object requests add about 0.2 s. More connections would shorten it, but the parent and
its clients already use 12 of the 32 cores.

## Changes

|Before|Evidence|Now|
|---|---|---|
|Page servers kept every warmed block in their memory cache|45% of their read threads' samples were the kernel zeroing new memory|Bulk reads bypass that cache, and run at low priority|
|Each of 8 threads read from all servers, in chunks of 2,048 pages, and drained its requests after each chunk|Reading the code: one slow server or object read stalls a thread, and it connects to the servers in turn|A stream has one server and always 2,048 pages requested|
|Requests of 64 pages|-|256|
|Warming ran at the log writers' priority|-|Niceness 10|
|A restore could be placed on its source's host|On separate machines it then received 125 MB/s instead of 260 to 310, and reads were not at full speed after 25 s|That host is the last choice|
|A swap's replacement loaded as fast as 4 threads could|-|800 MB/s at most|

The first four were measured only together, with the other changes between the two commits. On the quiet machine, three
alternating rounds of two restores each (`WARMING_WAITS="default default" DURATION=6s benchmarks/restore.sh`):

|Measure|`97e2122`|`d9780d4`|
|---|---|---|
|Time to full speed, s|3.92, 2.62, 2.98, 2.89, 2.75, 2.80|2.37, 2.36, 2.02, 2.20, 2.08, 2.21|
|Warming, s|4.17, 2.50, 2.77, 2.73, 2.62, 2.65|2.24, 2.16, 1.89, 2.09, 1.96, 1.95|
|Parent's worst second, %|98.7, 99.0, 99.0, 99.0, 99.0, 98.9|98.9, 99.0, 99.2, 96.5, 98.3, 98.8|
|Parent's commit p99, ms|7.5, 6.2, 7.1, 6.9, 6.2, 6.8|5.6, 4.9, 5.3, 6.1, 5.0, 8.0|
|Its control|11.0, 4.4, 23.7, 5.6, 11.8, 3.1|4.0, 4.1, 3.5, 5.5, 3.6, 3.8|

The median fell to 0.77 of the old one. The old code was much closer to the target here than in the single earlier run,
so part of those 5.3 s was a noisy host.

Warming still takes twice its roofline. On the busy machine the agent's threads were the limit: each ran for 1.0 s and
waited 0.5 s for a core, while the page servers' ran for 0.8 s and slept for the rest. There, two restores under write
load still needed 5.8 and 5.9 s, and a later one 4.0 s. Low priority means that a saturated machine warms slowly.

Niceness probably does little on one machine. Linux's autogroups give every session an equal share, and each node and each
backend is a session. It orders the threads within the agent and within a page server.

## Huge pages for the cache: rejected

Half of the agent's time is the kernel allocating 4 kB pages. `MADV_COLLAPSE` gives a `memfd` huge pages whatever
`shmem_enabled` says. A C program filled 16 files with random 8 kB writes from 8 threads (busy machine, CPU µs a page):

|Pages|1 GB, memory that was just freed|4 GB, after 8 idle seconds|Freeing, ms per GB|
|---|---|---|---|
|Small|5.4, 6.1|5.8, 5.5, 19.0|230 to 340|
|Small, after `fallocate`|8.3, 7.3|||
|Huge|32.6 (the first use), 3.5|28.1, 31.6, 20.2|5 to 11|

We had expected a clear gain. But this virtual machine reports every free 2 MB block to its host, which takes the memory
back, and the first touch then faults in the host. Small pages come from fragments that are too small to report, until
those run out. So huge pages would save 2 to 3 µs a page on hardware and cost up to 25 µs on such a machine, where 4 GB
would take 1.5 s longer. They also need a layout in which a partly filled cache occupies a prefix of its files. Only the
C program was run, not a server with that layout.

## Sharing pages between the servers of a host: rejected

A page may be shared only if it is pure redo output. One that PostgreSQL wrote carries hint bits of later commits, which
would bring the mistake back. To see how many pages stay pure, a restored 1 GB database served only reads for 11 s:

|Pages in `shared_buffers`|Count|Dirty|
|---|---|---|
|Tables|82,699|82,651|
|Indexes|13,359|12|

Redo sets no hint bits, so the first read dirties nearly every table page that is not frozen. At most 14% of this hot set
could be shared, and nothing from a parent that wrote its own data. Keeping a second, pure copy would double the memory.
Clearing the hints instead is unsafe, because frozen tuples and aborted locks use the same bits. A restore also avoids its
parent's host now, so there is usually nothing to share with.

## Memory for a replacement's cache

On separate machines, a swap from host A to B and back within 10 s put a 6 GB cache on disk, with 300 MB/s of writeback
and no message. The first server was still retiring and held the budget. Waiting for it would not help a swap within one
host, where it retires only afterwards. A server now shares the reservation of its branch's previous server, and a cache
that goes to disk logs a warning.
