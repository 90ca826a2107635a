# Warming behind demand reads

## Problem

Each warming stream kept 16 MB requested. On a network, all that exceeds the bandwidth-delay product waits in the link's
queue, ahead of every demand read, handshake and log acknowledgement of the host. After a failover on separate machines,
writes stayed under 35% for 16 s, with nine seconds at 0%.

All runs here used emulated links with 4 ms round trips, on 32 cores at a load average of 110 to 260. New code ran as a
development build, without optimization in the agent and the controller. Unless stated, the links carried 40 MB/s and
the hot set had about 410 MB on the wire, so the bound is 9.8 s.

## Options

|Option|Verdict|
|---|---|
|A rate limit of 80%|Rejected with a prototype: bursts still paused reads for 3 s, and the link's rate is unknown|
|A fixed window|The same knowledge is missing|
|A window that follows the latency of page requests|Not built. A cold page server's 25 to 150 ms would look like a queue, when it needs a larger window|
|One window for the whole host|Not built. A hung page server would hold all of it|
|A window for each host and page server, which follows a ping's latency|Chosen. All windows of a host see its incoming queue, and each sees its server's outgoing one|

The first control law scaled the whole window by the ratio of target to measured round trip. In a model with 60 ms of
object-store latency it oscillated, and used as little as 85% of the link. It now scales only the pages that are on the
link. The restore and failover tables were measured before that change.

## Failover

500 TPS over 40 connections. The pause until the new server runs is left out.

|Build|Percent of the offered writes in each second|Warming, s|
|---|---|---|
|0.1.0|34, 44, 51, 52, 52, 51, 52, 102|8.6|
||17, 34, 39, 46, 46, 47, 48, 55, 271|9.2|
||27, 35, 51, 54, 51, 54, 51, 53, 60, 312|9.9|
|Window|5, 48, 160|10.1|
||55, 160|11.2|
||84, 145|12.9|

So the queue explains the low rate. We did not reproduce nine seconds at 0%. The nearest was 0.1.0 with a page server killed
together with the host: `pg_stat_activity` then showed 97 of 100 backends in `AioIoCompletion`, waiting for the reads of
the other three. Every transaction needs the same few pages, so one slow read stops all of them. On real links, a full
queue also drops packets, and a read on a new connection can wait seconds for retransmissions. The emulation has no loss.

Two more sources of slow reads were found by reading the code, and changed without a measurement of their own:

- Warming batches that missed the page server's cache ran their redo and disk reads on its runtime threads, up to 64 at once.
  Those threads also accept connections, ingest, and serve demand reads that wait.
- A moved connection's backend connected to each page server during its first reads, with the others waiting for that
  buffer. It now connects to all at once, before its first request.

## Restore

700 offered reads a second over 12 connections, in three alternating runs. The command's time includes fencing the old
route, which follows the first correct read.

|Build|Command, s|Full speed, s|Longest pause, ms|Worst second of reads, %|Warming, s|
|---|---|---|---|---|---|
|0.1.0, which waits 3 s|3.8, 4.1, 3.9|9.7, 8.4, 9.8|545, 603, 535|8, 6, 6|9.2, 7.8, 9.5|
|Window and prepared backends, waiting 3 s; one run, six shards|4.2|10.3|153|26|10.7|
|The same without a wait|1.6, 1.2, 1.4|10.5, 9.9, 10.7|230, 296, 360|14, 13, 14|11.3, 10.2, 11.1|

The wait does not move the time to full speed, so the default is now none. Warming takes 1.02 to 1.14 times its bound, and
shares the link with the demand reads. 0.1.0 beat the bound because the relay limits a new connection slightly late.

One restore's log shows where its 1.07 s went: 84 ms to resolve the target, 507 ms to create the branch and start the server,
about 85 ms for logins, 300 ms until the preparation of backends timed out, and 91 ms to move the route. With one reader
and no writes, a restore took 0.56 s. The window, the prepared backends and the concurrent metadata reads were not
measured apart.

## Ranking for the endpoint that moves

The cache counts each page's reads by read-only endpoints. For this test, half of a 270 MB hot set was a table that was only
updated, and the link carried 20 MB/s, so loading everything takes 13 s.

|Order|Full speed, s|
|---|---|
|Usage by all traffic|13.3, 7.6, 9.3|
|Each page's reads, and one read for a page that is busy in `shared_buffers`|13.1, 12.7, 13.6|
|Each page's reads, with relations that such endpoints never read last (chosen)|12.9, 13.1, 4.8|

We had expected half the time, and did not get it reliably. The p99 from the restore on did fall, from 61 to 67 ms in the
first row to 52 to 57 ms in the second and 43 to 52 ms in the third, which ran later at a lower load and with the other
late changes. In its fast run the median stayed at 16.7 ms, instead of 11, until warming ended, and 12 connections reach the
offered rate only below 17.1 ms. So the queue that the window keeps probably hid the gain. A smaller target delay for the pages
that no reader needs was not tried.

## A large hot set

`SIZE=1GB SCALED_SIZE=30GB LINK_DELAY=4ms benchmarks/restore.sh` loaded 700 MB in 51.9 s against a bound of 50.1 s, reached
full speed after 51.0 s, and paused reads for 121 ms at most, in one run. In proportion, 300 GB take 8.5 minutes. That size
was not measured.
