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
|A TCP relay on the advertised addresses (chosen)|No privileges, and URIs work unchanged. It costs two system calls and a wake-up for each message|

Nodes already separate their listening address from their advertised one, so only the local cluster's launcher changed.
Each node advertises a loopback address of its own. The log and the page protocol compress between different addresses,
so they behave as between hosts.

A bandwidth limit needs both ends of a connection: warming is bound by the compute host's incoming link, not by the page
servers' outgoing ones. Every loopback connection has the source address 127.0.0.1, so the relay finds the opener in
`/proc`, in a pass every 50 ms. Reading `/proc/net/tcp` and listing all processes made that about 2 s on a busy machine, where
warming then beat its bound by half. The relay now asks `sock_diag` for the one socket, and visits only the nodes' children.

## What it does not show

- The relay acknowledges bytes at once, so a sender's `TCP_INFO` shows no delay, and there is no slow start or loss.
- A stopped node's port accepts connections and then closes them, where a real host refuses them.
- A client's connection to a gateway is delayed too. Two processes of one node that talk over TCP are also delayed.
