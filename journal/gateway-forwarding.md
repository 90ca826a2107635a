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

## Threads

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
earlier run (11,135). The default is now one for 4 cores. **At that default the CPU target is missed by 22% at 12,000
TPS**, which is 0.2 cores, and `forwarding_threads = 1` meets it. Statement-at-a-time throughput is 72% of a direct
connection's, because each of a transaction's six round trips gains two wakeups.

## Tried

One work-stealing Tokio runtime with four workers, against four single-threaded runtimes. Closed-loop reads, three
alternating runs of a build with low optimization, on a machine with a load average over 100, so only the large ratio means anything:

|Runtime|Reads per second|CPU per read|
|---|---|---|
|Four single-threaded|45,545, 41,884, 40,087|21, 22, 27 µs|
|Work-stealing|10,889, 8,493, 14,511|43, 42, 36 µs|

At 12,000 reads per second it used less CPU (39 to 49 µs against 55 to 67 µs), with a p50 of 1.5 to 2.6 ms against 0.3 to
0.5 ms. The change was one line in `listener.rs`.

## Not built

- **Packing connections onto as few threads as the load needs** would give the one-thread CPU at low load and the
  16-thread peak. Sockets would have to move between runtimes. It trades latency for CPU, and a thread near saturation
  works off the backlog after a swap's pause slowly.
- **io_uring** would merge system calls, but the profile shows that wakeups cost more than the calls.

## Connection set-up

Connecting and running `SELECT 1` took at least 6.9 ms through the gateway and 5.9 ms directly (300 alternating
connections; medians 11.5 and 8.9 ms on a busy machine). The difference is the call that fetches the role's verifier, and a
second SCRAM exchange. Verifiers are not cached, because a client with a new password would then be refused.
