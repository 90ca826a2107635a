# The history checker

**Problem.** The model check and the simulation cover the log's protocol, but not sockets, PostgreSQL, the shim, gateways
or the controller's targets. The checker had to test the whole from outside. It was written from the guarantees and the user
documents; the implementation was read only for its launch options, and afterwards to seed defects.

All local runs were on a shared 32-core machine at a load average of 80 to 110, so no figure here is a measure of speed.

## The workload

|Option|Why not|
|---|---|
|Insert unique rows|Shows lost commits, but two writers never conflict, and each observation is as large as the history|
|Bank transfers with a constant sum|Shows partial transactions, but a stale or wrongly cut state also has the right sum|
|General list-append with a cycle search|Tests PostgreSQL's isolation, which is not ours. It says nothing about times|
|Two of 16 counters, and an entry for each new value (chosen)||

These were compared by reasoning; only the last was built. Row locks put each counter's commits in a total order, so 16
values name an exact set of transactions. A read or a branch is then 16 numbers, and a prefix maximum of send times and
a suffix minimum of acknowledgement times check it in constant time. A second writer gives out a value twice. A checksum
over the entries ties the hot counter page to the rest of the table.

Choices that keep it free of false alarms:

- A direct connection verifies the postmaster's PID, because another branch's server can reuse the port.
- A route change that failed stays possible for ever, since a paused controller can still apply it.
- Only one log server of a run loses its disk. A client cannot see when an epoch has been archived.
- A server that was already being replaced when etcd was killed is not required to commit.

## Partitions on one machine

A TCP proxy needs no root, but servers listen on ephemeral ports that it cannot know in advance, and it cannot drop one
direction's packets. Each node therefore gets a network namespace, and the checker's namespace routes between them with
`blackhole` rules. That needs root, so the short form has no partitions. It pauses an agent without its servers instead,
which also leaves a replaced server running.

## Seeded defects

Each was patched into the product without being committed. Each cell is one run.

|Defect|First schedule|Final schedule|Reported as|
|---|---|---|---|
|Acknowledge on one replica|Caught|Not repeated|201 duplicate values, corrupt index pages, then a hang|
|Skip the lease check|Caught|Not repeated|146 stale reads on direct connections|
|Skip the route version check|Caught with a partitioned gateway|Not repeated|1,615 reads on the wrong branch|
|Accept a time older than retention|Caught|Not repeated|2 accepted requests|
|Skip the journal's `fdatasync`|Not run|Caught by a power loss on separate machines|3,303 duplicate values, and lost commits|
|Ignore a seal|**Missed**, also with partitions|Caught by the short form, and with partitions|4 duplicate values and a stale read; 1,128 duplicates|
|Resolve an open time|**Missed**|Caught by the short form|3 pairs of branches that contradict each other|

Both misses were faults of the schedule, not of the checks:

- Faults lasted 0 to 3 s, or until a new commit. A host that is cut off only from the controllers keeps committing, so
  the partition ended before any takeover. It could also still reach its successor's agent, and hand over the log. Now
  the first pass always waits for healing, a partition lasts 4 s longer, and it includes the other agents.
- An open time is visible only if commits are in flight during one request and land before a second one. The client
  repeated its target at once, inside the same stall, and longer stalls ended in a failover that discarded those commits.
  Now a pause of under 1 s has its own request, and the repetition waits for a new commit.

## What it found

No run of the unmodified product lost a commit, or gave a stale read or a wrong branch.

|Finding|Fault|
|---|---|
|`main` stayed down for as long as its host could reach the controllers but no log server. The server counted as running, without a lease|Partition from the log only|
|A swap failed because a recovery conflict cancelled the agent's query on the standby|None; updates of hot rows|
|`gc` failed with `not_found`, and once with `corruption`, for a branch that was purged meanwhile|Branch churn; a paused object store|
|`gc` failed with `fenced` when a shard moved meanwhile|Page-server faults|
|A client blocked on a destroyed gateway, because the URI set no `connect_timeout`|A destroyed machine|
|Not fixed: with one dead controller in `--api`, a command reports that connection error, which hides the live controllers' error|A destroyed machine|

## Runs

