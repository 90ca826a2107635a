# Scale on separate machines

**Problem.** Every timed figure came from one machine and at most 6 GB. There a round trip costs 50 µs, all processes
share a clock, and the network is free. The question was what breaks at 50 GB, with a real network between the roles.

The machines were virtual, on shared hosts, and their traffic went through tunnels that use their own cores. Latency and
CPU speed changed by a factor of 2 within minutes, so only figures from the same minutes can be compared.

## Limits, computed first

|Resource|Measured|Consequence|
|---|---|---|
|Round trip|1.2-5 ms when idle; 11 ms from a saturated compute host|A transaction is three round trips, so 12,000 TPS need 150 connections at 4 ms, and about 400 at 11 ms|
|Hottest row|0.5% of the transactions, locked for one commit|At a commit of 16 ms it alone limits the rate to 12,500 TPS|
|Compute host|8 cores, 0.5 of them for the tunnel|620 µs for each transaction, reads included|
|One TCP stream (`iperf3`)|82-186 MB/s|A log server receives one stream, so 50 GB of WAL take 5-10 minutes|
|Eight streams into a compute host|408 MB/s|The bound for warming|
|Disk|245 MB/s|Not a limit for the log|

## Rehearsal at 5 GB

At `97e2122`, without TLS.

### The rate

Each row is one or two runs of 8-20 s at 12,000 offered TPS or in a closed loop, with 1,000 reads a second.

|Change|TPS|Conclusion|
|---|---|---|
|None; 320 writers|8,133, 8,673|About 600 µs for each transaction: PostgreSQL 330, kernel 170, shim 40, agent 35, tunnel 45|
|Huge pages for `shared_buffers`; 256 writers|9,926|Page faults had been 11% of the machine, because each backend maps each buffer by itself|
|Also real-time priority for the agent's log threads; 256 and 400 writers|11,181, 11,720|Not alternated, and within the noise seen later|
|`SCHED_BATCH` for backends, alternated|9,056, 13,384, 8,595, 8,939 against 9,584, 10,840, 6,992, 8,725|Perhaps 10%, but not in every pair. Not adopted|
|`nice 10` for backends; no idle states|No difference|Not adopted|

I expected PostgreSQL to saturate the cores, but a quarter of them stayed idle in a closed loop. The host's round trip to
any other machine rose from 4 to 11 ms under load, with up to one core of steal time, and half of the backends waited for
their commit. Another 25-70 waited for `WALWriteLock`, under which the shim woke the agent.

### The load

5 GB took 148 s, which meant 25 minutes for 50 GB.

|Finding|Evidence|Change|
|---|---|---|
|Copying (bound by the log) and indexing (bound by page reads) ran one after the other|87 MB/s of WAL with no reads, and then the reverse|Each table is indexed while the next is copied|
|Parallel scans were slower than serial ones|6.9 s against 2.0-2.3 s|Readahead for parallel workers|
|`VACUUM` read 50 MB/s|A larger `vacuum_buffer_usage_limit` did not help: my guess of its ring was wrong|Its own writes invalidated its readahead|
|One scan uses two page servers at a time|600 MB in 3.6, 2.7 and 2.2 s with stripes of 256, 64 and 16 pages|A larger window. The stripe size stayed|

### Defects that one machine had hidden

|Defect|Why it was hidden|
|---|---|
|`branchline psql` could not parse a URI with two gateways|The tests of that command had one gateway|
|The workload's clients had no TLS|Gateways require it only off loopback|
|A restore was placed on its parent's saturated host, warmed at 125 MB/s, and did not reach full speed in 25 s|All agents shared the same cores|
|After two swaps in a row, a 6 GB cache went to disk without a message|The old server still held the agent's memory budget|
|A swap reported a hold of 61 ms, but no transaction committed for 473 ms|Round trips were free|

### A false alarm: restores that lacked acknowledged orders

All three restored branches failed verification, with 102, 133 and 277 missing orders. All the reported ones were
acknowledged within 25 ms of the target. The compute hosts' clocks were 28 and 50 ms ahead of the client's, which at
7,000 TPS predicts those counts. With the target corrected by that offset, two branches passed. The third had 2 orders
too many, and its host's clock drifted by 19 ppm, which is 6 ms between the target and the measurement of the offset. It
was not verified again. The later runs had `chronyd` on every machine, with offsets of 0.1 ms.

## Page throughput

