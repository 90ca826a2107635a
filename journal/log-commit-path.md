# The log's commit path

## Roofline

A commit needs one round trip and the faster two of three `fdatasync` calls. It has three thread wake-ups between the
append and the callback's return: the server's connection thread, the same thread after its I/O, and the writer's I/O
thread. The appending thread sends by itself, and the thread that reads an append also writes it. An async runtime would
add a hand-off to a blocking thread and one back.

All figures here are from a shared 32-core machine at a load average of 60 to 100, unless they say otherwise. They are
ratios from interleaved runs, not absolute costs.

## How to write the journal

A small C program wrote 2,800 bytes at a time in each way, in rotation, 2,000 times. Two runs:

|Method|Median latency, µs|CPU time, µs|
|---|---|---|
|Append, `fdatasync`|1,230; 710|215; 198|
|Preallocated with one 8 MB write (the first version)|980; 553|226; 197|
|The same, page cache dropped|1,021; 649|182; 163|
|Preallocated with 4 kB writes (chosen)|813; 459|141; 124|
|`O_DIRECT`, `fdatasync`|763; 439|135; 121|
|`O_DIRECT` and `O_DSYNC`|654; 436|126; 116|

The first version saved no CPU time over plain appends. The guess was large folios: one large write gives the file large
page cache folios, and ext4 visits every block of a folio for each small write. A profile of three log servers under the
order workload agreed, with 15% of their time in `ext4_block_write_begin`, `mpage_process_page_bufs` and
`ext4_bio_write_folio`. Small writes cut the CPU time of a flush by 37%, and its latency by 17%.

`O_DIRECT` would save another 7 to 11% of that CPU time. It was not built: subscribers and the archiver read the journal
from the page cache, so it would need a cache of its own.

In the same profile, 75% of the time was in the kernel. Compression took about 5%, filtering for three shards 3% and
decoding 2%. The number of flushes decides the cost, not the work for each record.

## Batching the third replica

Only two flushes are on a commit's path. A replica that is behind the quorum therefore gets chunks at most every 2 ms.
The rule has no roles: if one of the faster two stalls, it becomes the one that is behind.

|Run|Every chunk at once: p50, CPU for each commit|Batched|
|---|---|---|
|1|481 µs, 434 µs|413 µs, 366 µs|
|2|402 µs, 333 µs|417 µs, 387 µs|
|3|459 µs, 444 µs|468 µs, 464 µs|
|4|543 µs, 588 µs|459 µs, 410 µs|

With one commit in flight on the busy machine, the difference is within the noise. The change first had a cost: a writer
that released its log left the last commits unsent to that replica, where a standby could wait for them.

That rule was later replaced; see "The third replica, again". Compression has its own entry, wal-compression.md.

## Where the time goes

`examples/log_benchmark.rs` with its journals on tmpfs, in the development profile, at a load average of 125, one run:

|Measure|Result|
|---|---|
|Commit, one in flight|p50 80 µs, p99 169 µs|
|300 idle writers with their three servers|0.19 cores|
|Bulk append, and a subscription beside it|253 MB/s|
|Archiving, with 200 ms for each upload|176 MB/s|
|Time to LSN in the journal|p50 40 µs, without etcd's three reads|
|Time or XID to LSN in a 512 MB archive, with 25 ms for each read|80 ms cold; 0.35 ms warm for a time|

So the software adds about 80 µs to a commit, and the rest is the disk. On one machine the three servers share it: on
the real disk, `fdatasync` had a median of 273 µs alone and 413 µs when three ran at once, and a commit 506 µs.

## Timeline of one commit

System call tracepoints under one client of the order workload, medians of about 800 commits. The machine was at a load
average of 117 and tracing has its own cost, so the proportions count. The build had batching but the old rule for the
third replica.

|µs|Event|
|---|---|
|0|The backend has published its WAL, and writes the local copy|
|35|The writer's thread wakes|
|58 to 112|It sends to two servers. A loopback send runs the receiver's TCP code and wakes it|
|156|The second server has read the append|
|198|It calls `fdatasync`|
|685|`fdatasync` returns|
|743|The writer has read the second acknowledgement|
|788|It wakes the backend|
|833|The backend runs|

