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

## Stalls after a failover

Two history checks on three shared cores failed after a failover to a replica. The first guess, a fault of the promotion, was wrong for both.

**Swaps timed out for two minutes** with `--seed 2 --faults pause-replica,erase-replica-host,kill-host,kill-control-plane`. The error named `GetStandbyStatus`, but the
three replacements started 65, 44 and 20 s after their requests, when the swap's 20 s had passed. A swap read the `ComputeRecord`, listed the dependencies, published the
hot set, and then required the record to be unchanged. Each move of an endpoint adds, retires and removes a replica, so the swap repeated its preparation until it found a gap.
It now reads the record again after the preparation, and accepts a change of the replicas alone. A failover does too, because a conflict cost it a backoff.
`replica_changes_do_not_starve_a_swap` reproduces this without any failover: no replacement in 45 s before the change, and 21 s for the whole case after it.

**No commit for 120 s** occurred in the run without the wait. The promotion of a replica with paused replay timed out as designed, 8 s after its assignment. An ordinary start then took
12 s, a route change fenced it as unconfirmed, and the next one took 20 s. Logins kept timing out on that server, which had never been a replica. Probes between healthy nodes had
timed out before the fault, and etcd logged 872 slow requests. In a repetition, commits resumed within 15 s. Its nodes used 2.5 to 2.9 of the 3 cores, and PostgreSQL's
processes, at nice 5 to 14, waited 70 to 100 times as long as they ran. So saturation is measured, but the 120 s were not reproduced.
`failover_to_a_replica_allows_commits_and_swaps` has both kinds of failover without that load, and also passes without the change.

|One run each, on three saturated cores; none had a violation|Swaps that timed out before the change|After it|
|---|---|---|
|`--seed 2`, with the faults above|1 of 2|2 of 3, on open transactions and slow catalogs|
|`--seed 1 --faults swap-server,pause-all-replay`|3 of 5, all in `GetStandbyStatus` and of a server that had never been a replica|0 of 2|

`no_replica_read_is_stale` later passed seven times in a row on a machine with a load average of 60-120: once on 16 shared cores, and three times each on four (79-115 s) and on two (172-194 s).
On two cores the last swap timed out once in each run, and its second attempt succeeded in 25-30 s. The check repeats attempts for 300 s. No run had the stall.

## A release build on a quiet machine

The first runs used a test build at a load average of 200-400, where four replicas served 0.42 and 0.19 of stock's reads. The build and the load do not explain that gap:
cf68c812 misses every target but the creation's on 32 quiet cores. These are three runs beside 12,000 write TPS, with one core for each replica ([method and all figures](../docs/performance.md#read-replicas)).

|Measure|Runs|Target|
|---|---|---|
|A replica's latency above the primary's, p50|2.6, 2.2, 2.4 ms|A round trip plus 0.5 ms; missed|
|The same at p99|36, 13, 16 ms|A round trip plus 3 ms; missed|
|Reads of one replica, relative to one stock standby|0.29, 0.32, 0.25||
|Reads of four, relative to one|1.8, 2.3, 2.1|3.6; missed, also by stock at 2.7–3.5|
|Reads of four, relative to stock|0.15, 0.24, 0.20|0.9; missed|
|Peak write TPS with four, relative to none|0.95, 0.86, 0.92|0.97; missed|
|From creation to the first read|0.50, 0.40, 0.45 s|2 s; met|
|Worst second of reads through a swap|51%, 86%, 81%|95%; missed|
|The same through the loss of a replica's agent|39%, 34%, 34%|90%; missed|

No client saw an error through either event. The loss's control was already 58%, 71% and 40%, so reads at 60% load were unsteady without a fault, and that row does not isolate the loss.
That control follows the peak of writes. Each measurement lasted only 5 s. [The profile](read-replicas.md#the-first-profile) came later. The lost replica's successor could also start on another replica's core, so the benchmark now has a spare host.

## Next steps

- Run the checker with `--replicas 2 --namespaces` and every fault. That has not been done.
- Keep a refusing backend, so that lag costs no login. Only then can the 1 s before a refusal shrink, because early refusals overload the other replicas.
  Open a session's next backend before a voluntary move, as a swap does.
- Skip a lagging replica in a failover, which saves the promotion's timeout.
- Let a replica's host keep the local versions, so that fast restores need no separate standby.
- Continue a `READ COMMITTED` transaction on another server after its replica's loss.

## A race in the crash test

`request_that_crashes_replicas_does_not_reach_the_primary` once counted one crash instead of two. A killed backend's socket closes before its postmaster gets
`SIGCHLD`, so the gateway can log in and repeat the request on the replica that is about to shut down. That uses up the one repetition. Delaying the signal
for 150 ms with `ptrace` gave the same failure. The test now pauses the postmaster until the backend has exited, and passes with that delay too.
Gateways could avoid most such losses by recording a lost backend as a failure of its replica.
