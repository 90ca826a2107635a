# Swapping a server without a dip

## Problem

A swap by fence and restart took 0.17 s on an idle database, but it ends every connection and starts with cold caches.
The target is a pause of 25 ms at 12,000 TPS, with no error.

## The replacement is a hot standby from the beginning

The starting design had two stages: the agent fills the page cache and follows the log with native redo, and PostgreSQL
starts as a standby only once the cache is warm. Its purpose is a replacement that cannot fall behind. Replay is one
process, and a page server's round trip for each miss would make it slower than a primary with many backends.

We built only the second stage, to measure before adding the first. The agent decodes each batch of WAL, loads the pages
that it references from all shards at once, and then sends it. A batch is whatever arrived during the previous load, so
the cost of a round trip is spread over more records as the lag grows. The hot set loads concurrently through the same
path as a backend's miss, which already handles races with writes.

Check: a 4,000,000-row `UPDATE` that ran for 38 s, on a 256 MB cache and a machine with a load average of 100. The
standby started one second into it. In each of the seven attempts during and after the update it was within 15 ms of the
log's head, and the swap waited only for the client.

That check was too weak: one session cannot outrun replay, but several can. `benchmarks/swap-bulk.sh` updates one table
per session in a loop. One run each, on 32 cores with a load average of 130 to 160:

|Sessions|Cache|WAL|Largest lag|Restarts|Switch after the last commit|
|---|---|---|---|---|---|
|1|64 MB|29 MB/s for 11 s|Under 1 MB|0|0.02 s|
|4|256 MB|96 MB/s for 12 s|36 MB|0|Not measured|
|12|64 MB|144 MB/s for 18 s|854 MB|1|3.9 s|
|12|4 GB|269 MB/s for 11 s|452 MB|0|2.4 s|

So replay does fall behind. The last row, in which nothing waits for a page, shows that its own speed is the limit. The
order workload costs it about 30 µs per transaction (4.0 s of CPU in 19 s at 7,000 TPS, on separate machines), which
allows nearly three times the peak rate.

|Design|Lag during a burst|Cost|
|---|---|---|
|A standby alone|Grows with the burst|The switch waits for the whole backlog|
|Native redo on cached pages first, then a standby (not built)|None before PostgreSQL starts, the same afterwards|A second redo path into the cache, with truncations, drops and visibility map changes that name no block|
|Restart the standby at the head (chosen)|At most 10 s, or twice the warming time if that is longer|The cache is loaded again|

No design can switch during such a burst, because the standby must be current then. They differ only in the wait after
it. Native redo would save the second warming, which is at most half of the lag that triggers it. Storage is the parallel
redo that a restart uses instead. A test pauses replay, and the swap still finishes.

Slow links were not measured with bulk updates. A batch of up to 2 MB of WAL costs one round trip for its pages, so 4 ms
allow about 500 MB/s, if the link carries the pages that the old server has read too.

## Feeding the standby

|Option|Verdict|
|---|---|
|Stream from the old server|Its WAL before the standby's start may be gone, it loads the server being replaced, and nothing can prefetch|
|Write files into `pg_wal`|Replay polls, with a log line for each poll, and reports no position|
|A small walsender in the agent|Chosen. The standby's replies give the replay LSN whenever it runs out of WAL|

Two failures:

- The feed cut batches into 128 kB messages at arbitrary bytes. Every test passed, because their batches were small. The
  first bulk update failed with `incorrect resource manager data checksum`. Replay assumes that a message ends at a record
  or a page boundary. The failure then looked like growing lag for 5 s, because each status request restarted the timer
  that reported it.
- `max_standby_streaming_delay` was 100 ms, so that gateways' new backends could not delay replay. Between machines, one
  swap in fifteen failed: pruning of hot rows cancelled the agent's own starting session. The delay counts from the WAL's
  arrival, so a standby that is catching up has used it up already. It is now 1 s, and the session opens before the feed starts.

**With a small cache the feed stopped prefetching.** On separate machines, with 96 MB of data, a 32 MB cache and round trips of
2 ms, nine swaps in a row timed out with replay 1.7-21 MB behind, while the startup process used 4% of a core. The feed
skipped the last 16,384 pages that it had seen and allowed 16 MB of unreplayed WAL, whatever the cache's size. So evicted
pages were never loaded again, and replay read them at one per round trip. One machine had hidden it, because a miss costs
0.1 ms there. The feed now cuts the WAL into windows that touch an eighth of the cache, and keeps at most two unreplayed.
[history-checker.md](history-checker.md) has the runs.

## The commit point

