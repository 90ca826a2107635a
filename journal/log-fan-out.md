# Fan-out of the log

## Problem

Each shard polled one log server for each branch, and a second as a witness. Each call had a connection, and each connection a thread.
With one log server down, 18 idle test branches of a 128-shard database filled the accept queues of the other two, and an unrelated
database committed nothing for 7 minutes. A stall cancelled a call, a cancellation closed its connection, and the retry opened another.

## Readers

The rejected options were compared on paper, not built.

|Option|Verdict|
|---|---|
|Multiplex the shards' separate polls|Removes the threads. 400 idle branches of 128 shards would still send 51,000 polls a second, and each shard would parse every record.|
|Subscriptions that the server stores and pushes to, with byte credits|Saves half a round trip for each batch. Cursors, credits and failover would have state on both sides.|
|Send each page server all WAL, and route it there|Multiplies the traffic by the number of page servers. It remains the path for the archive, and for a reply whose copies would exceed 12 MB.|
|**One suspended fetch for each group of shards** (chosen)|The fetch is the only credit and the only state on a server. It has no timeout; one ping a second covers the connection.|

Groups form and split on the client. The invariant is in `BatchQueue::push_batch`: a batch starts where the queue ends.

- Groups that follow a busy log rarely have equal positions, so one also admits queues up to 1 MB ahead, and each shard has its own start in a fetch.
  A group that is catching up does not, because it may be waiting for the object store.
- A queue that joins a suspended fetch gets the first WAL one round trip late. Restarting the fetch instead would let frequent joins starve it.
- A late reply used to move the fetch to another server. With queues by priority, that would move every test branch's work under load. The client now asks
  the server on the status connection, and stays while it confirms that it has the WAL.

## Writers

One thread and one connection for all of an agent's writers would put a neighbor's commit behind a bulk load's 8 MB in flight, and behind its compression.
A fixed set of threads would multiply the lease messages. So quiet writers share a thread, and a busy one moves to one of eight others that run the same
loop. To the protocol, that move is a reconnection. Its only change is that heartbeats fall on multiples of 500 ms, which never lengthens an interval.

A new writer pings each shared connection, because a handshake used to prove that the server was not paused. The first version queued no message in
`append_wal`, and a test showed that a writer which was dropped at once then never sent that WAL.

A bulk load fills its window on the shared sockets before it moves. With 100 Mbit/s for all of an agent's traffic to log servers (`tc`, with a 400 kB queue), a
neighbor's longest commit gap at the start of three 14 MB copies was 0.25, 1.05 and 1.06 s, against 0.06 to 0.09 s with `204a753`. This is not fixed. A smaller window on
the shared thread would bound it, but a stopping server's source must still be drained without a quorum.

## Page server memory

With `memory_cache_mb=128`, three page servers and 40 idle branches of 128 shards; one run for each row:

|Change|Resident MB of each|Sockets during the timed flushes|
|---|---|---|
|Multiplexed subscriptions only|729 to 844|At least 742|
|No transparent huge pages|434 to 532|1,359 to 1,475|
|Also 16 timed flushes at a time, and no ingester for an idle test branch|298 to 349|49 to 50|

The last two changes were measured only together. Huge pages make about 3 MB of each thread's heap resident, and a page server has 80 to 160 threads here.
Without them, 25 scans of a cached 100 MB table took 2.51, 2.62 and 2.78 s of page server CPU, against 2.65, 2.38 and 2.49 s. That cost may be greater
with a large cache, which was not measured.

At 150 branches, a page server held 559 to 754 MB, which is about 58 kB for each further pair of a shard and a branch, including what the caches gained.
That remainder is not analyzed. Each pair also publishes a manifest a minute after any WAL, even if it got no record. Those took about 0.25 cores of each
page server while they lasted.

## Results

`python -m benchmarks.log_fan_out 128 10 40 150`, with one log server down, on four cores of a machine at a load average of 75 to 300. The new build is
a development build and the old one a release build, so only the counts compare. One run each.

|Build, idle branches|Log server: threads|Sockets|Millicores|Page server: sockets|Neighbor's failover|
|---|---|---|---|---|---|
|`204a753`, 10|1,717 to 1,755|1,715 to 1,751|83 to 87|1,120 to 1,191|0.4 s|
|New, 10|16|18 to 19|30 to 33|14 to 16||
|New, 40|17 to 18|17 to 22|36 to 44|49 to 50|0.5 s|
|New, 150|18|19 to 23|40 to 41|76 to 93|1.5 s|

A log server received 20 to 44 messages a second. During the timed flushes of 150 branches it received 170 and used 124 millicores, and the neighbor's
one client made a third of its commits on these shared cores. 400 branches were not run.

One client's median commit, on development builds of the old and the new code:

|Order|Old, ms|New, ms|
|---|---|---|
|Alternating|1.00, 0.84, 0.77, 0.80|0.87, 0.91, 0.78, 10.41|
|Both clusters at once|1.23, 1.22, 1.58, 1.53, 1.81, 1.34, 1.42, 1.69|1.43, 1.26, 1.62, 1.55, 1.96, 1.39, 1.42, 1.77|

The 10.41 ms is unexplained. It did not recur in the simultaneous runs, which expose both builds to the same noise. There the new build was
0 to 16% slower, with a median of 3%. The builds also differed in unrelated commits.
