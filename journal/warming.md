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

## The last measurement was worse

Commit `6179616` ran once more on the quiet machine, without the old commit beside it:

|Database; hot set|Time to full speed, s|Load, s|Parent's worst second, %|Its p99 over the control's|Seconds that the cores waited for the host|
|---|---|---|---|---|---|
|1 GB; 1.1 to 1.4 GB|0.79, 1.20, 1.05|0.55, 0.71, 0.76|99.4, 99.4, 99.2|1.5, 1.5, 1.6|51|
|4 GB; 4.3 to 4.8 GB|5.04, 3.37, 3.39|5.3, 3.9, 3.9|98.0, 99.0, 94.9|2.1, 1.2, 1.2|211|
|16 GB; 4.8 GB|4.35, 2.67, 3.15|4.5, 2.4, 2.9|88.3, 89.2, 88.0|2.0, 1.6, 2.2|3|
|4 GB, with page servers' disk caches of 256 MB|4.47, over 11.6, 7.35|5.1, 8.6, 8.1|96.4, 95.7, 99.2|1.6, 1.7, 1.6|6|

The 4 GB runs had a starved host: its wait was 0.6 to 13 s in each round of the comparison above. So they neither confirm
nor exclude a regression after `d9780d4`. Since then, a restored server also allocates huge pages for `shared_buffers`
while it warms, and stripes are smaller. In the second run with small disk caches, the traffic ended 12.6 s after the
restore began, before a second at full speed.

At 16 GB the parent dips in all three runs, with controls of 98.3% or more. This was not profiled. That parent's data
far exceeds its cache, so its own reads from the page servers are the first suspect.

## Routing before or after warming

`--max-warming-wait` selects either. They alternated three times in the 4 GB runs above:

|Wait|Reads are correct after, s|Time to full speed, s|Parent's worst second, %|Its p99 over the control's|
|---|---|---|---|---|
|3 s|3.36, 3.37, 3.39|5.04, 3.37, 3.39|98.0, 99.0, 94.9|2.1, 1.2, 1.2|
|0 s|0.31, 0.42, 0.27|1.97, 4.42, 1.79|97.3, 95.1, 99.0|2.0, 2.3, 1.8|

We had expected routing first to delay full speed. It was sooner in two of three runs, before the load had finished, since
demand reads fetch exactly the pages that matter. Its price shows in a timeline from the busy machine: reads ran at 22 to
45% of their rate for 2.5 s, with a median of 0.4 to 0.9 ms instead of 0.26. The old code's median behind warming was 1.2 to
2.9 ms, in another run.

On separate machines with 50 GB, one run each, the default wait reached full speed after 20.4 s with a worst second of 7%
for the reads. A wait of 60 s took 22.1 s, with 55%.

So the order hardly moves the time to full speed. It trades seconds of wrong reads against seconds of slow ones, which only
the operator can weigh. The default stays at 3 s: a small hot set is then loaded before any read moves, and a large one delays
correct answers by no more than that. warming-window.md later changed it to none.

## The limit on separate machines

Those two restores took 1.35 and 1.6 times the network's bound, of 15.1 and 13.7 s. Earlier ones, at `d9780d4` with a
saturated parent, warmed in 26 and 23 s against a bound of 13 s, and in 52 s with a page server lost. The largest cost on the
new server's host was the first touch of the cache's memory, at 16% of the machine. Decompression took 2.7%, and 32% was idle.
More streams might use that idle time, and memory that the agent touches in advance would avoid the cost. Neither was tried.

Reads also stopped around the route change, for 0.9 to 1.85 s in the earlier restores and for 0.22 s in a later one. The
cause was not found. Each new backend connects to the page servers one after another, over a link that warming fills.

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

## Priority after a restore

Warming ran at nice 10 on both sides, below the backends, although a warmed page costs a fraction of the miss that it prevents. A
restore's or failover's now has the priority of the backends and their reads. Beside 48 saturating readers, 450 MB loaded in 1.06
and 1.11 s, against 1.59 s in one run before, on a machine with a load average of 140. Over 0.5 ms links it took 1.3 to 1.7 s, against
1.6 and 3.0 s on 204a753. Both comparisons include the changes to compression and copies. The effect on the parent was not measured.
