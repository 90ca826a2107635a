# Read replicas that are never stale

[replica-routing.md](replica-routing.md) covers endpoints, placement and gateways. This file covers the servers.

## Problem

Every read ran on the primary. A hot standby already existed for swaps, but it needs no lease and trails the log servers: directly
after a commit, 912 of 1,038 reads on one were stale, and a commit became visible there after 9-26 ms. It also restarted at every
change of the primary, and discarded its feedback.

## Invariant

PostgreSQL gets no client byte until replay has passed a read index that was requested after that byte arrived, from a writer with a
valid lease. `shim/src/replica/admission.rs` enforces it in `recv`, and once between the startup packet and `InitPostgres`.

|Where to wait|Verdict|
|---|---|
|`ExecutorStart`|Too late: the snapshot and parse analysis precede it, and fast-path calls and logins never reach it|
|The gateway|Misses direct connections and lent sockets, and needs the replay position of every replica|
|Each snapshot|PostgreSQL has no hook before one. At first the promise was therefore for a request; [later snapshots](bug-replica-later-snapshots.md) now wait too|
|`recv`|Chosen. It is below TLS and the protocol, so it needs no knowledge of either|

The first `recv` cannot wait, because cancel requests and probes must work without a primary. The password is read before the next
one, hence the separate wait for logins.

|Source of the index|Verdict|
|---|---|
|A log server|It learns of a commit after the client does|
|A lease for the replica, with commits that wait for it|Reads need no round trip, but every commit waits for the slowest replica, and a lost one stalls writes for a lease|
|The primary's agent|Chosen. No commit waits, and no PostgreSQL process takes part|

## Rounds

A backend joins the first round that has not started, and the agent starts a round before it asks. Three details matter:

- **Rounds overlap.** With one question in flight, a request waits 1.5 round trips on average. The agent instead asks at most every
  150 µs, which bounds the primary's work at about 6,000 small messages a second for each replica. A [backlog](#the-first-profile) slows that to 2 ms.
- **The startup process admits rounds itself,** before it reads a WAL page or sleeps. The walreceiver's report to the agent would
  add two wakeups. Each round has its own futex, so a backend wakes once.
- **A ring of pending indexes starves.** The first design overwrote the oldest of 64 entries, so with a constant lag of 10 ms no round
  would ever be admitted. A full table now merges into its newest entry. `a_constant_lag_starves_no_round` covers it.

## WAL

Log servers announce a commit up to 1 ms late, and subscribers fetch every 2 ms. Each read would wait for that, so the primary's agent
pushes committed bytes on the stream that carries the indexes. It copies WAL into a 4 MB buffer only while a replica is connected.
The shim's ring was no source: its producer overwrites committed bytes without notice. After any gap, a replica reads from the log
servers until it has reached the pushed bytes again.

## Swaps

A replica keeps a stream to each server that can become the writer. Whichever has a lease answers. The plan was to carry the feedback
in the handover and to redirect replicas from the old primary. Streams to all candidates need neither, and cover a standby's failover too.

|Following a new timeline|Verdict|
|---|---|
|Restart|All replicas and their reports would end together|
|Rewrite timeline numbers and checksums in the feed|Simple, but a promoted replica would log a wrong predecessor, on which stock replicas panic|
|The stock protocol|Chosen. The feed writes the history files, ends the copy, and sends the segment's first part again|

Branches with an archiver share a sequence of timeline numbers, and PostgreSQL searches only consecutive ones. So the feed also writes a file for each skipped number.

The plan also restarted replicas after a crash of the primary. Replay misses only one thing there: storage revalidates a database whose
`DROP` did not commit. The feed checks for that before it sends the shutdown checkpoint, and otherwise continues.

## Feedback

|Holding `xmin` on the primary|Verdict|
|---|---|
|A WAL sender|It suspends pipelined commits, which doubles commit latency|
|A physical slot|It is logged, visible to users, and outlives a lost replica|
|An open transaction|It holds one database, cannot choose its `xmin`, and blocks `CREATE INDEX CONCURRENTLY`|
|A login that stops before `InitPostgres`|Chosen. It has a `PGPROC` and nothing else, so it also lasts through a promotion|