|Where|Commit|Faults|Commits|Branches read|Violations|
|---|---|---|---|---|---|
|One machine|824df60|32, no partitions|29,186|296|0|
|One machine|824df60|6 partitions and swap faults|3,308|60|1 hang, the first finding|
|One machine, two seeds|824df60|96 partitions and swap faults|75,676|665|0|
|One machine|768a980|125, all kinds but that partition|86,309|788|0|
|One machine|029d4f5|132, overlapping|40,490|406|1, the false `corruption`|
|One machine|9e72944|3 partitions from the log, healed within 21 s|1,863|45|0|
|One machine|9e72944|152, overlapping or during swaps|61,374|646|0|
|One machine|341a66f|70: drains, splits, overlapping|36,747|342|0|
|One machine, 3 log servers|bebf981|34|25,976|203|0|
|One machine|ab03512|45, all kinds|51,633|486|0|
|One machine, two seeds|652ab60|267, all kinds|242,840|2,145|0|
|One machine, two seeds|76ee05b|97, all kinds|90,149|808|0|
|16 machines|824df60|Power loss of one log server, of all, and of all nodes but the object store|14,678|169|0|
|16 machines|824df60|24: partitions, some one-way, and pauses|29,311|258|0|
|16 machines|824df60|Skew of ±0.4 s; steps of ±3 s, ±1 h and +40 days|25,410|318|0|
|16 machines|824df60|8 destroyed machines, 2 of them replaced|36,671|110|0|
|16 machines|652ab60|4 power losses, 7 partitions, 5 pauses|24,770|289|0|
|16 machines|652ab60|Skew of ±0.4 s; steps of +3 s, ±1 h and +40 days|19,042|211|0|
|16 machines|652ab60|7 destroyed machines, none replaced|11,425|105|1 hang, below|
|16 machines|76ee05b|Power loss, a one-way partition, a pause, a step of +1 h, 3 destroyed machines|11,017|141|0|

In the run with the hang, the final `gc` failed for two minutes. Seven of the 14 nodes were gone, and cleanup needs the
clocks of most nodes, as docs/operations.md says. After `node remove` of two of them it succeeded in 3 s. All data checks
passed, but that run did not reach its last branches. The later run destroyed fewer machines, so it is no repetition.

The short form took 48 s and 64 s, and 102 s when confined to 2 cores. The slowest healing of a single fault is the
partition from the log: commits pause for 19.5 s.

On separate machines the time checks allowed 100 ms of skew, and 1 s in the runs with clock faults. While all compute
hosts' clocks were wrong by an hour, commits stopped, and they resumed within a second of the correction.

## Closing the gaps

A second comparison of the documents' promises with the checks gave this list.

|Promise|Gap|What checks it now|
|---|---|---|
|Exact branches at high rates|16 counters allowed a few hundred commits a second, and commits in flight could fall on either side|Groups of 16 counters, one for every four writers. `history --xid` gives the time and LSN of 16 consecutive commits, and branches are made at one of them, a microsecond earlier and a byte earlier|
|Reads from page servers|All updated pages fit in the cache|Each increment also updates a 1 kB row at a scattered position. The row's count follows from the counter, so one update of a stale page shows in every later snapshot|
|No request runs twice|Every write had a unique key and its own COMMIT|Inserts into a table without a key, in autocommit and in multi-statement queries|
|Moving `writes`; read-only endpoints|Not used|A second database whose `writes` moves between empty branches; writes through `reads`|
|Session state|Only protocol-level statements|Settings, role, an SQL prepared statement and an advisory lock, changed and read back|
|Disk and object-store faults|Only kills, pauses and erased disks|A tmpfs that shrinks, EIO from strace, changed bytes, and a proxy that delays or drops responses|

The commit times are the product's own, so that check shows that `history` and `restore` agree and that each time lies
inside its COMMIT. The `commit_time` test compares them with the WAL.

An injected EIO leaves the data in the page cache, so a server that ignored it would lose nothing here. The check is
therefore on the acknowledgement: none may arrive while all log servers but one fail their fsyncs.

Three first attempts tested nothing, although their runs passed:

- Corrupting the files in a page server's directory changed 0 bytes, because the cache file has no name. The fault now
  reaches it through the process's descriptors, and its first run then gave the finding below.
- Full log disks did not stop commits at 4,000 a second, because archived segments are reused. The fault now also pauses
  the object store, and lasts until commits stop, which took 13 to 23 s. With a fixed duration they stopped in one round
  of four.
- An LSN taken inside a transaction missed a target that was 400 bytes too high, in a run with two such targets.

|Seeded defect, one run each|Reported as|
|---|---|
|Resolve a time 1 µs early|15 violations; a branch lacks the commit at its time|
|Resolve an LSN 1 byte late|5 branches on the wrong side of a commit|
|Ignore the error of `fdatasync`|6,970 acknowledgements without a quorum|
|Send an unanswered INSERT again after a crash|4 duplicate rows|
|Lose a custom setting in a move|84 wrong session states|
|Let an open transaction commit after `writes` has moved|11 and 4 violations in two runs|
|Skip the layers' checksums|98 errors, such as a corrupt index, and a crash of a page server|
|Skip the journal's checksums|**Not reported.** The log shows that the WAL records' own CRCs rejected the damaged bytes|

These runs used the product at 97e2122, on a shared machine at a load average of 45 to 80.

