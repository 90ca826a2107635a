# The load on etcd and the object store

An idle database with eight shards made 2.2 requests to etcd a second. Each secondary read each manifest every 5 s, and its replica
again every 15 s.

|Option|Verdict|
|---|---|
|Page servers watch the table of manifests|Not built. Every flush would go to every page server|
|One watch for each database and secondary|Not built. That is 1,000 watches for each node of a small cluster, and as many connections to a controller that relays them|
|The owner notifies the secondary|Not built. A lost message leaves the secondary stale until the next flush|
|**The secondary asks each owner for a version of all its shards, in one call**|Chosen. It reads etcd after a change, or if the owner does not answer|

A node probed the object store twice a second. It now skips a probe if a real request that began in the same interval has succeeded at
every endpoint, so a fault shows as early as before. An idle node still probes, because placement must know of its fault before it gets work.

## Whole tables

Nodes still follow whole tables, apart from the record of their own process. Keys are ordered by table and then by database, so following
only a node's databases needs a watch for each table, database and node: about 100,000 for 1,000 databases with eight shards, against 2,000 today
(computed). It would also change what the absence of a record means to each reader. A key layout by database, or an index by node, should come first.

## The agent's timers

An idle server woke its agent about 19 times a second, counted from the intervals in the code.

|Change|Wake-ups saved|
|---|---|
|Backpressure waits for the next commit|10 a second|
|The checks of the lease, a stop signal, hangs, huge pages and dependencies converge on one timer|7 a second|
|A server without a client or a new process is not checked for hangs|A blocking task and 6 of 7 reads of `/proc`, twice a second|

One timer for all servers was rejected: hundreds of checks at once would delay commits. The check of replication slots still polls,
because cleanup relies on its period.

## Measurements

They are single runs of `benchmarks/fleet.sh` with 24 databases of three shards, on four cores of a saturated machine, with an unoptimized control plane.
Only the counts carry over to other builds.

|Measure|Result|
|---|---|
|etcd requests of an idle database|None above the noise of 0.03 a second. Cleanup and the scan for orphans still read a few records every 10 to 15 minutes|
|Its CPU, before the log's connections were shared|6.9 millicores in the agent, 2.1 in page servers and 1.5 in log servers|
|Its memory|41 MB, mostly in page servers and including their caches. In another run, turning off the allocator's huge pages saved 9 of 57 MB|
|An even load after the loss of each domain in turn|206 s, with no client error|

**The loss of a domain took up to 10.2 s.** It had held etcd's leader. etcd drops a write that it gets during an election, so the controller
recorded the lost nodes only after its timeout of 5 s. Health records and leadership claims are conditional, and are now sent again after 1 s. The longest gap
was then 7.3 and 6.1 s in two runs. A shorter timeout for all requests was not built, because it would fail them whenever etcd is slow.

## Failovers of hundreds of servers

With 100 to 150 databases on 16 cores of a busy machine, the loss of a domain stopped commits for 7 to 15 s. The logs and a profile showed four causes.

|Cause|Change|
|---|---|
|After the election, a member of the bundled etcd often answered no read for 7 s (`timed out waiting for read index response`), and nodes waited for their timeout of 5 s|A request that has waited 300 ms probes all members. It is abandoned after a new Raft term, or if its member is much slower than another|
|A dead host's lease had expired before the gateways' probe answered, so its servers moved as after an overload. The next domain's loss found the budget empty, and its moves took 6.6 s|The assessment continues while the limits refuse its cause|
|Huge pages took 21% of all CPU time of a restart, because the catalogs alone exceed an eighth of small shared buffers|A server must use at least 32 MB|
|Every attached shard listed its objects 5 s later, while starting servers waited up to 4 s for their own listings|One orphan scan at a time on each page server|

Hedging every request was rejected, because it would triple the load of a slow etcd. Each change of a table also woke every server or subscription
that waited on that table; `wait_for_prefix` wakes only those of the changed key. The changes were measured only together.

