# Removing the gateway's hop between machines

## Problem

A gateway on its own machine doubles every round trip. On separate machines, 0.1.0 gave 8 readers 33-42% of the rate of stock PostgreSQL
with synchronous standbys, and twice its transaction latency. The roofline is one round trip for each request, which that peer has.

## Options

|Option|Verdict|
|---|---|
|A cluster gateway on each compute host|Measured below, and it needs no code. But the client's socket stays on that host, so the first swap or failover brings the hop back, and the host's loss ends the connection|
|A cluster gateway on the application's host|It would put `cluster_secret`, a node's key and etcd's password there|
|Redirecting clients|PostgreSQL's protocol has no such message, and sessions would not move|
|The same gateway code on the application's host, with only a token|Chosen|

## What a local gateway needs, and may not have

|Need|Rejected|Chosen|
|---|---|---|
|Routes, and the calls of a swap|Registering as a node: agents would call into the application's network, and one silent host would fail a swap's attempts. Attaching to a controller: logins would stop with the controllers|One outbound link to a cluster gateway, which merges its reports. Agents and controllers do not know of it|
|A role's SCRAM key, for later backends|Fetching verifiers, which allows offline guessing|The cluster gateway runs the exchange with its own nonce, and returns the key after a correct proof|
|Access rules and fences|Trusting it|A ticket for each backend, which the server checks before the password|
|Restoring a session|The branch's session key, with which any role can set superuser settings. Restoring with the role's own privileges: defaults from `ALTER ROLE` would not move, and a statement's row description is raw memory|The server seals those values in place. Sealing is deterministic, so the gateway's comparison of states is unchanged|

Opening the servers' ports to applications exposed two older holes, both closed. A direct client could lift a write fence by claiming a high
`branchline.route_version`, and it bypassed access rules.

A local gateway that misses a drain's deadline by 100 ms counts as a blocker, instead of being dropped at once, which would break its transactions
after any short stall of its host. Its link ends after 2 s without a heartbeat. A dishonest one can make unforced swaps time out, as any client's open
transaction can, until `--force` or `token delete`.

## Results

13 virtual machines with round trips of about 2 ms, at `7c6f73a`, before early lock release. The client and the compute host have 8 cores. Paths alternated,
with runs of 3 or 4 s. All use TLS between machines, apart from *direct*.

|Measure|Gateway's own host|Compute's host|Local|Direct|Peer|
|---|---|---|---|---|---|
|8 readers beside 4,000 TPS|777, 1,339, 806|3,313, 2,683, 2,920|3,572, 2,993, 2,724|3,651, 2,717, 3,972|3,798, 3,704, 3,934|
|Transaction p50, ms|15.9, 8.9, 13.5|5.8, 6.7, 6.0|5.5, 6.3, 7.2|5.2, 5.9, 5.1|6.1, 5.6, 5.1|
|128 pipelined clients, TPS|7,048, 9,331, 8,997|10,110, 11,586, 10,336|11,722, 12,297, 10,134|12,892, 13,188, 10,967|9,353, 9,027, 8,673|
|128 statement-at-a-time clients|2,882, 3,191, 3,156|3,526, 3,544, 3,579|4,302, 3,697, 4,143|3,981, 4,449, 4,845|4,203, 4,664, 4,724|
|sysbench|283, 345, 373|548, 636, 647|590, 697, 709|679, 737, 755|529, 703, 765|

A swap's calls take one more hop, but that did not show. At 3,000 TPS, with every order verified and no error or lost connection:

|Path|Worst second, %|Longest time without a commit, ms|
|---|---|---|
|Cluster gateway|97.2, 94.7, 90.7, 95.2, 97.0|24, 37, 52, 46, 21|
|Local gateway|97.2, 95.0, 92.2, 97.2, 96.0|24, 42, 32, 22, 27|

The two compute hosts differed in speed, so the last two swaps of each path went in the opposite direction. With an attached local gateway stopped by
SIGSTOP, a swap without traffic held connections for 16 ms.

The later series in [performance.md](measurements-0.1.0.md#steady-state-on-separate-machines) has early lock release, and was noisier.

## What remains

A local gateway adds two wakeups and two loopback transfers to a round trip. In five more rounds, a read's median p50 was 2.03 ms against 1.71 directly and
1.75 on the peer. The target of 90% allows 0.2 ms. More threads did not help:

|Threads|8 readers|Statement-at-a-time TPS|
|---|---|---|
|2, the default on 8 cores|3,886, 3,788, 4,004, 4,164, 4,327, 3,691|4,584, 4,799, 3,888, 3,905|
|8|3,805, 3,894, 4,265, 4,183, 4,658, 3,399|3,895, 4,416, 4,002, 4,754|
|The peer|5,096, 4,559, 5,066, 4,604, 4,682, 4,263|4,765, 3,895, 4,868, 5,089|

One thread gave a sixth fewer statement-at-a-time orders than two. I did not repeat [busy polling](gateway-forwarding.md) here.
Only a driver that moves its own connections would remove the two wakeups.

A later profile of the client's host, at `f467882` on other machines with round trips of about 3 ms, as shares of its 8 cores:

|Load|Idle|Gateway: kernel; own code|Clients|The network's tunnel|
|---|---|---|---|---|
|8 readers at 1,586 a second, beside 4,000 TPS|85%|3.7%; 1.4%|4.9%|3.6%|
|2,894 statement-at-a-time orders a second|73%|9.0%; 3.0%|8.9%|5.2%|

So the host is not short of CPU, and the loss is latency. The gateway takes 55-70 µs for each request, three quarters of it
in the kernel. Its own code is too small a part to close the gap.