|Seed, options|Faults|Commits|Busiest second|Branches read|Violations|
|---|---|---|---|---|---|
|1, 24 writers, 96 MB|21: the new kinds, before the corrections above|189,003|8,305|150|0|
|3, 64 MB|66: all kinds, before the corrections above|58,229|515|543|0|
|6, 12 writers, 96 MB|67: all kinds|238,097|5,943|364|14, below|
|7, 8 writers|62: disks, overlapping, during swaps|92,126|3,435|353|10, below|
|8, 24 writers, 96 MB|24: kills, swaps, lost etcd responses, overlapping|136,805|5,014|147|0|
|9, 8 writers|15: all log disks full, in three rounds|49,499|1,972|187|1, below|
|10|24: all fsyncs delayed, in six rounds|2,463|345|59|1, below|

**First finding.** The 24 violations of seeds 6 and 7 are one defect. After a page server's disk cache was corrupted, `gc` failed with
`corruption` although the object was intact, once for each damaged chunk. Page reads fell back to the object store, but
compaction's reads did not. No commit was lost, and no read was wrong. With the fix in 461ecb3, 17 rounds of corruption
and 21,353 commits gave no violation.

**Second finding.** A move of `writes` returned at its timeout while two commits on the old branch still waited for a
stalled log. A read of that branch 45 ms later had 558 rows, and one 11 s later had 560. Delaying every fsync by 800 ms
was added to make that situation common, and reproduced it in one of nine moves. Backends now count
themselves in shared memory from their check of the fence until their commit is durable. The move waits for zero, or
fences the whole server.

At 4d8586b, seed 12 with 8 writers and 64 MB ran all kinds: 71 faults, 101,708 commits, 359 branches read and no
violation, at a load average of over 100. That commit still has the second defect.

The slowest healings were 19 s for a host cut off from the log, 9 s and 14 s for a paused postmaster under a running
agent, and 11 s for a compute host with a full disk.

With TLS at the gateway and the servers, two short runs passed, and a wrong CA certificate was refused.

## Runs on the release candidate

All used TLS between nodes and to clients. No run lost a commit, or gave a stale read or a wrong branch, but the data
checks of two runs never ran, as the second table shows. One Recovery violation is open.

On one machine, shared, at a load average of 10 to 170:

|Commit|Seed, options|Faults|Commits|Branches read|Violations|
|---|---|---|---|---|---|
|66db336|21, 4 writers, 64 MB|72: all kinds|225,571|514|0|
|039ee79|41, 12 writers, 96 MB|72: all kinds|157,206|319|0|
|039ee79|42, 64 MB, 10 minutes|140: all kinds|103,600|850|0|
|07d58f2|45, 12 writers, 96 MB|72: all kinds|324,203|400|0|
|07d58f2|43, 24 writers, 96 MB|28: swaps, stalls and kills|171,372|268|0|
|07d58f2|44|72: all fsyncs delayed, with 19 moves of `writes`|6,518|163|0|
|bd11ca1|46, 12 writers, 96 MB|72: all kinds|374,529|417|0|
|bd11ca1|44|52: all fsyncs delayed, with 13 moves of `writes`|7,056|136|0|

The busiest second had 6,026 commits.

Each deployment on separate machines had 17 virtual machines of 2 or 4 cores, 2 ms apart: three etcd members, two of them
with a controller, 4 log servers, 3 page servers, 3 agents, 2 gateways, MinIO with added latency, and the checker. It
followed docs/deployment.md, with a restart loop in place of systemd. chrony synchronized the clocks, so the time checks
allowed 10 ms, and 1 s only with clock faults. Runs had 96 MB of data and mostly 500 to 1,800 commits a second.

|Schedule|Faults|
|---|---|
|Power|Power loss of one log server, twice of all four, and twice of all nodes but the object store; 5 pauses and one of all compute hosts; 5 partitions, 3 of them one-way. From 07d58f2 on, 3 more cut two compute hosts off from the log. Seed 31, 24 writers|
|Clocks|Skew of ±0.4 s; 10 steps of ±3 s, ±1 h or +40 days on computes, controllers, page servers or one log server. Seed 32, 24 writers|
|Destruction|A log server, two compute hosts, a page server, a gateway, and a controller with its etcd member. Seed 33, 48 writers|
|Replacement|After that, the log server and a compute host return on new machines, and a second log server is destroyed. Seed 34, 8 writers|

|Commit|Schedule|Commits|Branches read|Swaps|Outcome|
|---|---|---|---|---|---|
|8707965|Power, until the hang|100,762|21|6|**Hang** of four reads. Data not checked|
|8707965|Clocks|185,855|311|13|No violation|
|039ee79|Power|156,929|234|10|No violation|
|039ee79|Clocks|179,833|308|13|No violation|
|07d58f2|Power|203,345|285|12|No violation|
|07d58f2|Destruction|311,751|173|2|**No swap finished** after the faults. The final read timed out; the data checks passed with that read repeated by hand|
|07d58f2|Replacement|72,898|42|11|No violation|
|07d58f2|Clocks|259,760|361|9|**The final read timed out.** Data not checked: the cluster was erased before the read was repeated|
|bd11ca1|Power|193,910|279|12|No violation|
|bd11ca1|Destruction|304,742|155|5|**No swap finished** after the faults. The data checks passed with the final read made by hand|
|bd11ca1|Clocks, shortened to 6 steps|109,817|144|10|No violation|

