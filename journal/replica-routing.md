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