Databases with 1, 4 and 8 shards were scanned in turn from 12 compute hosts, each of which can receive 350-410 MB/s.

|Run|1 server, MB/s|8 servers, MB/s|Ratio|
|---|---|---|---|
|First script: one single server, ranges of 8 MB, no TLS|356, 422, 444|2,104, 1,829, 2,315|5.1|
|Four single servers, ranges of 32 MB, TLS|363-450 in 12 runs, mean 415|2,348, 2,002, 2,164|5.2|
|The same after the slowest machine was drained and another added|389, 406, 456|2,481, 2,560, 2,549|6.1|

The servers' cores were mostly idle: the tunnels bound them. Stripes are spread evenly, so N servers deliver N times the
slowest one. That machine sent about 300 MB/s, and four servers gave 4 x 300 and eight about 8 x 270. With equal machines
the ratio would be higher, but placing shards by measured speed was not tried. The first script also wasted a third of
the bytes on readahead past the end of its short ranges.

## The run at 50 GB

At `d9780d4`, with TLS. The load took 783 s, in which 4 shards split into 8. They split into 16 under the traffic, five
of those splits during the swap and the first restore. The figures are in [measurements-0.1.0.md](measurements-0.1.0.md).

**The rate was missed: 9,208 of 12,000 TPS.** A transaction cost 560 µs of the compute host's CPU: PostgreSQL and its
libraries 315, the kernel 115, the shim 50, the tunnel 45 and the agent 28. Log servers, page servers and gateways each
used under a third of their cores. Half of the 400 writers waited for a commit of about 17 ms, and 20-90 more for a hot
row, so the CPU and the hottest row were both near their limits. Backends with `SCHED_BATCH` and a log writer with `nice -10`
gave 13,101, 11,498 and 11,168 TPS against 10,716, 11,358 and 10,748, alternated; the run did not use them. Stock
PostgreSQL was not run on these machines. The next step is a larger compute host, which was not available.

Every event therefore met a saturated server, which the targets do not assume:

|Event|What happened|Cause|
|---|---|---|
|Swap|The standby was warm in 20 s, but the switch came at 277 s, after 39 abandoned pauses|Each waiter for a hot row needs one commit, so the queues rarely drained within 70 ms. [server-swap.md](server-swap.md) has the remedy that was tried|
|Restores|Full speed came in 6-10 s, long before warming ended|The parent's readers were slow too, at 630-840 reads a second, so the bar was low|
|Warming|200-245 MB/s on links of 400 MB/s, and 52 s with a lost page server|4 cores were in the kernel, and a later profile's top entry was clearing new pages. The 52 s were not profiled; the moved shards' caches were cold|
|Routing|Reads stopped for 0.9-1.9 s in each restore|Not found. With later compute agents and an unsaturated parent the pause was 0.2 s|
|Cleanup|`gc` failed after 94 s, when rebalancing moved a shard|Its retries ended 10 s after its start. Now they continue while shards move. A second `gc` took 180 s|

Verification found nothing: 12.2 million orders on `main`, the three restored branches at their targets without any
allowance for clock skew, and the checksum of a branch that predated every split and the retention window. It took
8 minutes, because a bitmap scan reads an index one page for each round trip. One branch was checked with
`enable_bitmapscan = off` instead, in under 5 minutes. The verifier does not force that, since a short run on a large
database would then scan all of it.

## The same database at 7,000 TPS

To separate saturation from the network, the swap and the restore were repeated at a rate that the host could hold, with
the compute agents upgraded in place to `a5eb7eb`.

- **The swap still missed 90%,** with worst seconds of 84%, 76% and 87%. It switched in its first or second pause, and
  held connections for 49-56 ms, of which 14-24 ms were the open transactions and the rest 6 round trips. But commits
  stopped for 136-176 ms, against 473 ms in the rehearsal. I did not establish where the additional 100 ms go. The
  control had a pause of 118 ms and a worst second of 85%, while verifiers scanned other branches, so these machines
  cannot resolve the target well.
- **With a fast parent, full speed needs the warming:** 20.4 s, which is 1.35 times the link's bound. Routing after 3 s
  cost one second at 7% of the rate. Routing after the warming took 22.1 s on another host, 1.62 times its bound, with a
  worst second of 55%. Each is one run.
- **Warming reached two thirds of the link.** A third of the host was idle, 16% cleared newly allocated pages, and 3%
  decompressed. More streams, and memory that the host had already touched, were not tried.