|Gap in seconds, with `benchmarks/fleet.sh`|Before|After|
|---|---|---|
|150 databases, busy machine, one run: host|3.9|3.1|
|Domains|12.9, 11.0, 14.9|3.8, 7.9, 7.5|
|300 databases, idle machine, alternately: host|2.5, 3.7, 3.1|2.5, 2.6, 2.8|
|Domains|3.4, 5.1, 4.8; 4.4, 5.2, 5.8; 3.7, 6.0, 9.9|3.9, 7.7, 6.8; 4.3, 6.4, 5.4; 6.0, 6.6, 5.9|
|Restart|9.1, 9.1, 8.6|8.3, 9.1, 9.7|

**On the idle machine the worst gap fell, but the median rose from 5.1 to 6.0 s.** The cause is not known, because those runs kept no logs. That build had
dropped the controller's repeated writes, on the guess that abandonment replaces them. It acts up to 0.5 s after the election, so they are back. That was not measured.

With six databases, six losses took 2.7 to 4.4 s, although a member stalled in three. The rest at scale is the start state, at 3 to 4 s for the last servers: it
probably comes from the page server that has just returned with empty caches. Shards should leave a lost owner for a warm node, and a secondary should not
change when other shards of its database move: 638 replicas were attached for 450 shards.

An idle database's memory fell from 18.7 to 14.2 MB, with blocking threads that exit after 0.5 s instead of 10 s. Sharing the agent's timers among servers
showed no gain: 4.8 millicores before and 5.7 after, in single runs. On a saturated host, half of the agent's share is the scan of `cpu_shares.rs`. Idle tasks of a
shard's branches now box their futures, because nested async blocks stored them several times. With that and the shorter thread lifetime, a page
server with 40 idle branches of 128 shards held 239 to 257 MB and 36 or 37 threads, against 305 to 353 MB and 94 to 109, in one run each.

## Two failures that were seen once

`LSN went from 0/0 to 0/6214F8 during a bulk load` is the error of an import whose earlier attempt has committed meanwhile. An agent repeats the
import when a shard moves, and abandons the first attempt without stopping it. This is from the code; f1dbce6 made the repetition succeed.

A login timed out after 5,000 logins to 299 databases. That build replaced the servers of a late agent, and had no login queue. With both
changed, 2,000 logins to 39 databases on four saturated cores all succeeded, and no server was replaced. The original run has no logs, so its cause
is likely, not proven.

## 1,000 databases on 200 nodes

**One machine cannot run this size.** 200 nodes on 16 cores were saturated before their first hundred databases, and held 27 GB when the run was stopped at
about 190. The question for separate machines is therefore all of it: whether a restart, the loss of a host and of a failure domain, `swap --all`, a restore and
the balance meet their targets with 1,000 databases on 200 nodes, with TLS and real round trips, and what etcd and each role then use.
The smallest cluster that answers it has about 100 cores for the 192 storage and compute nodes, 16 on each machine, and separate machines for etcd, the object store and the clients.

### The run

17 virtual machines: twelve of 8 cores with 7 agents, 6 page servers and 3 log servers each; three with etcd, a controller and two gateways; one with MinIO; one
for the clients. That is 201 nodes in three domains, with TLS, S3's added latency and round trips of at least 2 ms. Each database had the default of 8 shards.
Traffic passed through one tunnel process on each machine, which used 60% of a core before any fault, and processors differed by up to a factor of 2.
Each row is one attempt, and **the cluster failed at this size**.

