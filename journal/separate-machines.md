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