The disk took 490 µs and software 345 µs, of which four wake-ups are about 150 µs. No other step exceeds 50 µs.

The disk alone, with threads that start together and write 6,000 bytes each (1,500 rounds, load average 37). The latency
is that of the second thread to finish:

|Method|1 thread: p50, CPU|2 threads|3 threads|
|---|---|---|---|
|`fdatasync` (chosen)|177, 54 µs|224, 46 µs|264, 45 µs|
|`O_DSYNC`|177, 55|226, 46|272, 49|
|`O_DIRECT`, `fdatasync`|164, 48|218, 40|252, 39|
|`O_DIRECT` and `O_DSYNC`|166, 48|209, 36|245, 39|
|The same in 512-byte sectors|179, 53|214, 34|267, 40|
|`O_DIRECT` with no flush, which is not durable|84, 35|98, 25|123, 25|

So on one shared disk a quorum's flush costs 1.27 times stock's with two servers writing, and 1.49 times with three.
Direct I/O would save 15 µs of a commit, and was again not built. The device has one queue and no FUA, so several
flushes in flight on one server would only queue there. Spinning was not built either: by the timeline it could save two
wake-ups, and would spin about 60 µs per flush on each server, against a CPU target that is already missed.

## One thread, and batches

At 12,000 TPS the agent used 69 to 75 µs of CPU for each transaction, in two threads. A backend woke the forwarding
thread while it held `WALWriteLock`, that thread sent about every second commit separately, and each acknowledgement woke
every waiting backend, of which about half slept again. On separate 8-core machines, 25 to 70 of 350 backends queued on
that lock.

A server that is in `fdatasync` cannot use a chunk before it returns, so sending earlier gains little on a short round
trip. Now the writer's I/O thread takes the WAL itself when the last batch is acknowledged. A 400 µs timer keeps many
batches in flight on a long round trip. Backends sleep on one futex with a bit for each batch.

|Two alternated runs, load average 94|Before|After|
|---|---|---|
|Agent's commit threads, CPU for each transaction|69, 75 µs|39, 38 µs|
|Log servers' connection threads|96, 95 µs|79, 82 µs|
|Context switches of backends for each transaction|4.2, 4.4|3.1, 2.9|
|Commit p50|1.16, 1.39 ms|1.41, 1.36 ms|

It saves CPU, not latency. Backends now signal the agent in under 1% of their WAL writes (70 of 8,791).

Taking a batch at *every* acknowledgement was rejected on paper: each timer expiry would add a batch in flight for good,
and a second batch that waits at the server delays all later commits by one flush.

## The third replica, again

The timeline showed three `fdatasync` calls for each commit of a single client. The third replica was batched only while
it was behind, and it had always caught up before the next commit. It is now batched whenever the first two are
current, for up to 8 ms, with a hedge: it gets everything once a commit has waited 1 ms. The fixed role also keeps the
first replica, which subscribers prefer, up to date.

The log servers' connection threads then used 45 to 50 µs for each transaction in most runs, against 79 to 82. Those runs
were not alternated, and this cost falls by itself when the machine is busier and batches grow.

## Scheduling

The commit threads waited 50 µs on run queues for each transaction. Three settings for them, in rotation, at a load
average of 72:

|Setting|Run queue wait of the writer, µs|Of the log servers, µs|Commit p50, ms|
|---|---|---|---|
|Default|5.3, 9.7, 11.1|23, 36, 45|3.54, 2.05, 1.68|
|Time slice of 100 µs (chosen)|4.5, 1.5, 9.5|18, 10, 31|1.92, 1.80, 1.56|
|Nice -15, which needs a privilege|9.8, 7.2, 9.6|29, 25, 49|1.72, 1.61, 1.78|

`SCHED_BATCH` for backends should keep a woken backend from preempting a lock's holder. With 192 clients at their limit
it gave 0.86, 1.13 and 1.09 times the rate here. With the writer also at nice -10, it gave 1.22, 1.01 and 1.04 on a
saturated 8-core machine. That is too uncertain to change how users' backends are scheduled.

## Inside `WALWriteLock`

The lock is held for about 20 µs in each commit, of which the local `pwrite` has a mean of 10 µs. The shim now stores and
writes only the changed part of a rewritten page, which is about 1.4 kB of 8. **That gained nothing measurable:** a
backend was in the write 18, 20 and 27% of the time before, and 22, 25 and 28% after. The cost is in the call and in
cache misses, not in the bytes.