The two runs with a final read by hand did not reach their last branches.

**A client waited for a gateway that had lost power.** A client that awaits an answer sends nothing, so it never gets the
restarted machine's reset, and drivers probe only after two hours. A killed process closes its sockets, which is why one
machine never showed it. With keepalives `psql` failed after 10 s; without them it still waited after 53 s. 039ee79 puts
them in the URI.

**Two cut-off hosts kept `main` down, although the third was healthy.** That was no violation, and showed only as 10 s
without commits. The controller probed one host but moved the server to another, and each retry probed the other faulty
host, which was now the emptiest. From 07d58f2 on, such partitions stopped commits for at most about 7 s.

**A swap's replacement fell up to 21 MB behind** at about 1,000 commits a second, while replay used 4% of a core. The feed
remembered 16,384 pages as loaded, whatever the cache's size, so replay read evicted pages one round trip at a time.
bd11ca1 bounds that by the cache. No swap of the repeated run then ended more than 662 kB behind.

**Open: a swap can keep timing out under saturation.** In that repeated run, 48 writers that never pause and every server
shared the last compute host, of 4 cores, whose load average had been 15 in the first run.
All six swaps after the last fault reached their 20 s timeout with nothing changed: three because connections stayed
busy, and three because replay did not catch up within 15 ms. Commits continued.
`--force` and the default timeout of 5 minutes were not tried.

**The final read's timeouts were the checker's.** One index scan for each counter read the whole table again through the
32 MB cache. It is now one bitmap scan of the same index, which took 10 s for 609,000 entries. A first rewrite with
`counter_id >= 0` did not help, because the planner then made no bitmap scan.

**Not covered:** 12,000 commits a second; power loss of the object store, and error statuses from it (only delays and
broken connections); corrupt caches on compute hosts; `restore --route writes`; `LISTEN` and replication slots; and
disk faults on separate machines.

A review of the bitmap read found it weaker than the index scans that it replaced: a bitmap merges duplicate index entries,
ignores their order, and hides missing ones once it is lossy. The final read now also runs `bt_index_check`, with enough
`work_mem` for an exact bitmap. Only the short form has run with that addition.

## Sequences, slots, long readers and the handover

|Promise|Check|Alternative, not built|
|---|---|---|
|Sequences|With `CACHE 1`, a value must exceed all that were committed before its request|Order within each connection misses a regression that only a new connection sees. Uncommitted values may repeat after a crash, so they set no bound|
|Slots|Each counter's decoded values may repeat, but not skip. A message that is committed after the final read ends each consumer|Comparing sets at the end misses a wrong order, and cannot tell a slow consumer from a lost change|
|Long readers|The second statement reads all tables, so the old server fetches pages that its successor has changed|Reading the counters again would hit one cached page|

The proxy cannot answer inside the object store's TLS session. To inject a status it closes the connection, and answers
the client's retry itself. Each repair prints how many responses were affected, because earlier faults had tested nothing.

`cluster up --link-delay` relays TCP, so it cannot be combined with the namespaces, and the test kernel has no netem. The
checker routes the nodes' packets through a TUN device instead. Two attempts failed first:

- Connections opened, and then carried nothing. Early demultiplexing had matched each packet to a local socket, and the
  kernel does not forward such packets.
- At a load average of 250, one round of a swap fault took 20 s. All nodes shared the checker's session, and so one
  scheduler group with about one core. Each now has its own, as after `cluster up`.

|Finding|Commit, seed|Cause|
|---|---|---|
|A slot lost changes for good: "requested WAL segment has already been removed"|6249510, 103|The agent read `restart_lsn` from a corrupt state file without checking its CRC, and moved the pin|
|A slot failed on every later server|6249510, 103|A corrupt decoding snapshot was copied into the log|
|`pg_recvlogical` received about 20 of the checked transactions a second, and missed the recovery timeout|39c57ef, 103 and 104|A WAL sender reopens a timeline's last segment for each page, and each open fetched 1 MB from the archive. The SQL consumer was not affected|

All three are fixed, each with a cluster test. The first run also reported 11 `XX001` errors of a consumer on the very
server whose snapshot files the checker had corrupted. Stock PostgreSQL gives those too, so they are now accepted: only
from consumers, and only until that server's successor commits.

These runs used test builds on 32 shared cores, at a load average of 110 to 300. Three earlier ones were abandoned for
defects of the checker: two for the TUN device, and one because `pg_recvlogical` had no CA certificate.

