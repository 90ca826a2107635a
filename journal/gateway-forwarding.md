# The gateway's forwarding path

## Problem

Every statement crosses the gateway twice. The targets are CPU no higher than PgBouncer's, and 85% of stock PostgreSQL's
throughput through it.

## Design and roofline

A proxy in user space needs a read and a write in each direction, plus a wakeup whenever its thread was asleep. The gateway
adds nothing to that: one task serves both directions of a connection, it writes straight from the receive buffer, and
a route change reaches it through one atomic flag. A profile of 30,000 reads per second (release build, busy machine):

|Where|Share|
|---|---|
|Kernel: waking the peer and being woken (`_raw_spin_unlock_irqrestore`, `finish_task_switch`)|56%|
|Kernel: the rest, mostly TCP|37%|
|libc|2.6%|
|The gateway's own code, with Tokio|4.4%|

So parsing every message is nearly free, and the only real variable is how often a thread sleeps.

## A fixed thread count

One run each on a quiet 32-core virtual machine, 64 connections. CPU is the proxy's, per transaction.

|Path|Pipelined at 12,000 TPS: CPU|p50|Statement at a time, closed loop|CPU|
|---|---|---|---|---|
|Direct||2,171 µs|19,700 TPS||
|PgBouncer 1.18|66 µs|2,523 µs|5,197|202 µs|
|1 thread|58 µs|2,571 µs|4,931|207 µs|
|4 threads|75 µs|2,395 µs|12,384|304 µs|
|8 threads|81 µs|2,288 µs|14,123|355 µs|
|16 threads|91 µs|2,422 µs|15,285|379 µs|

An earlier run gave 62 µs for one thread against PgBouncer's 67 µs, 223 against 233 µs in the closed loop, and 35.7 against
35.9 µs for single-row reads. With one thread the gateway equals PgBouncer within the noise. With more, each thread sleeps
between messages more often, and CPU per message rises.

The first default, one thread for 8 cores, was a wrong guess: it capped statement-at-a-time clients below 12,000 TPS in that
earlier run (11,135). With one for 4 cores the CPU target was missed by 22% at 12,000
TPS, which is 0.2 cores, while one thread met it. Statement-at-a-time throughput was 72% of a direct
connection's, because each of a transaction's six round trips gains two wakeups.

## A work-stealing runtime

One work-stealing Tokio runtime with four workers, against four single-threaded runtimes. Closed-loop reads, three
alternating runs of a build with low optimization, on a machine with a load average over 100, so only the large ratio means anything:

|Runtime|Reads per second|CPU per read|
|---|---|---|
|Four single-threaded|45,545, 41,884, 40,087|21, 22, 27 µs|
|Work-stealing|10,889, 8,493, 14,511|43, 42, 36 µs|

At 12,000 reads per second it used less CPU (39 to 49 µs against 55 to 67 µs), with a p50 of 1.5 to 2.6 ms against 0.3 to
0.5 ms. The change was one line in `listener.rs`.

## The floor

`strace -c` under load shows one `recvfrom` and one `sendto` for each message, and no call that ends in `EAGAIN`: Tokio
clears a socket's readiness after a short read. One `epoll_wait` serves every socket that is ready. So no call is left to remove.
With the threads packed, 85% of the profile is in the kernel: 32% wakes the peer, and 17% sleeps and is woken.

`benchmarks/minimal_relay.c` makes those calls and nothing else, so it is the roofline for a proxy in user space. It also has
the two alternatives that would have been a large change to the gateway. All figures below are from one `benchmarks/gateway.sh`
on a quiet 32-core virtual machine: three alternating rounds of 3 s, with CPU in µs per transaction. pgbench (scale 300, prepared, 64
clients) sends 14 messages a transaction, and the pipelined orders at 12,000 TPS send 2.

|Path|pgbench TPS|Its CPU|Pipelined: CPU|Its p50, ms|
|---|---|---|---|---|
|Stock PostgreSQL|18,800, 19,071, 20,058|||0.87, 0.94, 0.88|
|Direct|19,420, 20,843, 21,538|||1.41, 1.44, 1.55|
|Relay, 1 process|3,260, 4,353, 4,723|295, 229, 211|51, 54, 51|1.79, 1.77, 1.75|
|The same with io_uring|4,212, 4,302, 4,466|233, 229, 221|51, 49, 52|1.75, 1.76, 1.80|
|The same with a Unix socket to the server|5,027, 5,069, 5,206|197, 197, 191|46, 46, 48|1.76, 1.72, 1.79|
|Relay, 8 processes|13,877, 14,356, 15,251|342, 331, 329|68, 62, 67|1.73, 1.56, 1.68|
|PgBouncer, 1 process|3,073, 3,378, 3,721|339, 312, 277|71, 72, 72|1.73, 1.84, 1.70|
|PgBouncer, 8 processes|12,317, 13,396, 14,118|395, 382, 364|95, 100, 98|1.66, 1.76, 1.67|
|Gateway, spread over 8 threads|13,546, 14,414, 15,156|388, 373, 367|83, 80, 88|1.67, 1.61, 1.82|