Deferring the local write altogether would save the 10 µs. It was designed and dropped, because WAL senders, decoding,
the agent's transfer of slots and `pg_waldump` all read that file, and the last has no hook.

## The largest item in the shim

It was not in the WAL path. To notice changes of session state, each commit walked PostgreSQL's list of non-default
settings with cold caches, before it released its locks. That took 2.1% of the backends' CPU, in one load instruction.
The walk now checks the links against a saved array, so the cache misses overlap. In one profile of each build, that
function fell to 0.35%, and the whole shim from 7.4% to 5.7%.

## The tail, and a log server that returns

A probe of `fdatasync` beside other writes on the same disk, three runs each:

|Other work|Its duration, ms|Probe's maximum, ms|
|---|---|---|
|Writing a 9 MB object|13 to 16|1.5 to 2.4|
|Writing a 26 MB object|30 to 42|2.0 to 2.8|
|Preallocating a segment|16 to 22|1.0 to 1.5|
|Deleting 12 segments|22 to 33|1.7 to 4.6|

The disk moves about 0.7 MB in a millisecond, and flushes take several times longer meanwhile. On one machine, the
archive, the layers and the local WAL all go to the log's disk, so more than 1% of commits meet such a write, which sets
the p99. `ISOLATE_LOG_DISK=1` in the benchmarks moves those directories to memory, to show the log on disks of its own.

With each log server paused in turn, the client's history showed no dip at the pause. The dip came 0.9 s after a server
resumed. By then the writer had opened a new epoch, and the closed one was due for archiving at once, in parallel
objects of 48 MB of WAL. The timing and the probe suggest that cause; no trace of the disk confirmed it. Four changes
spread such work, and they were measured only together:

- Objects hold at most 24 MB of WAL, and a short backlog uploads one at a time.
- Segment deletions are 5 ms apart.
- A replica that is far behind catches up at a bounded rate, unless the quorum needs it.
- One connection puts at most 2 MB into an fsync.

On a machine at a load average of 90 to 200, whose disk also served other work, with the other roles' directories in
memory: pausing each server in turn left a worst second of 98.9% and 97.7%. Killing and restarting each left 94.0%, 84.2%,
98.6%, 98.2% and 96.5%. I put the two misses down to that disk, on which runs without any fault had pauses of 73
and 116 ms. That was probably wrong: see the next section.

## On an idle machine

measurements-0.1.0.md has the runs. The comparison covers all changes between two commits, not only those above.

|Measure|Result|What limits it|
|---|---|---|
|Commit p99|0.87 to 0.93 of the earlier build's, and still 1.9 to 2.0 times stock's|With the other roles' files in memory it is 1.4 to 1.6 times, so about half of the excess is their writes. The rest is two flushes on one disk, and the wake-ups|
|Storage CPU|From 204 to 210 µs down to 132 to 143 µs|The number of flushes. An idle machine completes them sooner, so its batches are smaller|
|Peak rate|1.06 to 1.15 of the earlier build's, and 81 to 89% of stock's|Not profiled there. On the busy machine, 57 of 128 backends waited for the quorum and 24 for PostgreSQL's WAL locks|
|Each log server paused in turn|Worst second of 98.5 to 99.3%||
|Each killed and restarted in turn|92.8 to 95.5%, against 98.5% or more for a kill alone|**Cause not found**|

The last miss needs the restart or the repeated faults, and it also occurs with the other roles' files in memory. A restarted
server rereads its journal, starts with no spare segments, and later deletes all its old ones. It is needed for the quorum 2 s
later, when the next server dies. Reusing the old segments is the first thing to try.

That was never built, because the miss did not recur: four later runs gave 99.1, 98.7, 98.9 and 98.4%, and no change was aimed
at it. In two more, the machine's host withheld its CPUs, and even the controls had only 44 and 59%. The cause of the earlier
figures is still unknown.

A minimum interval between batches would cut the CPU further. Halving the number of flushes should save about 50 µs for
each transaction and add about 150 µs to the median commit, and it would slow a few closed-loop clients by much more. That is
an estimate; it was not built.