The first plan was driven by etcd watches alone: the controller names the new primary, the old agent closes its epoch,
and the new one opens the next. That is three sequential etcd writes inside the pause. Now the old writer only stops and
returns a handover, and one transaction closes its epoch, opens the next and names the new primary. PostgreSQL's
promotion runs during that transaction, because its first WAL write waits for the epoch anyway.

The price is an interval in which the old server has stopped and the new one is not yet named. At first the controller
led the pause. If it failed there, the old server restarted after 5 s and its connections ended. Now the old server's
agent leads it, and its own failure ends those connections anyway.

|Leader|Round trips from the last commit to the resumed gateways|
|---|---|
|Controller|5: gateway, old agent, new agent, etcd, and the routes|
|Old agent (chosen)|4: its own release needs none|
|Old agent, and the new one resumes the gateways (not built)|3.5, but on connections that nothing has opened before|

An etcd of several nodes adds 2 to each. With the controller as the leader, an idle switch between machines 4 ms apart
held connections for 39 to 52 ms. The agent also knows the committed LSN. The lag check used to survey the log servers
first, and replay used those three round trips to catch up unobserved.

Reading that code showed another defect: the replacement's connections to the log servers were opened at its start, and
servers close them after an idle minute. They are now renewed.

The transaction first took the record's revision from the agent's cache. The controller renews that record twice a
second, so a stale cache could have failed a promotion after the release. The old agent now reads it just
before the pause.

## Draining

A fixed budget is wrong somewhere: 20 ms is right on one machine, and too short for any transaction with several round
trips of 3.5 ms. Successive attempts use 20, 20, 40 and then 70 ms, at least 2 s apart.

A saturated row defeats every budget. Between machines, at 11,500 of 12,000 offered TPS, up to 94 transactions queued
for the hottest rows at 15 ms each, and the swap never switched. Locally, 100 clients reproduce it if 3% of their 12 ms
transactions update one row.

|Option|Swap within 12 s|Worst second of `pgbench`, of about 2,300 TPS|
|---|---|---|
|Hold the connections that are usually slow (kept)|No, 67 blockers|2,003|
|Also hold each one that was slow once, up to half of all (commit "Try holding the connections that queue for a hot row")|No, 14 and 19 blockers|1,482 and 1,550|
|Pause until the queue is empty (not built)|Yes|About none, for a queue of one second|

The idea was that each held connection shortens the queue by one, while the row still limits the throughput. But
arrivals are random, so the row begins to idle long before its queue is reliably short. Giving up with nothing changed is
the only option without a dip. `--force` ends the waiters instead.

## State outside the WAL

- **Statistics.** A standby whose control file says "shut down in recovery" loads a statistics file. The old server
  writes one on request, and it travels as a versioned file.
- **Limits.** A standby refuses `max_connections` below the primary's, so a swap could never lower it. The fabricated
  control file holds zeros instead.
- **Unlogged tables** would have to be copied inside the pause, at a cost in proportion to their size. The swap refuses.
  It does so for empty ones too, since they can gain rows between the check and the switch. unlogged-relations.md
  replaces this decision.

## First measurements

Later ones are in swap-dips.md. One run each on a quiet 32-core AMD EPYC, with a release build.

|Run|Result|
|---|---|
|`benchmarks/swap.sh`, 12 swaps at 12,000 TPS, commit 1a57df6|Pauses of 12 to 59 ms, median 17 ms; no abandoned attempt, error or disconnect|
|The same run's worst second|84.6%, beside 93.2% in the control window: a miss|
|`benchmarks/fleet.sh`, 300 databases, commit 9e72944|20.0 s; every client kept its connection; pause median 10.7 ms, worst 83.8 ms|

Of a typical 13 ms pause, draining took 2 ms, the release 2 ms and the promotion 8 ms. The first run's longest stall was
151 ms, so the pauses did not cause its worst second. Two other suspects were addressed afterwards. One is the cache
file's writeback (hot-sets.md). The other is the old server's exit.

A profile around a switch, at 6,000 TPS with 200 connections and 1.5 GB of shared buffers, showed the old backends in
`__zap_vma_range`. The gateways closed them all at once, and each unmapped the buffers that it had touched. Gateways now
close them at random times within 3 s. Samples in that function per 250 ms, at 199 Hz on a busy machine:

|Closing|Samples|
|---|---|
|At once (3 GB database)|159, 245, then none|
|Within 3 s (1.5 GB database)|25 to 40 in each of twelve intervals|

The total is the same. The peak fell from about five cores to under one. Its effect on throughput was not measured alone.
