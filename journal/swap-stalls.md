# Stalls around swaps of a large database

## Problem

On separate machines with 51 GB, a 14 GB cache and 3,000 TPS, swaps had worst seconds of 86.6-93.5%, although the switch
held connections for only about 30 ms. Even the control stalled for 59 ms ([epoch-handover.md](epoch-handover.md)).

All runs here use the separate machines of [performance.md](../docs/performance.md), with 128 writers and 8 readers. Other
deployments shared their network. The *backlog* is how far the commits fell behind their schedule, so a backlog of 50 ms
is a worst second of about 95%.

## Stalls without a swap

We guessed at page misses under a buffer lock, and then at the writeback of local WAL files. Three probes refuted both:

|Probe|Result in a stall|
|---|---|
|Wait events, every 10 ms|Nearly all backends waited for the log's quorum|
|A real-time thread on each core|It was not delayed|
|A UDP datagram between the nodes, every 5 ms|The primary's host sent and received nothing for 25-60 ms, every few seconds|

So the host's network stopped. In 70 s, each of its 12 silences ended with an interrupt of the virtio balloon's *free page
reporting*. The guest reports large free blocks 2 s after they are freed, and this hypervisor evidently serves no packets
while it discards them. Several followed the writing of a hot set's buffer list by 2 s.

The primary's agent lists its hot set every 2 to 32 s. For 1.4 million pages it built a vector of whole keys, sorted it twice,
and kept a hash set of the last publication: by our count about 300 MB, most of it freed each time. At 300 GB of hot pages
that would be 8 GB, so it was a defect on any machine.

|Option|Verdict|
|---|---|
|Turn off the reporting in the guest|It is the operator's setting, and leaves the waste|
|Publish less often|Fewer stalls of the same length, and older hot sets|
|Keep the buffers between listings|300 MB for each large server, for ever|
|Group by relation fork, with 8 bytes for each page; compare by merging; encode one tier at a time|Chosen. The stored format is unchanged|

|Build|Worst second of each swap, %|Controls, %|
|---|---|---|
|Before|93.0, 93.6, 90.9, 91.5, 90.6, 91.5, 94.1, 93.0|91.6, 93.6|
|Compact ranking, `71d8b01`|92.4, 95.4, 94.6, 95.8, 94.0, 95.0, 94.5, 95.2, 95.3, 97.6, 96.0, 94.7|96.8, 97.9|

These ran one after the other, not alternately, and the second build had unrelated changes too. Silences of 25-40 ms still
occur about once or twice a minute. We did not find what frees that memory.

## The first 50 ms of the new server

The switch itself was now the worst moment, with gaps of 23-69 ms. Two system-wide profiles showed all eight cores busy
for 50 ms after the promotion, which itself took 3.3 ms:

|Cost|Share of the cores in the first 30 ms|Change|
|---|---|---|
|Page faults of backends, in `malloc`, on the stack, and in one zstd context for each page server|About 15%, or a third of the backends' time|A spare backend touches 768 kB of heap and 96 kB of stack. A process has one zstd context|
|The startup process's exit handlers, three new background processes, and the checkpoint's sort of dirty buffers|About 15%|They wait 200 ms, if any request has waited for the promotion|
|The kernel's `kdamond`|12%|None; it belongs to the machine|

A new page costs far more on these virtual machines than on the one where [backend-warming.md](backend-warming.md) found no
gain from populating private memory: allocating 3.5 GB of shared buffers took 17-22 s, or 2-3 s if the host still backed that memory.

|At 51 GB|Gap at the switch, ms|Backlog there, ms|
|---|---|---|
|Before|69, 43, 45, 23|73, 57, 56, 41|
|Both changes, 20 minutes later|20, 34, 42, 24, 18, 28|31, 33, 39, 21, 30, 27|

### Each change by itself

A temporary build turned off one change for each swap, in rotation, on 2.6 GB with a 4 GB cache.

|Turned off|Gap, ms|Backlog, ms|Median backlog|
|---|---|---|---|
|Nothing|18, 27, 28, 31, 33, 34|26, 28, 30, 36, 41, 44|33|
|Touching the heap and the stack|18, 26, 26, 27, 30, 32, 40|32, 32, 36, 37, 38, 45, 51|37|
|The delay of background work|16, 20, 21, 33, 35, 37|26, 35, 37, 40, 41, 41|38|
|Staggered admission|17, 20, 23, 32, 32, 42|28, 28, 29, 30, 42, 52|30|

No difference exceeds the noise at this size, so the evidence for the first two is the profile and the runs at 51 GB.
Staggered admission shows no gain at 3,000 TPS, where about 60 transactions wait for 8 cores.

