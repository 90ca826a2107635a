# How fast a lost node is detected

A lost page server should cost at most 2 s of reads, and a lost compute host 3 s of writes. A false alarm is safe, but
costs a restart or cold caches.

|Rule|Killed process|Silent host|
|---|---|---|
|Three failed probes, and at least 1.5 s|1.5 s|1.5 s|
|Three failed probes, each with a timeout of 0.5 s (chosen)|0.4 s|1.5 s|

The second rule is also simpler. Counting probes, not time, keeps a paused controller from blaming every node.

The guess was that this would remove 1.1 s from both outages. It did not, in one run each of
`benchmarks/node-faults.sh`:

|Longest pause|First rule|Second rule|
|---|---|---|
|Compute host killed|2,229 ms|2,198 ms|
|Page server killed|2,930 ms|2,727 ms|

The compute's 2 s lease runs concurrently with detection, and bounds its outage. The page server's outage was mostly the
new owner ingesting the WAL since the last manifest; [shard-handover.md](shard-handover.md) continues from there.

Probes do not see a partition between a compute host and the log servers. The history checker found that such a branch
stayed down indefinitely. An agent now reports a server without a lease as failed, the controller moves it, and new
servers avoid that agent.

## Slow is not dead

A false alarm was not as cheap as assumed above. A controller replaced all servers of an agent that answered late, their
starts made the next agent late, and the loop outlasted its cause. Four predicates each meant "dead", and all were timeouts.

|Option|Verdict|
|---|---|
|Longer timeouts|Not built. Every real failover would be slower, and a heavier load would exceed them again|
|A renewed lease always means alive|Not enough. A host that reaches only the log servers would keep a server that no client can use|
|Pause all healing while most hosts look faulty|Not enough. Two of three hosts can really be dead or cut off|
|**Separate the evidence that overload can imitate from the rest**|Chosen|

A kernel completes a TCP handshake even while none of its processes gets a core. So a host to which no gateway can connect,
or which cannot connect to storage that other hosts reach, is not merely slow. Such losses are healed at once and without
limits. Every other loss needs an expired lease or a long time without progress, and has a backoff, a budget and the pause.
Waiting for the real expiry costs a failover little, because the successor waits for it anyway.

What failed on the way:

- **The handshake was the only proof of a storage partition.** In the simulation, a cut link still accepts connections, as one
  with a proxy or a wrong MTU does, and the server stayed beyond the limit of 2.5 s. A page server now also counts as cut off if
  it answers another host twice while this host's probe is open, and this host's timers were punctual meanwhile.
- **A recent fault was ignored once all other hosts had many starts.** Seed 73 of the liveness simulation put 11 starts on
  one host beside an empty one, because a third, full host had none. The best host's starts now decide.
- **An agent that answered nobody for 10 s counted as hung.** A real overload then silenced one for 5 s, so it is now 30 s.
- **Silence toward the controllers hid a storage fault.** A host that had lost both them and the page servers renewed its
  leases and answered the gateways, so its cache misses hung indefinitely. Its status in etcd can be stale too, so the
  gateways now relay the storage probe, and the usual comparison decides.
- **Any commit counted as progress.** A job inside the server kept it on a host that answered no gateway, and writes to cached
  pages kept it on a busy host whose page requests were dropped. Either silence now ends the server after 30 s without a break,
  whatever it commits. The earlier timeouts moved both in under 4 s, but could not tell them from overload.

