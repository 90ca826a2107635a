# Restarting a fleet behind a limited object store

The [run with 1,000 databases](control-plane.md#the-run) neither restarted by itself nor completed its verification. `fleet_restarts_behind_limited_object_store_with_every_commit`
repeats the restart on one machine: all nodes but etcd and MinIO crash under writes, the page servers lose their disks, and all start together. The store then serves 8 requests
at a time, for 50 ms each. Each database has 8 shards and 2,000 earlier rows.

Each row is one run of a development build, on four cores of a saturated machine. The time ends when every database has accepted a write and returned all its rows.

|Databases|Build|Commits before the crash|Lost|Seconds|Requests served|Abandoned|Most waiting in the store|
|---|---|---|---|---|---|---|---|
|120|Reads bounded|1,050|0|522|59,038|57,330|1,919|
|24|Reads bounded|1,887|0|43|4,918|4,214|597|
|24|Also small uploads, and later hedges|2,058|0|36|5,000|1,539|643|

No operator acted. With 120 databases, the processes had about 4.5 GB halfway through, and the last server ran after 5 minutes. Some of the first minute went to verifying the bucket at the
proxy's address. Starts that waited for the store were replaced several times, which cost time but no commit.

Nearly half of the reads were sent twice, because every response was slower than the hedge delay. That delay now follows the recent latency, which removed two thirds of
the abandoned requests. I took the waiting requests for manifests, and gave uploads under 64 kB a limit too. That did not lower their peak, whose cause is unknown. The count includes
abandoned requests, and deletions, listings and probes pass no limit of the client. The last build was not run with 120 databases.

## Twice the size fails on four cores

Two later runs had all those mechanisms, and the same method. They ran in a network namespace, which has enough ports.

|Databases|Shards|Commits before the crash|Result|Seconds|Requests served|Abandoned|Most waiting in the store|
|---|---|---|---|---|---|---|---|
|60|480|1,604|None lost|99|14,638|2,711|479|
|240|1,920|167|**Not verified**|Over 900|62,387|33,607|1,775|

The 240 databases took 13 GB of memory and 3 GB of disk. For 6 minutes, starts failed because page servers did not answer or had not ingested in time, and each
server was moved about once a minute (1,742 moves for failed starts). The moves had almost ended after 8 minutes. The machine's load average then rose from about 200 to over 1,100,
agents' etcd requests timed out, and the checks that the output shows got no response within their 30 s. So no commit is known to be lost or kept.

The store served only 66 of its 160 requests a second on average, which pointed to the four cores.

## Three causes, two of them fixed

Three more restarts of one such cluster counted the store's requests by kind, and profiled the cores. It had 1,942 manifests and 8,049 runs. The store's proxy had
its own process. The runs are not equal: each began with the state that the previous one left, the first used a release build, and in the later two one page server had
lost its shards by starting 1.5 s after the controller.

|Build|Most servers have a postmaster after|Load average then|Result|
|---|---|---|---|
|Unchanged|About 370 s|Up to 1,700|None of 240 answered in 614 s; stopped|
|Bounded preloads and replica starts|About 300 s|Up to 1,490|None answered in 451 s; stopped|
|Also slower polls|About 290 s|170 to 270, as without the run|All servers ran. **Only 11 answered in 900 s**|

1. **Optional reads came first (fixed).** Each shard's manifest and run directories were read by its owner, by its preload and by its replica, all at once and in the queue of
   clients' reads. That queue exceeded its timeout of 120 s, and 2,802 reads began again at its end. A node now selects layers for 8 shards and starts 16 replicas at a time,
   after which fewer than 10 reads had timed out in 5 minutes.
2. **Waiting used the CPU (fixed).** A read that waited for a page server polled its route every 10 ms. With about 1,300 warming threads and 1,000 backends waiting,
   the polls of the warming threads alone took 30% of the cores. etcd requests and probes timed out, and the store's rate fell by half or more, which prolonged the waits. The interval now grows with the wait.
3. **The store has too little left for reads (open).** In the last run, uploads and deletions of manifests took about 40% of its requests for minutes, in a limit of their
   own beside that of reads. Probably each shard publishes one a minute while its WAL advances, which would be 96 requests a second for 1,920 shards. The page server without shards still
   loaded 1,350 replicas, with a third of all reads. Pages arrived at 40 to 80 requests a second, for all databases in turn, so hardly any finished early.

Starts are not limited while they wait for storage, and they were still moved: about 1,230 times after a failure, and 270 times because a loaded store failed their host's probes. The page
servers' caches survive those moves. From 750 s on, another cluster shared the cores. After 900 s, the check went on with 24 clients, and a minute later the store lost its limit. When time
ran out 2 minutes after that, 33 databases had returned their rows to it. **None of the databases that answered had lost a commit, and the others are not verified.**

**Cost.** A page server with hundreds of secondary shards has their replicas some seconds later. A preload that waits can find its manifest replaced, and its layers then load
on demand. A read that has waited for seconds notices a moved shard, or its server's end, up to 250 ms later.

Stalled reads of one database can hold all 8 selections. In a model-run test, another database's split then took 40 s instead of 1 s.

**Tests.** `restarted_page_servers_start_few_replicas_while_reads_stall`, and the Rust tests `preloads_of_many_shards_read_few_manifests_at_a_time` and
`long_wait_for_a_reply_polls_less_and_less_often`.

**Next.** Let a manifest that only advances its LSN wait while reads are queued, and compare hosts before a stalled start moves.