A first attempt at this table was void: a shell error left each host on one variant. Its 45 swaps at 1-2.6 GB had worst seconds
of 96.0-98.6% and gaps of 13-34 ms.

## Twenty swaps

With agents and gateways of `f467882` at 51 GB, without the probes. The control had 97.5% and 18 ms.

- Worst seconds, %: 97.6, 96.7, 96.0, 97.8, 96.4, 97.5, 97.0, 95.6, 91.5, 95.1, 93.7, 96.5, 96.5, 97.4, 94.7, 96.4, 96.3, 95.7, 95.2, 95.8
- Longest gaps, ms: 18, 21, 38, 38, 36, 21, 28, 28, 78, 29, 67, 34, 26, 24, 25, 32, 25, 39, 29, 30

## The limit that remains

With a round trip of 3 ms, from the last commit's response at the gateway to the first one:

|Step|ms|
|---|---|
|The gateway's report, and the handover|3|
|The last flush; with WAL from a reader's pruning, one more round trip|1-5|
|Replay and promotion|4|
|A first transaction; with a page miss, one more round trip|1-5|
|Its commit, and its response|5|

That is 14-22 ms, and the best swaps take 13-18. The longer gaps have no single cause: one had a first lease of 11 ms,
and others a slow promotion call.

## Other workloads, larger than the cache

At `23923ac`, each had 96 clients at 70% of its closed-loop rate, 16-18 GB and a 14 GB cache. All choose their rows uniformly,
so nearly every transaction waits for a page server. [swap-measurements.md](swap-measurements.md) has the results, which miss
the targets. We did not run them at 50 GB, or on release 0.1.0.

The backlogs of the first three, every 50 ms, show two different losses:

|Loss|Size|Cause|
|---|---|---|
|A step at the switch, gone within 100-300 ms in most swaps|10-100 ms|The pause, plus the length of one transaction: none may span the switch, and these take 20-50 ms|
|A drift over seconds, before or after the switch|Up to 500 ms for `statements`, and 800 ms for pgbench|Not profiled. It caused their worst seconds of 82% and 78%|

There are three suspects for the drift. The replacement's warming and replay read from the same page servers as the primary.
The replacement's shared buffers start almost empty, so it caches less. And a server that is bound by latency, at 70% of its
rate, falls behind when its misses take 40% longer. Filling the shared buffers, and slowing the warming when the *primary's*
misses slow down, are the next designs to try.

sysbench had gaps of 117-242 ms in three of four swaps, although the switch held connections for only 19-38 ms. Its
transactions have 20 round trips, and its times are the server's. We have no explanation.

## 2,000 connections on separate machines

On one 32-core machine, a swap with 2,000 server connections failed with "the controller did not answer", as it did with 204a753.
We suspect the link emulator's file descriptors. Does that swap work over a real network, and what are its worst second, its control
and its longest wait, with 2,000 and with 200 connections?

It works. We ran d4f028b, which predates the cheaper plan check of 00d65c6, on [15 machines](warming-pace.md#separate-machines) with TLS,
round trips of 1.2–1.4 ms and a limit of 20,000 descriptors for each process. Writers offered 4,000 TPS through one gateway, on a load of 50 MB with a 2 GB cache.
That result is consistent with the suspicion of the emulator, but does not prove it.

|Ten swaps each|2,000 connections, 3 s apart|200 connections, 2 s apart|
|---|---|---|
|Worst second, %|95.8, 95.3, 97.2, 97.3, 96.2, 96.9, 95.9, 97.0, 97.0, 96.6|97.7, 95.7, 94.3, 94.8, 92.5, 93.1, 92.5, 95.1, 91.8, 95.6|
|Its control, %|98.9, over 15 s|97.2, over 10 s|
|Longest wait that `swap` reported, ms|81, 80, 50, 61, 186, 75, 75, 53, 65, 64|36, 37, 23, 21, 43, 32, 26, 39, 18, 35|
|Longest gap, ms|23, 42, 17, 20, 25, 27, 28, 23, 17, 20|24, 39, 40, 24, 26, 49, 26, 23, 34, 21|
|Whole swap, s|9.4, 9.9, 7.2, 7.7, 8.0, 7.9, 7.4, 7.8, 7.9, 8.2|4.4, 2.6, 2.7, 2.6, 2.7, 2.6, 2.8, 2.6, 3.0, 2.7|
|p99 in the control; between swaps, ms|9; 9–15|10; 23–80|
|Orders verified; errors; disconnects|529,817; 0; 0|250,770; 0; 0|

The series with 200 connections was worse, and slow between its swaps too. It ran four minutes later on the same database. We did not find the
cause, and did not alternate the series, so they do not show the effect of the connection count.