With 100 databases at 200 TPS, all nodes and clients shared four cores of a busy machine. Most databases commit about once a
second, so the longest gap without a storm is 1 s. The second column includes the [CPU shares](cpu-shares.md) and the first
version of the [login queue](gateway-login.md#login-storms). Each is one run, the first of a release build and the second of a
test build, and neither lost a commit.

|Measure|Before|After|
|---|---|---|
|Servers replaced|2,052|0|
|5,000 logins to one database: the others' longest gap|80 s|1.4 s|
|5,000 logins to 99 databases: longest gap|158 s|1.4 s, and 5.9 s when all disconnected|

With a faster client and the final version, the gaps were 1.1 s, 3.3 s and 7.5 s. An agent missed its probes in both later
runs, and kept its servers.

|All 30 servers of a cluster lose their host every 12 s: longest gap, with release builds on those cores|Before|After, two runs|
|---|---|---|
|The agent is killed|5.3 s|5.0, 5.2 s|
|The next agent is stopped by a signal|6.8 s|6.5, 6.3 s|
|Killed|5.0 s|4.3, 4.7 s|
|Stopped|7.0 s|Over 9 s for 13 servers; the last moved after 31 s|

**Cost.** The last row is the budget: each server lost its lease for the second time in 24 s, as it would on thrashing hosts.
A host that is cut off from the controllers alone keeps its servers, so commands that need its agent fail until
`swap --force` or the end of the partition. Before, its servers restarted elsewhere after 2.5 s.

## The limits delayed real failovers

The pause, the budget and the 30 s for a silent agent each delayed a failover that overload had not caused. Shorter times
would bring the loop back, so each limit now yields to evidence that overload does not produce.

|Fault|Before|Evidence|Now|
|---|---|---|---|
|Most hosts freeze|34.9 s|Another host has had no fault for 5 s, so the cause is not shared|At the lease's expiry, in the simulation|
|Hosts freeze in turn|31 s|The moved server runs on such a host, so its move returns to the budget|The same, six times in a row|
|An agent gets no request from controllers or gateways|Over 30 s|It answers a log server twice while the gateways' probes are open|4.7 s in one run, on a saturated machine|

The simulation's bound on the moves among thrashing hosts still holds, because such hosts are rarely free of faults for 5 s.

|Not built|Why|
|---|---|
|Agents report their CPU pressure, and only a host that had some counts as slow|A storm silences a host before its next report|
|A watchdog thread aborts an agent whose runtime has stopped|Its servers can still be serving their connections. So an agent that answers no node at all keeps them for 30 s|

A route change had its own rule, and restarted any server that did not confirm it in 3.5 s. It now asks `decide_liveness`. The
cost is that a move of `writes` holds its clients for as long as the source's agent is slow, up to 30 s.

## A host that is cut off from storage

That report took 19.5 s to help: 4 s until the agent gave up on the lease, 10 s until the controller acted, and 5 s while
the new server waited for the old one to close an epoch that it could not reach. It also moved every server every 14 s
when the log itself was down, and a host cut off only from page servers was never noticed.

|Option|Verdict|
|---|---|
|Shorter timeouts on the lease|Not built. The lease lapses only after 2 s, it says nothing about page servers, and a shared outage would move servers faster|
|Count stalled page reads in the shim|Not built. A slow object store stalls reads on every host|
|**Agents probe their storage nodes, and a controller repeats the probe from two hosts**|Chosen. The cost is per host, not per server, and a shared outage looks the same from both hosts|

The controller names the page servers to probe. Otherwise the host with the older shard map would fail on a dead server
that the other no longer uses. In the simulation the server moves 1.1 to 1.5 s after either partition, within the old
lease, and stays through 30 s in which no host reaches storage.

The first version had three faults:

- It probed both hosts concurrently. A review showed that storage could recover between the two hosts' last attempts,
  which moved a healthy server. The other host is now probed before and after, which adds two round trips.
- Each comparison reserved capacity on the other host. With 300 servers, the loss of one page server filled both agents
  with reservations for 5 s, and starts were refused. The test had only ever run with 8 databases.
- An agent that was cut off and then emptied was the least loaded one, and received every new server. Agents are now
  avoided for a minute after a fault.

A server that cannot start has nothing to lose, so it now moves after 1 s instead of 10, and the wait doubles with each
move that does not help. That hid the cause from a client whose branch could not start without the object store: the
gateway reported only that the newest server was starting. It now keeps the earlier error.

**Comparing with one host was not enough.** On separate machines, with two of three hosts cut off from the log, a branch
stayed down for the whole 10 s partition. The controller probed only the least loaded host, which was the other faulty one,
and it could then choose a destination that it had not probed. It now probes up to four hosts at once, and moves only to one
that passed.

## A stopped postmaster

A connection probe forks a backend, which is too costly to repeat twice a second for 250 servers, and a short timeout
would kill servers on a loaded host. `waitid` reports a stopped child without either problem, so that case now takes
three polls of 0.5 s. Any other hang still takes 10 to 15 s.

|Longest pause|Before|After|
|---|---|---|
|Host cut off from the log|19.5 s|2.22 and 2.25 s, bounded by the lease|
|Host cut off from the page servers|Never detected|1.32 and 1.44 s|
|Postmaster and backends stopped|7 to 9 s|1.23 and 1.70 s; 1.53 s at 12,000 TPS|

The new figures are the longest times without a commit on any branch, in one run of the history checker with network
namespaces, on a busy machine and before those three fixes. The last is from one run of `benchmarks/node-faults.sh`.

## `gc` with half of the nodes destroyed

It could wait in two places: for a majority of clocks, with an error that clients retried, and for an hour on a call to a
page server whose host had vanished. Cleanup takes the slowest clock, so it is wrong only if every clock that answers is
ahead; three failure domains now suffice. `gc` ends its call once the page server is unreachable, and probes the object
store while it waits.

## One node loses one link

A node that answered probes counted as healthy. Without etcd, a gateway kept its old routes, an agent started nothing and a
page server knew no new branch, for as long as the fault lasted.

|Option|Verdict|
|---|---|
|Mark the node as faulty, and move its work|Not built for etcd. A gateway's connections cannot move, and moving a healthy writer ends its transactions|
|Controllers push routes and assignments|Not built. It is a second protocol for each role, and epochs and manifests need transactions|
|**Send the node's requests through a controller**|Chosen. It is one implementation of `Store`, so no role changes and nothing moves|

Object data is too large for that, so a page server's shards move. A shard that moves during an outage of the store cannot
open, so another page server must reach the store before and after the suspect fails to.

|Lost link, while another page server is killed|Until a restore has returned and its table is read|
|---|---|
|Gateway to etcd|1.8 s|
|The only agent to etcd|2.1 s|
|Page server to etcd|2.3 s|
|Page server to the object store|3.1 s|

These are from one run of the `link_faults` tests on a loaded machine. The last test first passed in 0.5 s without needing
the fix, because the page server had every layer in its cache; hence the killed page server.

**A crash just after the cut once cost 11.3 s.** The first guess was the 5 s timeout of closing the epoch. The logs showed that
the agent knew of the fault after 1.7 s, but changed its route only after 5.4 s, and later lost the relay for 1.8 s. The
machine was so loaded that the start itself took 4.5 s. A relay's probe was canceled after 0.5 s, its TLS handshake with it,
and each further round waited 1.5 s for etcd first. The probe now has 3 s, and a route is left only for one that answered.
On a machine of its own, the history checker then measured 1.8, 1.5 and 1.9 s without a commit. The old build was not run
there, so the load's share of the difference is unknown.

A node could not restart during the fault, because it learned the controllers' addresses from etcd. A setting would go
stale when controllers are replaced, so the node keeps the addresses in its data directory.

## Hung backends

A test query with a timeout was rejected: it also times out behind a catalog lock, on a cold cache and on a loaded host, and
it succeeds while only commits hang. The agent reads each process's `wchan` and count of time slices instead, and only while
nothing commits. With all children stopped, or one backend that held a lock, the server answered again after 3.5 and 3.1 s in
one run.

**A process that spins** looks like a long query, until others wait for a lightweight lock and every process that could hold
it has used a second of CPU time without sleeping. Even that describes an index insertion with a slow operator class, with one
reader behind its buffer lock. So the agent then writes a time barrier, and restarts the server only if that blocks too. A
spinning process that blocks only some tables, or that runs beside a query which does I/O, is left alone.

The same review found a false alarm: any futex wait counted as a lock wait, such as a language runtime's wait for its own
threads. `/proc/PID/syscall` now has to show a shared futex without a timeout.

|A process that waits for a disk|Verdict|
|---|---|
|Restart after a long uninterruptible sleep|Not built. A busy disk causes those too, and the new server would need the same disk|
|Move all servers when a probe write is slow|Not built. It ends transactions that do not need the disk|
|**Move a server that waits, while the device completes nothing and another host's does**|Chosen|

|Fault, in one run of the `hung_backends` and `stopped_disks` tests on a busy machine|Until the next commit|
|---|---|
|A backend spins with `WALWriteLock`|3.4 s|
|A backend spins with `ProcArrayLock`|3.7 s|
|The host's file system is frozen|3.5 s|