The walreceiver's own feedback is useless here: a standby reserves all XIDs for the slots that it gets at its promotion, and the feedback
includes that reservation. Its shortest interval is 1 s, too. The agent queries the backends' `xmin` every 100 ms instead.

## Sizes

`pg_relation_size` and its kin only `stat` files, and a replica has just the init fork of an unlogged relation. So they returned 0, and a database's size was too small.
An exact answer would need a call to the primary. They now fail instead: for a relation by its persistence, and for a database or tablespace if the call has looked up an init fork.

## Future pages

A standby records an evicted page's position as the end of the record that it is replaying. If that record is a prune that still waits for a
conflicting snapshot, and the page also leaves the cache, the snapshot's backend would fetch the page already pruned, and could finish
with missing rows. This was found by reading, from the list of Neon's bugs.

Recording the previous record's end is not exact, because some changes do not advance a page's LSN. So the reader waits instead: no process but
the startup process fetches beyond the last complete record. If replay needs the very buffer that is being read, the read fails after 1 s.

That failure was an I/O error, 58030, and we took it for rare. Scans beside truncations with a 16 MB cache got it once in 1,578 queries, and 9 times in
2,737 with faults. Replay need not touch the page: it can be waiting for the reader's lock or snapshot, and PostgreSQL does not process the
cancellation during a read. Replay then stood still for the whole second. The read now ends as soon as replay has asked its transaction to end. Either way it
is a conflict with replay, so it has SQLSTATE 40001, and gateways repeat it like the others. The case is `reader_that_blocks_replay_gets_no_io_error`.

## Replay rate

