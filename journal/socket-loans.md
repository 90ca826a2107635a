# Lending the client's socket to the backend

## Problem

On one machine, statement-at-a-time orders got 47-56% of the direct rate through a gateway (target 80%), sysbench on five cores 44-60% of
the peer (target 90%), and 8 readers 7% less than on the baseline commit. The [profile](full-speed.md) put 312 of the gateway's 343 µs
for each transaction in the kernel.

## Roofline

A direct round trip is 2 sends, 2 receives and 2 wakeups. Any proxy process doubles all three. At 25 µs for each forwarded message, an order's 12
messages cost 300 µs beside about 700 in the client and the backend. So even with no idle CPU a proxy allows 70%, and each round trip also waits for
two more wakeups. The target needs a path without the proxy.

## Options

|Option|Result|
|---|---|
|A Unix socket to the server|[Measured earlier](gateway-forwarding.md): 10% less proxy CPU|
|io_uring|Measured earlier: no gain|
|Bounded busy polling|Measured earlier: 3-8% more throughput for 30% more CPU|
|Forwarding in the kernel, with a BPF socket map|Not built. It needs `CAP_BPF`, keeps both TCP connections, and would have to remove session reports and find transaction boundaries in BPF|
|The backend takes the socket, and returns it at a transaction boundary|Not built. A hung or killed backend never returns it, and the drain's rules for open transactions would need a second implementation in the shim|
|The backend borrows the socket and writes a transcript, which the gateway replays|Chosen|

An earlier entry rejected passing the socket, because it "would take the connection out of the gateway's hands". That was wrong. The gateway keeps its own
descriptor, and one atomic word in shared memory decides who may use the socket. After replaying the transcript through its ordinary relay, the gateway is in
the state that forwarding would have left, in the middle of a request too. So holds, duration predictions, resent requests and failovers have no second code path.

## Details

- **A process can die between a system call and its next instruction.** That is likely after a send, which wakes the client. The backend therefore uses
  `sendmmsg` and `recvmmsg` with their header in the shared memory, where the kernel stores the byte count. Only a backend that is stopped just before its call
  leaves the outcome open. That connection ends with 08007 once the server is replaced.
- **The backend passes only whole requests to PostgreSQL.** After a partial one, the gateway could not send its own.
- **Each loan has new memory,** so a backend that resumes late cannot mistake a later loan for its own.
- **A transcript has at most 1,024 entries,** because a swap replays those of all connections at once.
- **No loan passes a proxy.** The backend's TCP peer must be the gateway's own socket, or a loan would bypass `--link-delay`.
- The random session test, run with a loan after every request, ended one connection when a sequence was dropped during a move. The restoration checked that the
  sequence existed before it locked it. It now locks first. The race is independent of loans.

## Results

A quiet 32-core virtual machine, `8791a78`, no TLS, three runs of 3 s that alternated with the baseline commit. *Forwarded* is the same build without loans.

|Measure|Loans|Forwarded|Direct|Peer|
|---|---|---|---|---|
|128 statement-at-a-time clients, TPS|30,707, 34,176, 32,053|15,545, 18,307, 17,005|32,686, 34,556, 32,604|15,849, 17,949, 19,086|
|128 pipelined clients|33,384, 36,801, 35,921|31,628, 34,520, 33,366|35,610, 37,250, 37,972|20,517, 22,457, 22,013|
|8 readers beside 12,000 TPS, reads/s|32,054, 31,638, 31,208|17,423, 19,417, 19,235|32,397, 34,947, 34,803|35,975, 34,241, 33,567|
|The same on the baseline commit||20,232, 21,141, 20,577|35,777, 35,174, 35,676||
|sysbench on five cores|1,495, 1,678, 1,517|1,043, 1,097, 986|2,011, 2,140, 1,864|1,883, 1,844, 1,686|

The same commit also stops `find_table_in` from searching every memory context in each transaction. That showed no gain: forwarded and direct readers are
still 7% and 2% below the baseline.

### Rows in the transcript

sysbench still lost 19-26% against direct connections. Its range queries filled a transcript within a few transactions, and each new one costs page faults in
both processes. The gateway needs only the first of consecutive rows, so the others are now left out once they are delivered. An 8-core machine, 100 MB,
paths alternated within each build:

|Transcript|Gateway|Direct|Peer|
|---|---|---|---|
|Every row|1,098, 867, 824, 1,002|1,130, 1,033, 1,094, 1,114|941, 1,082, 942, 1,158|
|First rows only|1,025, 1,202, 1,011, 1,167|1,252, 1,041, 1,084, 1,103|1,014, 1,013, 1,128, 1,052|

The mean rose from 87% to 98% of the direct rate. In a profile of the second, the gateway's busiest thread has 0.65% of the samples, and the backends 42%.

## What remains

A connection with TLS on either link is forwarded, at the old cost. Kernel TLS would let the gateway lend an encrypted socket, but these machines' kernel is built
without it. Between machines, a [local gateway](local-gateway.md) removes the hop that matters more.

With TLS on every link of one 8-core machine, which clients and servers saturate:

|Measure|2 forwarding threads|Peer|One for each core|Peer|
|---|---|---|---|---|
|8 readers beside 2,000 TPS|6,350, 6,281, 6,570|62,236, 68,256, 55,153|9,272, 6,966, 4,584|69,074, 55,175, 60,969|
|128 pipelined clients|6,401, 6,992, 6,267|7,151, 7,572, 6,944|5,529, 7,062, 6,406|7,138, 6,677, 6,935|
|128 statement-at-a-time clients|2,050, 1,882, 2,273|4,037, 4,328, 4,406|2,577, 2,614, 2,495|4,661, 4,370, 4,312|
|sysbench on five cores|417, 433, 424|747, 721, 701|423, 397, 379|838, 850, 820|

More threads gained nothing overall, so the default stays.
