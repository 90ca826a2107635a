# The dip after a swap's pause

## Problem

The pause was 13 ms, yet the worst second of 20 swaps was 90.3%, and 68.5% with a 4 GB hot set. Commit p99 afterwards
was 2.3 times the control's. Between machines, one swap held connections for 61 ms, and then nothing committed for 473 ms.

Three tools found the causes: `bench run --timeline-file` beside the agents' logs, a profile of the first 100 ms after the
switch beside 100 ms two seconds later, and `pg_stat_activity` sampled every 8 ms on the standby, through its promotion.
All runs here had 12,000 TPS and 202 connections, on 32 cores with a load average of 60 to 150 from other work, unless they
say otherwise.

## Page tables

Every backend has its own page tables for the shared buffers. A forked process that touches 512 MB of shared memory at
random, one run each:

|Pages|Faults|Its exit|Freeing the memory|
|---|---|---|---|
|4 kB|55 ms|85 ms|156 ms|
|4 kB, mapped in advance with `MADV_POPULATE_READ`|78 ms|33 ms|141 ms|
|2 MB|0.7 to 4.7 ms|0.3 to 0.5 ms|3 ms|

Times 200 backends, that is 11 s of CPU on the new server and as much on the old one.

|Option|Verdict|
|---|---|
|Map the pages in each spare backend|The same CPU, only earlier, and in proportion to connections times buffers|
|`vm.nr_hugepages`, or `shmem_enabled`|Works, but needs root and a reservation on every host|
|`MADV_COLLAPSE`|Chosen. It ignores `shmem_enabled`, but needs an aligned mapping, so the shim replaces `mmap`|

Five swaps in one run with a 1 GB cache, of which the first two had small pages:

|Pages|Worst second|p99 in the next 6 s (control 5.1 ms)|
|---|---|---|
|4 kB|96.5%, 96.2%|9.5, 13.5 ms|
|2 MB|96.9%, 97.4%, 98.1%|6.7, 6.3, 7.2 ms|

Three things went wrong first:

- Collapsing the memory of a server with 200 active backends took 4.3 s instead of 0.3 s, and raised its p99 to 24 ms.
  A busy server now collapses only what it has not touched.
- The first refusal ended the whole allocation. With fragmented memory that happened, and that swap's worst second was
  86.9%. Each page is now tried by itself, and again 20 ms later.
- Allocating at every start would commit the shared buffers of 300 idle databases. It waits until an eighth is in use.

## The cache evicted its hottest pages first

With huge pages, the 4 GB case still stalled for 50 to 290 ms right after the gateways resumed. We suspected
backpressure, the new epoch's first appends, and the promotion's checkpoint. The samples showed 198 backends waiting for
one other backend's page read.

Warming loads the hottest pages first, so they take the first way of each cache set, and the clock hand started there.
A standby never reads what only queries need, such as catalogs and upper index pages. Once the cache was full, replay's
first new pages evicted exactly those. Replay missed its own hot pages too, and ran 0.1 to 2 s behind, so the swap also
took longer. The hand now moves the other way, which is a change of two lines.

A 4 GB database with a 6 GB cache. Page servers had 512 MB of disk cache each, so a miss often read the object store:

|Sweep|Worst second|Longest pause, ms|Whole swap, s|
|---|---|---|---|
|From the first way|98.6%, 70.2%, 90.4%|13, 294, 95|10.9, 18.5, 24.6|
|From the last way|98.4%, 98.1%, 97.0%, 96.5%|12, 10, 17, 22|11.4, 11.0, 10.4, 10.7|

The second build also had other changes to the log and the page servers. The samples no longer showed
the common wait. A standby that waits until its replay has turned over the whole cache still loses those pages.

## Handshakes

In the first 100 ms, the page servers' read threads had a fifth as many samples as PostgreSQL, because 200 backends each
opened three connections. Between machines each also costs a TLS handshake. Spare backends now connect in advance. This
was not measured by itself.

## What remains

In those 100 ms PostgreSQL used about 60% more CPU than later: the backlog of the pause, private page faults, and the
first custom plans. A standby can plan a write but cannot execute it. With huge pages, the timelines showed no dip at the
old server's exit.

## On a quiet machine

`SIZE=4GB CACHE_SIZE=6GB SWAP_COUNT=1 DURATION=10s benchmarks/swap.sh`, alternated. 2324bcd has none of the changes
above, and ddab0f1 has all of them, besides other work on the commit path and the page servers.

|Commit|Worst second|Its control|p99 afterwards, ms|Its control|
|---|---|---|---|---|
|2324bcd|96.0%, 96.7%, 97.5%|96.4%, 98.2%, 98.4%|9.5, 7.8, 7.7|16.9, 10.0, 10.5|
|ddab0f1|97.3%, 97.8%, 97.7%|99.1%, 99.2%, 99.3%|5.0, 5.2, 4.7|4.5, 4.5, 4.6|

So the old 68.5% was already gone at 2324bcd, which paces a standby's warming and lowers its priority. This case does
not fill the cache before the switch, and so does not show the eviction order.

With 40,000 small tables, the first swap's p99 afterwards was 2.3 times the control's, and the next two swaps' 1.2 and 1.3
times. Only the first old server had created all those files, so we suspect their deletion on the log servers' disk. We
did not trace it.