[The figures](../docs/performance.md#replay-on-a-replica) differ about fourfold between a cache that holds the data and one of a sixth of it.
With the small cache, the startup process was busy for only 45-60% of the time. The rest is probably the feed's page loads, which cover
an eighth of the cache at a time; that was not profiled. Skipping the records of uncached pages would remove both costs, but needs a wrapper of
every redo function that cannot race with readers.

In one logged swap, the timeline switch took 4 ms from the end of the old stream to the start of the new one.

## Latency

The target is one round trip plus 0.5 ms at p50, and plus 3 ms at p99, beside 12,000 write TPS. **These runs miss it.** They used a test build with
TLS, 2,000 checked reads a second and 4 s each, alternately, on 16 cores of a machine with a load average of 100. No read was stale or failed.

|Write TPS|Primary, p50 ms|Replica, p50 ms|Primary, p99 ms|Replica, p99 ms|
|---|---|---|---|---|
|1,000|0.7, 0.6, 0.8|1.9, 2.6, 3.4|3.5, 2.5, 3.6|6.2, 7.6, 9.7|
|6,000|1.4, 1.2, 1.4|10.1, 1.9, 10.7|16, 15, 14|46, 51, 140|

[A release build on a quiet machine](replica-routing.md#a-release-build-on-a-quiet-machine) also missed the target, by 2 ms.

### The first profile

`perf` and each thread's `schedstat` covered one replica's core, which also ran its agent. The machine was virtual and shared, so only the shares of that core are reliable.

**The comparison was unfair.** A stock standby with 24 busy readers gave them 89-92% of its core, and replay 4-5%. After 4 s its reads were 3.3 s old, so it had skipped
four fifths of the work. The benchmark now prints that age, and also measures standbys whose replay has a priority that keeps up. `nice` alone changed nothing there,
because each process has its own session and scheduler group. The benchmark had also timed our replicas while they allocated and filled their caches.

**The limit.** Replay takes 15-25 µs for each order, mostly in cache misses on the buffer table and the pages. At 12,000 TPS that is a quarter of a core, and moving and
decoding the WAL takes about a tenth more. A fresh replica with one core can therefore reach about 0.7 of a stale standby's reads, and 0.9 needs four cores or more.
A wakeup cost about 35 µs here. A request needs seven in sequence (sender, primary, receiver, feed, walreceiver, replay, backend), and two more follow for the walreceiver's reply.
So a read costs at least 0.25 ms more, plus the replay of the WAL that arrives with its index.

|Cause|Evidence|Change|
|---|---|---|
|Each request with TLS waited for two read indexes in sequence|OpenSSL receives a record's header, and then its body. Five context switches for each read|`FIONREAD` before joining a round counts the bytes that the round also admits|
|Each commit and each round ran the whole chain|1,100-1,500 batches a second; the threads and the walreceiver took 37% of a saturated core, and readers 27%|WAL goes with an answer or every 2 ms. A round waits up to 2 ms for requests that have their index but lack replay or a CPU. About 500 batches a second remain|
|The walreceiver replied three times for each batch|PostgreSQL's source|`wal_receiver_status_interval = 0` leaves one reply|
|The feed fetched pages that replay had just created|It was blocked on page servers in 7-16% of the samples, and in none after the change|It remembers those pages|
|A replica never asked for huge pages|No such line in its log; page faults in replay and in each login|It asks as a primary does|
|Busy readers lowered replay's priority with their own|Nice 8 for the startup process|Replay keeps the postmaster's value|

The changes were timed only together. On a quiet machine, the added p50 fell from 2.2-2.6 ms to 1.2-1.3 ms, and four replicas went from 3,400-5,800 reads a second to
[11,000-12,700](../docs/performance.md#read-replicas). Those were separate runs, and the later one also had the warm-up and the spare host, so not all of that gain is the code's.
Four replicas reach 0.44-0.63 of stale standbys, against the limit of 0.7, and one replica only 0.36-0.39.

Alternating both release builds on the shared machine, with one warm replica and 6,000 write TPS, gave a less clear result. Peak reads were 1,542, 2,566 and 2,240 before, and 2,936,
2,584 and 4,506 after, but the writers reached only 3,300 TPS in that last run. At 2,000 reads a second, which nearly fills the core, p50 was 5.2, 2.3 and 3.7 ms before, and 2.4, 5.1 and 2.5 ms after.

`check_pipelined_reads` guards the first change. With `FIONREAD` after the wait instead of before it, it found a stale read within 30 commits, in both of two runs.
`TCP_INFO`'s count of received bytes would need no bookkeeping, but a kernel that reports a constant there would make reads stale.

Two guesses were wrong. The timeline switch of a swap resends a segment's first part, but segments have 1 MB, and the switch took 2-6 ms. And ending a round's delay only when
the backlog is empty would leave a replica with several cores idle for each round trip, hence the limit of 2 ms. That one was calculated, not run.

## Wrong guesses

- 50 ms before a session moves, and 10 ms for conflicts, were planned. A swap's pause would then move every session, and DDL would cancel ordinary queries. Conflicts
  now wait 100 ms. With moves after 200 ms, one run on an overloaded machine served no read for a second, probably because all sessions logged in again. The limit is now 1 s, which a hung replica's sessions lose.
- The agent's data port looked ready for use, but nodes only bind their ports. The first replica never got an index, and served nothing.

## Not done

- A request waits for all earlier WAL, also that of tables that it does not read. One bulk update therefore delays all reads.
- Replay is one process, and loads every page that the WAL touches.
- A report that keeps a pin on a page that the primary prunes is cancelled, as on a stock standby.
- Sequences could be read if the read index carried their positions. `pg_dump` gets the logged position, which a crash would also leave.
- A replica with an archiver reserves no timeline, so its promotion is an ordinary start. A replica's host keeps no local versions for restores.
- The worst second through a replica's loss is 60-75%, and was not profiled. The other three then run at 80% load, and take 24 logins. With 10 MB and 6,000 TPS, one run had 99%.
- The walreceiver and its reply take about a tenth of a core, and two of a request's seven wakeups would go if the startup process read the pushed WAL from shared memory.
- The walreceiver creates two files for each 1 MB segment, in the path of waiting requests.
- The feed checks each record's CRC, as replay does again, and hashes each block reference.
- The gains of pushed WAL, overlapping rounds and admission by the startup process are calculated, not measured one by one.