A message costs about 15 µs on a thread that never sleeps, and 25 µs on one that does. **The relay that parses nothing reaches the same 75% of
stock as the gateway**, so the gateway's own code is not what misses the throughput target.

- **io_uring gains nothing.** It merges the calls, but not the TCP work or the wakeups inside them.
- **A Unix socket saves about 10% of the proxy's CPU.** It is not in the gateway: it applies only to a server on the same host,
  and that server's socket trusts its clients, so it would need a second authentication scheme.

## Packing connections onto few threads

Each connection measures the time that it runs, and every 20 ms it moves to the first thread with room (`threads/`). A move
respawns its future on another runtime, and its sockets register there when they are next polled. There is no central balancer, so an
idle gateway does nothing, and two bulk transfers separate where a count of connections would leave them on one thread. The same run:

|Threads, utilization limit|pgbench TPS|Its CPU|Its p99, ms|Pipelined: CPU|Its p99, ms|
|---|---|---|---|---|---|
|8, spread|13,546, 14,414, 15,156|388, 373, 367|9.0, 7.9, 7.3|83, 80, 88|5.0, 4.5, 4.3|
|16, 35%|13,023, 13,497, 14,158|436, 433, 428|10.0, 9.0, 8.3|74, 78, 80|4.8, 4.9, 3.8|
|16, 60%|13,392, 13,288, 14,456|420, 414, 403|8.8, 9.3, 8.6|66, 63, 69|3.7, 5.1, 3.8|
|16, 85%|13,693, 13,777, 14,764|370, 374, 370|12.4, 13.4, 12.0|60, 59, 61|3.8, 4.0, 4.1|

Packing by itself saves 21% of the CPU at 12,000 TPS, which brings it below one PgBouncer's, and its latency is within the noise. The limit is
60%, because 85% adds half to pgbench's p99. I expected that spare threads would now be free, and doubled their number. That was wrong: 16 gave
less throughput than 8, so the default is again one for 4 cores. That default ran only on a busy machine, where a preempted thread counts as
loaded and connections spread further: 75, 71 and 68 µs at 12,000 TPS, against one PgBouncer's 71, 67 and 64.

## Busy polling

A thread stayed awake after each message, to spare the next sender the wakeup. I expected this to close most of the gap. The
commit "Remove busy polling from the gateway" removes it.

|Threads, limit, polling|pgbench TPS|Its CPU|Pipelined: CPU|Its p50, ms|
|---|---|---|---|---|
|16, 60%, none|13,392, 13,288, 14,456|420, 414, 403|66, 63, 69|1.69, 1.65, 1.80|
|16, 60%, 50 µs|13,727, 14,285, 15,086|549, 540, 538|85, 86, 82|1.66, 1.71, 1.68|
|16, 35%, 100 µs|13,077, 13,730, 14,313|727, 715, 708|138, 139, 139|1.61, 1.69, 1.71|

That is 3% to 8% more throughput for 30% more CPU, and no more than 8 sleeping threads give.

## Waiting for a CPU

On a machine busy with compilers at idle priority, `/proc/PID/task/*/schedstat` showed that the forwarding threads waited in a run queue two to
five times as long as they ran. Each such wait delays all of a thread's connections. pgbench at scale 50 or 64, alternating runs of 2 s:

|Change|TPS without|TPS with|
|---|---|---|
|A scheduler slice of 100 µs (`sched_setattr`)|16,004, 12,796, 15,425|11,444, 13,578, 14,946|
|Nice −15|The same|13,784, 14,713, 13,952|
|Each thread pinned to its own CPU|6,373, 7,949, 8,691|10,785, 10,452, 11,555|
|The same, as `pin_threads`, on a busier machine|4,446, 4,994, 6,051|6,765, 7,544, 8,191|
|Busy polling on pinned threads|10,785, 10,452, 11,555|9,552, 10,655, 11,273|

Priority changes nothing and pinning halves the wait, which suggests that the threads wait for each other on shared CPUs. I did not trace
the scheduler to confirm it. Pinning is the switch `pin_threads`. It is off because two gateways on a host would select the same CPUs,
and on a quiet machine it [gained nothing](full-speed.md).

## What remains

Statement-at-a-time clients reach about 75% of stock against a target of 85%. Each of pgbench's seven round trips gains two
hops, about 0.2 ms together under load, and 85% allows 0.1 ms. No proxy in user space did better here. Avoiding the hops would mean passing the
client's socket to the backend, which works only on one host and without TLS, and would take the connection out of the gateway's hands for a swap.
[Socket loans](socket-loans.md) later did that without losing the connection.
