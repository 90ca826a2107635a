# TLS between nodes

## Problem

WAL, pages, control calls, the API and etcd's traffic crossed the network in plaintext, each with a bearer token that a
listener could replay. Three things made the usual answer, wrapping each socket in a TLS stream, a poor fit:

- The log writer polls non-blocking sockets, and the page server reads on one thread while others write.
- Every PostgreSQL backend is a new process that connects to each page server, and it runs users' code.
- Loopback had to keep its system calls and copies.

## Where the encryption sits

|Option|Outcome|
|---|---|
|Kernel TLS after a rustls handshake|Not tried. The test host's kernel lacks `CONFIG_TLS`, so it would have needed a second path|
|`rustls::StreamOwned` and `tokio-rustls`|Not tried. A blocked read holds the only handle, and decrypted bytes can wait where `poll` does not see them|
|Our own record layer on extracted keys|Not tried. It would save about two copies, and make key updates and limits our code|
|**A session without I/O inside the frame buffers**|Chosen|

Each read from the socket is decrypted completely into the frame buffer, so `has_frame` and `poll` stay exact. The session
has a lock, but no system call happens under it. The blocking and the asynchronous connection share all of it, and no
caller changed except the log writer, which had its own framing. Without TLS, each buffer tests one `Option`.

The first version unwrapped the session's `write`, because its buffer has no limit. But a session that has received
garbage refuses writes too, so a plaintext client aborted a log server. The test with wrong credentials found it before
it was merged.

## Who has a key

A backend must not hold a node's key. A certificate for each compute would need a signing key on every agent, and would
add two signature checks to each connection. So the server always proves itself with a certificate, a node proves itself
with a certificate and its token, and a compute only with its branch's token. The credential's serialized form, which goes
into shared memory, has no field for a key.

One certificate serves all nodes and the etcd member of a host. They share `cluster_secret` anyway, so separate ones would
have isolated nothing. A renewal keeps the key, so one file changes and no pair is ever mismatched.

## The cost of a handshake

`crates/wire/examples/connection_cost.rs`, thread CPU time in µs, three alternated runs. The machine's load was about 140
on 32 cores, which spreads the runs.

|Provider, key exchange, keys|Client, first in its process|Client, later|Server|
|---|---|---|---|
|Plaintext|158, 200, 191|85, 37, 46|56, 25, 30|
|ring, defaults (P-384, P-384)|3,726, 2,520, 2,171|2,621, 1,982, 2,518|1,416, 1,070, 1,364|
|ring, **X25519**, P-384|2,637, 1,986, 2,231|1,691, 1,383, 2,308|591, 488, 875|
|ring, P-384, **P-256**|1,753, 1,250, 1,591|1,212, 844, 1,304|1,054, 729, 1,122|
|**ring, X25519, P-256** (chosen)|854, 631, 514|213, 234, 214|123, 135, 123|
|ring, X25519, Ed25519|825, 519, 716|349, 199, 297|217, 125, 185|
|aws-lc, its default key exchange, P-256|25,163, 27,061, 26,666|273, 363, 319|124, 207, 146|

I expected about 250 µs from the first build and measured 2 ms. The profile showed generic big-number code: `rcgen`
generates P-384 keys by default, and with that fixed, rustls's ring provider still offered P-384 first. Neither default is
visible at the call site. The servers' self-signed certificates had the same P-384 keys, and now have P-256 too.

Ed25519 gains nothing, and defines no channel binding for the gateway. aws-lc has a post-quantum key exchange, but costs
each new process 25 ms (probably its entropy collection; I did not profile it), and doubled the example's code to 4 MB. It
is in the commit "Try aws-lc for TLS between nodes". With ring, TLS adds about 0.8 MB of symbols to the 3.6 MB shim.

A connection also takes one more round trip. Session resumption would not remove it, and a new process has no ticket, so
it is off.

## The cost of a message

The same runs, client and server, in µs for one round trip:

|Reply|Plaintext|TLS|
|---|---|---|
|200 bytes|6.8/6.8, 6.5/6.5, 8.1/8.0|7.3/7.3, 7.9/7.9, 7.7/7.7|
|8 KB|6.8/6.9, 6.6/6.7, 11.7/11.1|8.7/8.5, 9.7/9.4, 13.6/12.8|
|512 KB|45/49, 45/49, 44/48|121/130, 131/140, 160/168|

