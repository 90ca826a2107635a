# Routing to read replicas

A replica decides by itself whether it may answer. So nothing here can make a read stale, apart from the order in which endpoints
move. The remaining questions were availability, the primary's protection, and how little of the gateway had to change.

## Records

|Option|Outcome|
|---|---|
|The replica count in the `EndpointRecord`|Rejected. Every step of a move is conditional on that record's revision, so `swap --all` would have restarted or failed a restore|
|A `ReplicaSetRecord` for the request, and replicas in the branch's list of servers|Chosen. Agents, drains, pins and the backup already handle that list. A move writes nothing about replicas, so it cannot wait for them|
|A flag `follows_writes`|Written first, and removed. `restore --route reports --route writes` moves `reports` first, which cleared the flag although both end on one branch. A created endpoint now follows whenever it is on the branch that `writes` leaves|
|A reconciler moves followers after `writes`|Rejected. Until it runs, the follower reads the old branch, and misses acknowledged commits. Followers move and are fenced inside the transfer, after its outcome and before gateways release the writers|
|Version 1 for every new endpoint|Wrong. Servers keep the minimum route version by name, so a recreated endpoint would be refused, and an isolated gateway would keep its old branch. A `DeletedEndpointRecord` makes the recreation a move|

One function, `replicas::plan::choose_change`, covers scaling, healing, drains, patching and cache sizes: each of them only marks a replica
as outdated. Its seeded test requires that no serving replica retires unless the requested number of others serve.

## Balancing

The gateway already moves a session whenever its target differs from its backend's. So balancing is only a target for each session
(`balancing/assignment.rs`), and sessions on replicas see no swap. Hashing sessions to replicas would need no state, but spreads a pool of 10
connections unevenly, and cannot bound the fallback.

|Fallback when all replicas lag|Outcome|
|---|---|
|All connections move to the primary|Rejected. Four replicas can have 1,600 connections, and the primary has 400 slots|
|A limit on concurrent requests|Rejected. It bounds the CPU, but not the slots|
|A limit on connections alone|Rejected. Idle holders starve the rest|
|A limit on connections, with turns of 250 ms while others wait|Chosen. One count bounds slots, concurrency, and logins (32 a second for each gateway and endpoint)|

A replica that has refused a session gets one more after 25 ms, and then at doubling intervals, until a login succeeds. Otherwise all waiting
sessions would fork on a host whose replay already lacks CPU.

A refusal and a loss take one path: drop the backend, rewind the client's buffer, and restore the last reported state elsewhere. Keeping a refusing
backend would save a login, but needs proof that it has refused every pipelined batch. Repeating a lost request anywhere was the first plan. A query that
crashes its server would then crash every replica and finally production, so it is repeated once, and only on a replica.

A lost host still gave a rare client error. An exiting backend flushes its buffered `BindComplete` with its last message, and the gateway forwarded that, so it could
not repeat the request. It now discards such responses. The case `lost_and_lagging_replicas_cost_no_answer` forces this.

## Returning sessions

In one benchmark run, reads at 60% load collapsed to nothing without any fault. The single probe protected a replica only until it succeeded: then every
waiting session went to the first replica that had caught up, and their logins made it lag again. Now at most two refused sessions log in to a replica at a time.

Four replicas had 96 readers with 1,000 offered reads a second, beside 500 write TPS, and their replay paused for 1 s. All shared three busy cores, and refused after 200 ms.

|In the order of the runs|Reads a second from the pause until 5 s after it|p99 with queueing|
|---|---|---|
|All return at once|475, 741, 437|5.4-8.5 s|
|Two at a time|1,000, 1,020, 945|3.1-4.1 s|
|All return at once|880, 413, 234|5.6-7.6 s|

No run had a client error or a stale read.

## Checks

`pg_is_in_recovery()` is true on every read-only endpoint, so the first tests could not tell a replica from the fallback. They now look for `standby.signal`.

No switch turns the wait off. To see the history checker fail, make `admit_input` in `shim/src/replica/admission.rs` return at once, and build.

|`--replicas 2 --seed 1`, with TLS|Reads that a replica answered|Stale|
|---|---|---|
|Without the wait: `swap-server,pause-all-replay`|1,580|252, and 216 through `reads`|
|With it: those, and `pause-agent,kill-replica,pause-replica-agent`|1,842|0|

Both runs shared three cores of an overloaded machine. The first also had no commit for 120 s after a failover to a replica with paused replay. The promotion
timed out as designed, a new server ran after 44 s, and logins then kept timing out, as did probes between healthy nodes. The load is the likely cause, but that is not proven.

A third run, with `--seed 2 --faults pause-replica,erase-replica-host,kill-host,kill-control-plane`, had no stale read among 6,533, but failed: the final swap, of a promoted replica,
kept timing out in `GetStandbyStatus`. Other calls between healthy nodes timed out too, and the mean was 5 commits a second. It needs a diagnosis on quiet cores.

## Next steps

- Run `benchmarks/replicas.py` with a release build on a quiet machine, and the checker with `--replicas 2 --namespaces` and every fault. Neither has been done.
- Keep a refusing backend, so that lag costs no login. Open a session's next backend before a voluntary move, as a swap does.
- Let a replica's host keep the local versions, so that fast restores need no separate standby.
- Continue a `READ COMMITTED` transaction on another server after its replica's loss.
