# Delay and bandwidth on one machine

## Problem

A swap held 97.9% on loopback and 76-87% between machines. Every defect that depends on round trips needed a cluster of
separate machines to appear.

## Options

|Option|Verdict|
|---|---|
|netem on `lo`|Needs root and a kernel module that the test kernel lacks, and slows every other program of the machine|
|A network namespace, with packets redirected to a TUN device|Exact TCP behavior, but needs root or `/dev/net/tun`, and clients outside the namespace cannot use the URIs|
|A preloaded `connect`|Misses etcd and MinIO, which are static Go programs|
|A TCP relay on the advertised addresses (chosen)|No privileges, and URIs work unchanged. It costs two system calls for each message, and wake-ups|

Nodes already separate their listening address from their advertised one, so only the local cluster's launcher changed.
Each node advertises a loopback address of its own. The log and the page protocol compress between different addresses,
so they behave as between hosts.

A bandwidth limit needs both ends of a connection: warming is bound by the compute host's incoming link, not by the page
servers' outgoing ones. Every loopback connection has the source address 127.0.0.1, so the relay finds the opener in
`/proc`, in a pass every 50 ms. Reading `/proc/net/tcp` and listing all processes made that about 2 s on a busy machine, where
warming then beat its bound by half. The relay now asks `sock_diag` for the one socket, and visits only the nodes' children.

## The relay's CPU

With a thread for each direction of a connection, a message caused two wake-ups: one at its arrival, and one at its
deadline. The relay then used two cores for 1,200 TPS.

Each variant forwarded `pgbench -S -M prepared` to a stock server with a round trip of 0.5 ms, on two virtual cores that
compilers also used. The figures are µs of the relay's CPU for a request and its reply, from three alternating runs of 3 s.

|Variant|One client|200 clients at 2,000 a second|200 clients, 20,000 offered|Replies in that run|
|---|---|---|---|---|
|A thread for each direction|284-331|319-337|158-196|16,302-23,879|
|One `epoll` thread for many connections (chosen)|236-275|211-220|46-62|27,265-37,506|
|The same, with 42 µs between wake-ups|349-361|205-273|55-68|28,156-35,438|
|The same, with 83 µs|294-319|190-249|45-62|24,076-37,788|

The event loop gets cheaper with load, because a wake-up then serves several messages. A minimum time between wake-ups was
expected to gain most, but it adds a wake-up when few messages are in transit, and a busy loop batches without it. The relay
runs one thread for each six cores. Latencies were dominated by the machine's other load, so the accuracy was not compared.

On [an idle 32-core machine](cost-of-fixes.md#from-204a753-to-32ede1c), through 1,000 logins, 2,000 TPS and a swap with TLS and 2 ms links, the
event loop averaged 1.3, 1.3 and 1.4 cores, and the threads 3.5, 2.0 and 2.0. The older build's swap was longer, so logins were a smaller
part of its time. The transactions' p50 was 8.7–9.4 ms with the event loop, and 8.5–8.9 ms with threads.

## What it does not show

- The relay acknowledges bytes at once, so a sender's `TCP_INFO` shows no delay, and there is no slow start or loss.
- A stopped node's port accepts connections and then closes them, where a real host refuses them.
- A client's connection to a gateway is delayed too. Two processes of one node that talk over TCP are also delayed.