|Step|Result|
|---|---|
|1,000 databases, 1,075 commits a second|No error; the longest gap of each second was 0.06 to 0.27 s|
|Restore, median of seven|0.53 s with one database, and 0.67 s with 1,000 idle ones. 10,000 branches were not created|
|Loss of one machine: 84 servers, 6 page servers, 3 log servers|Up to 411 databases waited, 59 nodes were unreachable at once, 186 servers were replaced, and the longest gap was over 115 s|
|Restart of all nodes|No commit in 97 s. This attempt is invalid: the script started 42 nodes while their predecessors held their directories|
|Restart again, controllers 10 s later; and again without controllers|No commit in 48 s; none in 54 s. The first attempt had left the shards uneven|
|Page servers of one machine every 4 s, then the agents, and then the controllers; log servers kept running|844 databases committed 22 s after the first agent's start, and all after about 55 s|
|`swap --all` of 299, with the object store still overloaded|Stopped after 75 s, with 15 client errors and a gap of 56 s|
|Loss of one machine again, with the limit on comparisons and `failure_timeout_millis = 60000`|About 70 databases waited, for up to 13.5 s, and 71 servers were replaced. Starts still met the overloaded store|
|Verification|**Not completed.** Reads of two databases timed out after 40 s, which ended the client. No missing row was reported|

The loss of a domain and the balance were not measured, because the store never recovered.

|Cause|Evidence|Change|
|---|---|---|
|One lost page server gives most servers a storage fault. Each had its own comparison, because no two databases share all page servers, and each compared host connected to every log server|Over 100,000 connections from each machine within 20 s, mostly to log servers|16 comparisons at a time and 40 a second; a queued one whose reason has ended is skipped; 5 log servers. With the first two and the longer timeout, two machines opened 3,600 and 6,200 in 15 s|
|Shards left every page server that was late, starting or without the store, and overloaded the rest|5,030 moves in 2 minutes. One page server had 628 shards instead of 111, and later 4,429|While the faulty ones exceed one domain by more than two, shards leave only those whose fault has lasted 30 s. Counting only silence kept shards for ever on a page server that answered but had lost the store. **It ran only with six page servers**|
|A node's requests to the object store have no bound, and a timeout discards its connection|3,000 unanswered SYNs on one machine. MinIO had 23,000 connections against a limit of 20,000 descriptors, and lost 25,000 SYNs a second at its accept queue|**None.** A fixed limit would also slow cold reads, and no run remained to tune an adaptive one|

The first version of the pause counted only page servers that still had shards, so a fault that reached them one by one would have passed it.

I had expected whole-table watches to fail first. etcd delivered 45,000 events a second to 2,762 watches, for 340 writes and 1,700 requests, with 1.6 to 2.8 cores of
the one member that every node had chosen. It timed out only after the three causes above had multiplied the writes.

### Idle costs

|Change|Before|After|
|---|---|---|
|Agents ping every 20 ms only the page servers that they read from|Over 200,000 pings a second at this size (computed)|About 10,000 (computed; not measured apart)|
|Freed memory returns to the kernel every 5 s, in units of 64 kB|14.2 MB for each of 150 idle databases|9.0 MB, of which 6.0 in page servers; single runs, not alternated|

I had taken a page server's 10 MB for each database to be shard state. With `MIMALLOC_PURGE_DELAY=0` and no huge pages, three page servers with 45 databases held 187 MB instead of 601, so
most was freed memory. That setting would put a system call on every large free. A smaller purge unit alone gained nothing.

### Next steps

1. Bound each node's concurrent object requests, with a limit that falls on timeouts, and start a request's timeout at its admission. Let a late probe keep its connection.
2. Repeat the run with a store that has capacity to spare. Save the acknowledged IDs before the verification.
3. After a restart, each takeover calls every agent (`ask_compute_agents`): 84,000 calls. One call for each pair of agents would do.
4. Probes grow with pairs of nodes: an idle database cost 25 millicores here. An agent probes each page server over two connections, and a page server probes every log server.
5. Start each node on a random member of etcd. While etcd was slow, nodes turned to the controllers' relay, and filled its 4,096 connections.
6. `domain_loss` with 200 databases on 19 nodes gave 4.5, 4.7 and 7.9 s. In the last, etcd elected a leader, a member stalled, and the page server that had just returned attached 275 shards
   with empty caches, so the median start state took 2.9 s. Evacuation should prefer a node that has a replica.
7. Give a small database one shard. Eight multiply its flushes, manifests and page-server pairs.