|Product|Seed|Faults|Round trip|Commits|Swaps|Long reads across one|Outcome|
|---|---|---|---|---|---|---|---|
|6249510|102|12: single links, swaps|4 ms|3,810|4|0|No violation|
|6249510|103|27: statuses, corrupt disks|0|14,148|5|0|**The first two findings**|
|39c57ef with their fix|103|28, likewise|0|16,033|5|0|**The third finding**|
|The same|104|88: all kinds|0|45,878|3|0|**The third finding**|
|b34b649|111|15 at the handover|4 ms|5,955|11|3|No violation|
|b34b649|112|15 at the promotion|4 ms|5,719|13|5|**The third finding**|
|b34b649|113|14 at the resumption|4 ms|6,700|14|5|No violation|
|b716cde with the third fix|103|35: statuses, corrupt disks|0|26,012|5|3|No violation|
|The same|114|35 at the handover and promotion|10 ms|9,743|32|20|No violation|
|1b7c91f|115|51 from the handover to the resumption|10 ms|18,722|47|28|No violation|
|1b7c91f|104|89: all kinds|0|74,968|3|2|No violation|
|11169c2 with standbys|116|35 at the other steps, without a standby|4 ms|10,889|30|16|No violation|
|The same|121|48, with a standby|0|47,502|4|1|No violation|
|The same|122|42, with a standby|4 ms|7,796|3|3|No violation|
|17aa93b|131|14, with a standby|4 ms|9,502|6|4|No violation|
|17aa93b|112|35 at the promotion|4 ms|17,397|33|18|No violation|

Two slow recoveries were no violations, and are not fixed:

- A server crashed just after its host had lost etcd, and commits stopped for 11.3 s (seed 102). The agent spent 5 s of
  that on closing the epoch, before it changed to a controller's relay. With a standby the gap was 4.3 s (seed 131).
  [It was fixed later](failure-detection.md#one-node-loses-one-link).
- Losing the new host or server just after its promotion stopped commits for up to 10.4 s. In one case the fenced server's
  next start began almost 4 s after its failure, for a reason that was not found.
  [swap-drain.md](swap-drain.md#a-lost-successor) has the later fix.

## Release builds after the last fixes

|Where|Product|Seed|Faults|Commits|Swaps|Violations|
|---|---|---|---|---|---|---|
|16 machines and 6 of the object store|b9ce5ad|204|Power losses, partitions and pauses, some during swaps|106,054|23|0|
|The same|b00d7d7|205|4 power losses, 2 partitions, a pause, clock steps of +1 h, -1 h and +40 days, 3 destroyed machines|99,427|22|0|
|One machine|b00d7d7|201|36, of which 34 during swaps: 26 at the planned step, and 8 at the next|14,207|33|0|
|One machine|b00d7d7|202|69, with a standby|77,252|5|0|
|One machine|b00d7d7|203|49, of storage|110,304|6|0|
|One machine|ac82a66|201|36, as above|16,800|33|0|
|One machine|ac82a66|206|65: disks, fsyncs and splits|80,851|1|0|

The count of long reads across a swap is an upper bound, because the first read need only precede the swap's end. The
exception for consumers on a corrupted host matches a time interval and any error code, which is broader than necessary.
A fenced server answered 58030, "Input/output error", which wrongly suggested a failed disk. It now names the cause, with
57P01 for a read and 08007 for a commit.

## Hot rows, and a commit path that was not checked

**Problem.** Early lock release lets backends see a commit that can still be lost, and only withholds their output. The
checker recorded reads and acknowledgements, but no other output. Worse, logical decoding suspends pipelined commits. Since
the consumers were added, every run had therefore checked mostly the other commit path. `--no-slots` leaves them out.

Each update of a hot row has an ID, so every output reduces to one claim: at least N of these IDs have committed. The final
state must bear it out. Three details decide whether a leak shows:

- A correctly withheld reply blocks its connection. One client that tried the outputs in turn would stop at the first, so
  each kind has its own connection.
- A row count or a unique violation reveals only what the statement names. Those statements name the updates that have no
  reply yet, which the clients share in memory.
- A reply to a backend's own COMMIT need only wait for that commit. One query therefore commits, sleeps and reads.

The fault pauses all log servers and then kills them, which discards the appends in their sockets. In between, the waiting
backends are cancelled, terminated or left until the lease expires.

|Product, seed 302, 12 hot writers, 4 ms, one run each|Outputs that revealed a lost commit|
|---|---|
|Early release without the wait for output (seeded)|346, of all ten kinds: from 4 reads after a COMMIT to 120 plain reads. 819 violations in all|
|Early release whose output waited only for the tables that it had read|**107**, all of one kind|
|Early release whose output waits for every early commit|0, while 228 updates were not saved|

**The second row is a real defect,** found before that design was merged. Its first eight kinds of output were clean. Reading
it suggested a relay: one session takes an advisory lock on the value that it has read, and another, which reads no table,
fails to get that lock. Row locks in other tables and sequences could relay a value likewise, but were not tried.

### The exception for corrupted hosts

It had accepted any error of a consumer within a time interval. Now the error must have the code and text for a file in the
directory that was corrupted, and come from that very postmaster. The SQL consumer reads the postmaster's PID in the same
query, because a connection can move between two queries. `pg_recvlogical` shows no PID, so its connection must overlap
the interval. Its errors, and those of a corrupt WAL record, which have the code `XX000`, had not counted anywhere. Now they do.

### Faults at the planned step

A swap fault that arrives a step late is now repeated with an eighth of its delay. With the steps divided among six machines,
all 152 combinations were hit within ten minutes.

### Runs

Commits include the updates of hot rows. "Local" is a cluster on one virtual machine of 4 cores, at a load average of 10 to 50.
Each separate deployment had 17 virtual machines about 3 ms apart: the checker (8 cores), 3 compute hosts (4 cores), and with
2 cores each 3 etcd members with controllers, 4 log servers, 3 page servers, 2 gateways and MinIO without added latency. Their
time checks allowed 100 ms, and 1 s with clock faults. Unless a row says otherwise, it used a release build and TLS.

|Where|Product|Seed|Faults|Slots|Commits|Mean, peak a second|Swaps|Violations|
|---|---|---|---|---|---|---|---|---|
|Local, six runs|608e57d|310-315|393, with all 152 swap combinations|No|435,819|91-131, 239|350|0|
|Local|608e57d|331|73, with a standby|No|139,346|281, 1,048|5|0|
|Local|608e57d|332|118: corrupt WAL and disks, lost tails|Yes|83,404|170, 620|34|1 false, below|
|Local|608e57d|333|90: all kinds|No|188,022|303, 2,227|4|0|
|Local|7c6f73a|332|118, as before|Yes|68,433|139, 520|33|0|
|Local|7c6f73a|334|60, of page servers and their replicas|No|99,181|191, 788|1|0|
|Local|7c6f73a|335|107: all kinds, with a local gateway|Yes|156,651|271, 875|4|0|
|Local, two runs|589b70d|336, 337|None|One|199,266|101-441, 936|109|0|
|32 shared cores, test build, no TLS|ca3a53e|304|52, with a local gateway, and where socket loans are possible|No|Over 259,205|1,910, 5,447|11|0|
|32 shared cores, test build|6efe1cb|301|14: lost tails and partitions from the log|No|192,422|2,748, 8,069|5|0|
|32 shared cores, test build|The final early release, before its merge|305|49, with a standby: lost tails, fsyncs, swaps|No|59,644|292, 796|8|0|
|Separate|608e57d|321|Hosts, agents and servers killed or paused at six steps of a swap|No|487,462|1,003, 2,166|46|0|
|Separate|608e57d|322|Power loss of one log server, twice of all, and of all etcd and compute hosts; 7 partitions, 4 of them one-way; 5 pauses|No|721,869|1,670, 3,988|18|0|
|Separate|608e57d|323|Skew of ±0.4 s; steps of ±3 s, ±1 h and +40 days|Yes|191,947|650, 1,434|21|0|
|Separate|7c6f73a|324|Standbys|No||||Not checked: the checker's machine was lost, for an unknown reason|
|Separate|589b70d|324|Standbys killed, paused, erased and rolled back; each compute host cut off; a local gateway killed, paused and cut off|No|357,476|835, 1,801|8|210 false, below|
|Separate|83540d8|33|The six destroyed machines of the open violation, with 48 writers|No|182,880|564, 1,364|19|0|

Three more runs ended during their setup, because the checker dropped the route from the local gateway's URI.

**The open violation is closed.** On the last compute host, seven swaps finished in 4.8 to 16.8 s of their 20 s timeout. The
checker abandoned an eighth, whose result is unknown. That is one run with little margin. The checker now also has long readers and sequence clients, which add load.

**A report blocked a swap,** and made it time out (seed 310), if `reads` had left the branch since the report began. By hand, the
swap took 10.5 s instead of 0.4 s. It was no violation for the checker, which only requires the last swap to finish, and showed in
the list of errors. 1d36586 fixes it.

Both false alarms were the checker's:

- `pg_recvlogical` never connected, because it inherited another cluster's `PGSSLROOTCERT`.
- At the end of its duration, `external` cancelled its swap client during an `endpoint set`, which took effect without a record.
  With that request added from the audit log, the same history has no violation. The client now finishes its request.

Seen, but no violations:

- A gateway that restarted a second before a switch ended a connection with 57P01 (seed 304).
- Four runs of `gc` exceeded the client's 90 s while page servers kept failing on a saturated machine (seed 334).

## The check after early lock release was merged

The machines were as above, and the product was 9fbf3d7 unless a row names another. No run had a violation.

|Machines|Seed|Faults|Commits|Mean, peak a second|Branches read|Swaps|
|---|---|---|---|---|---|---|
|Separate|421|47 kills and pauses of a host, its agent or its servers, at six steps of a swap; a local gateway|505,636|1,173, 3,059|350|42|
|Separate|422|With a standby: power loss of one log server, twice of all, and of all compute hosts; 6 partitions, 3 of them one-way; 4 pauses; 5 destroyed machines|823,511|1,752, 3,543|266|26|
|Separate|423|With slots: clock skew of ±0.4 s and steps of up to 40 days; 6 kills, pauses, erasures and rollbacks of the standby; 4 kills of a compute host|183,232|594, 1,474|286|13|
|4 cores, six runs|410-415|476, with all 152 swap combinations at their planned step|485,527|105-134, 229|1,579|408|
|4 cores|433|92: every kind but those of standbys|260,597|429, 1,351|273|3|
|4 cores|435|105, likewise, with slots and a local gateway|111,145|187, 865|372|4|
|4 cores|431|71, with all faults of standbys|151,726|354, 1,398|263|5|
|4 cores|432|94, with slots: corrupt WAL and compute disks, lost tails|49,154|115, 301|317|26|
|4 cores|434|119: lost tails and failed fsyncs|55,028|127, 413|332|12|
|4 cores|436|None|100,512|231, 385|454|52|
|32 cores|404|50, with a local gateway, and without TLS, which allows socket loans|222,127|1,057, 2,909|320|11|
|32 cores|405|41: lost tails, partitions, a rolled-back log disk|291,518|1,388, 5,047|217|10|
|32 cores, ff73220, test build|406|61: lost tails, failed fsyncs, interrupted swaps|105,026|466, 1,468|257|9|
|4 cores, ff73220, four runs|441, 442, 444, 446|242, likewise|172,108|156-185, 579|899|42|

Seed 423 had ten faults of the standby scheduled by each host's wall clock, which the same run stepped, so only six happened.
The longest gap between commits of seed 422 was 9.7 s, when all compute hosts and log servers were off for most of that time.
Without faults (seed 436), 23 connections through gateways ended, all of the clients that hold session advisory locks.

Two small fixes followed: a moved transaction's `set_config`, and a panic of an exiting backend, which the test suite found and the
checker does not look for. A test build of 338c6d2 then ran for 4 minutes on 32 cores, with seed 901, 52 faults, 14 swaps and
221,137 acknowledged updates of hot rows. It had no violation.

## A kill that was not recorded

A round that pauses or kills a standby can also kill the primary's host, but it was recorded as one that must spare all
connections. The check passed only because that kill usually came within 15 s of the previous fault. On an overloaded machine it
came after 16.6 s. The kill is now a disruption of its own, and the standby's fault before it must still spare every connection.

## The check after the log's connections were multiplexed

All runs used TLS, and 11 cores of a machine at a load average of 50 to 150. None had a violation, and none reached 12,000 commits a second. The last used a
development build of d01cd967, and the others an optimized build from shortly before it. A recorder's peak is that of its busiest database.

|Tool, seed|Faults|Commits|Peak a second|Branches read|Completed swaps|
|---|---|---|---|---|---|
|Checker, 11|64 rounds of the default kinds|371,600|3,813|372|4|
|Checker, 12|28 rounds: pauses, partitions, erased log disks, lost tails|166,819|6,044|169|4|
|Checker, 14|17 rounds: pauses, erased log disks, killed page servers|179,969|7,079|129|4|
|Recorder, 2; three databases|11 kills, 7 partitions, 4 erasures, 3 pauses|267,114|1,497|47|9, and 21 forced|
|Recorder, 3; four with 16 MB caches|4 erasures, 3 lost tails, 2 pauses, a partition|101,938|2,046|20|17 forced|

## The check after replicas and warmed plans

A model that wrote none of the code ran a release build of d4f028b7, on a machine at a load average of 150 to 350. No run had a
violation, and none came near 12,000 commits a second. There were no partitions or disk faults other than one erasure.

|Tool, cores|Faults|Commits|Writes a second|Branches read|Swaps|
|---|---|---|---|---|---|
|`bench run`, 16; 12,000 offered|Kills of a log server, a page server and the postmaster; a paused log server|63,812|1,566 before the faults, 1,365 during them|0|1|
|The same with TLS, 4|The same|34,245|1,455 and 1,039|6, with `bench verify --at`|1|
|Checker, 16; seed 4401, 160 writers and 16 of hot rows|9, with a lost tail and an overloaded host|32,082, and 2,400 of hot rows|Mean 269, peak 1,265|151|3|
|Checker, 4; seed 4402, with TLS, replicas and a slot|10, with two overloads of the host|6,463|Mean 39, peak 165|152|6|

In three alternating runs on the same 4 contended cores, 204a753 reached 6,886–7,350 TPS, and d4f028b7 1,364–1,775. One run of a build
from before replicas reached 988. The probable cause is [CPU shares](cpu-shares.md): each backend of 204a753 is an autogroup, while now
they all share their agent's, and got 0.47 cores against the other load. No run isolated that. Compare these builds, and repeat the check at
12,000 TPS, on an idle machine.

## The check at 12,000 commits a second

A model that wrote none of the code ran a release build of 8cb775a3 on 32 otherwise idle cores. No run had a violation. Each cluster had TLS,
4 log servers, 3 page servers, 2 gateways, 2 controllers and an endpoint with 2 replicas. All but the last row had 4 compute hosts and 200 MB of loaded orders.

|Run, seed|Seconds|Faults and operations|Commits|Mean, median, peak a second|Recorded reads|Branches read|
|---|---|---|---|---|---|---|
|12,000 offered, with a standby, 501|100|26|1,329,481|12,723, 13,000, 28,755|59,639|8|
|The same without a standby, 503|69|17|933,157|12,734, 13,006, 29,445|41,667|7|
|With a standby, `--link-delay 500us` and a 256 MB cache, 505|107|26|1,312,099|11,660, 12,629, 18,213|43,701|8|
|Overload, 502: 60,000 offered by 256 writers, 48 CPU-bound clients, and 200 clients that logged in 17,326 times|47|7|300,108|5,091, 5,584, 9,286|31,215|7|
|The history checker, 504: 160 writers and 16 of hot rows|20|5|135,967, and 17,337 of hot rows|Mean 5,677, peak 11,156|7,334|76|

`bench run` offered the load, and further recorded clients added up to 1,000 commits a second. It works off a backlog at full speed, so 68 of
the first three rows' 69 events began after a second with at least 12,000 commits. Writes never stopped for more than 3.5 s, and no login of the overload was refused.

|Kind|Events of seeds 501 and 505; seeds 502 and 503 had subsets|
|---|---|
|Kill|A log server, a page server, a gateway, the postmaster, a replica, etcd with both controllers; all log servers and the host, with unflushed commits|
|Pause|A log server, a page server, a gateway, the object store, the host, its agent alone, a replica's replay|
|Erase|A log server, all page servers, the host|
|Swap|Planned, forced, and with a kill of the old host 0.3–2.5 s after its start|
|Restore|`reads` to a time and to before an XID; `writes` to a time, and back to `main` after another event|
|Revert|With `--merge --add`, on counters that the load kept updating; another with a kill of the postmaster, and then repeated|

The first four rows used an oracle that shares no code with the product, and is not in the repository. It decoded the history files of `bench run`, added the
record of psycopg clients on endpoints and direct connections, and compared both with the rows of every branch. It checked durability, exact and
monotonic branches, one writer, at most once, fresh reads on the primary and on replicas, routes, read-only endpoints, sequences, a session's setting, repeatable reads, and
that a reversal removes its mistake once and keeps every other commit. Up to two targets of each run were within 3 ms of a kill, pause or resumption. In each run it
also detected all 17 kinds of violation that were planted in a copy of the record, and `bench verify --at` passed on one branch. In a sample of the replica
endpoint's reads, 99% ran on a replica.

Its one false alarm, in a trial at a low rate, was a search of the logs for `PANIC`. A replaced server reports 08007 at that level by design.

Not covered:

- All disks were in memory, so an fsync cost nothing. There was no power loss, partition, full or corrupt disk, or clock fault.
- No run had a slot, a local gateway, a template, `table restore`, `revert --batched` or a conflict of a reversal. Only the last row had cleanup.
- One database ran at a time, for under two minutes. Faults followed each other 1.5 s after writes had resumed, and did not overlap by plan.
- The kills during swaps and reversals came at random times, so they may have missed the handover and the reversal's commit.
- With link delay and the small cache, the mean stayed under the offered rate: the backlog of the outages was not worked off before the end.

### The release's code

The same oracle then checked the program of the release archive, built from d5571274, with new seeds. It found no violation, and detected all 17 planted kinds in each run.

|Run|Events|Commits|Median commits a second|Reads|Branches read|
|---|---|---|---|---|---|
|Standby, seed 33323|26|1,290,533|13,044|60,924|8|
|Overload, seed 33324|5, and a pause that was not injected|299,331|5,191|30,197|7|
|The same seed again|6|280,120|4,910|28,960|7|

The first overload run was reported as failed, because its injector read the title of a process that had exited. The injector was corrected for the second.

## The check after the fixes of replicas

Both runs used `--replicas 2 --namespaces` with all kinds of faults, TLS, and a test build of the changes of 3e67f3bd, on 4 cores of a machine at a load average of about 200.
Neither had a violation. Later changes of the waits between pipelined statements were not part of that build.

|Seed, flags|Minutes|Faults|Commits|Mean, peak a second|Reads of the replicas' endpoint|Branches read|Swaps|
|---|---|---|---|---|---|---|---|
|53, `--no-slots --writers 4 --data-mb 32`|14|129|39,008|49, 493|65,507|415|5|
|54, `--standby --pg-recvlogical`|13|110|19,505|25, 227|60,740|504|4|

A third run, with seed 5354 and `--standby --no-slots --writers 4 --data-mb 32`, included the waits behind `Parse` and `Bind`, before their timeout of 1 s. In 14 minutes
it had 110 faults, 24,164 commits, 59,497 reads of the replicas' endpoint and no violation.