Bulk transfer costs about 0.17 ns more for each byte on each side, so one core still moves about 4 GB/s. In the profile, AES-GCM was
the largest part, and copies the next. A 10 Gbit/s link needs a fifth of a core more, so the copies stay.

A log link reaches AES-GCM's limit of 2^24 records within half an hour at full rate. In a one-time run, 17.3 million frames
in each direction of one connection, with the halves on different threads, crossed that key update intact.

## The cost in a cluster

`benchmarks/tls.sh`: 12,000 offered TPS, 100 MB, three alternated runs of 5 s, in a release build without LTO. The
machine's load was about 85. The last five columns are CPU µs for each transaction.

|Cluster, connection|Commit p50, ms|p99, ms|Log servers|Page servers|Agents|Gateway|Backends|
|---|---|---|---|---|---|---|---|
|Plaintext, direct|0.68, 0.81, 0.73|3.94, 5.13, 4.61|79, 63, 63|38, 36, 27|58, 52, 57||405, 388, 370|
|TLS, direct|0.71, 0.78, 0.94|4.32, 4.98, 5.64|75, 71, 80|35, 38, 35|56, 55, 57||352, 366, 428|
|Plaintext, gateway|0.79, 0.93, 1.10|3.57, 5.22, 5.83|70, 63, 64|24, 29, 46|61, 55, 53|83, 80, 84|376, 385, 417|
|TLS, gateway|1.26, 1.09, 1.20|6.13, 5.81, 5.57|68, 64, 73|31, 33, 49|55, 54, 58|100, 98, 107|427, 427, 438|

Between nodes alone ("direct"), the median p50 is 1.07 times the plaintext one, and the pairs range from 0.96 to 1.29, so
the cost is within the test host's noise. The message costs above predict a few µs for a transaction. With TLS from the
client through the gateway as well, p50 is 1.29 times as long (pairs 1.09 to 1.59), and the gateway uses 1.2 times the CPU.

## What a server could reach

The audit started from what a superuser can do: read files, run programs and load libraries.

|Finding|Change|
|---|---|
|The systemd unit ran the agent as `branchline`, so PostgreSQL did too, and could read the configuration with every secret|Off loopback the agent must be root. A node refuses secrets that every user can read|
|Under root, all servers were `nobody`. Each could open the others' trusted sockets, and their shared memory through `/proc`|Each server gets a user ID that is not reused|
|The agent changed owners and created files by path while the postmaster was running|All files are now created before the spawn|
|The agent read the list of buffers through symbolic links|`openat2` without them|
|The agent would follow a link from a server's socket to another server's, and run its statements there|It checks the peer's user ID|
|At the debug level, the PostgreSQL client logged a statement with a password verifier|That target stays at `info`. The test of logs found it|

Landlock would have worked without root, but depends on the kernel's version and configuration. User IDs work on every
host, except in containers that map few of them, so a plaintext local cluster keeps `nobody`.

## A test bot's login

The role `branch_owner` is data, so a child branch inherited its password, and nothing ended it with the token. Changing
it in every branch at `token delete` would start every stopped server, and would miss later restores. Instead the role's
comment names its branch and its token, and the agent revokes a login that matches neither: at each start, before each
login through a gateway, and on a call when the token is deleted. A start pays one catalog query, beside one that it
already makes. The sessions are ended before the `ALTER ROLE` too, because a session can hold that row's lock.

## The listeners

The data ports already bounded sizes and connections. Their handshake timeout applied to each read, so a client could
stretch it with one byte at a time; it is now one deadline. A compute could make a page server allocate 64 MB for a
request, and may now send 1 MB. The control port had no bound on connections or time, and now has its own accept loop.

## systemd

`scripts/check-deployment` boots four systemd instances as PID 1 of their own namespaces, over overlays of the root file
system, and runs the shell blocks of the guide. The units passed on their first complete run.

## Faults with TLS

The history checker's `--namespaces` mode now needs `cluster up --tls`. One run (seed 7, 71 faults with partitions, 77,626
acknowledged commits) found no violation. One run of the short form with TLS reported a missing archive object in `gc`,
just after a paused object store resumed; no row was wrong, and nothing connects it to TLS.
