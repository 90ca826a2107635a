# Switching only to ready backends

## Problem

A gateway prepared four backends at a time, and answered `PrepareSwap` with success after 10 s regardless. After the switch,
the other sessions waited in the same queue, for up to 24 s, while the command reported a pause of 0.1 s.

## Design

**No pause begins until each connection that existed at the last readiness check has its backend.** A check waits only for the
connections that exist when it starts, so arrivals cannot starve it. Arrivals bypass the queue, so it only shrinks.

|Rejected without building|Why|
|---|---|
|Wait until no connection is unprepared|It never ends if connections arrive more often than one preparation takes|
|Wait for the last arrivals in the pause, or hold logins before it|Every client, or every login, would pay for one connection's preparation|
|A fixed higher concurrency|In an earlier overloaded run, 16 at a time were followed by a failover|
|Count a failed preparation as finished, as before|A gateway that cannot reach the new host would lose all its connections|
|Retry a silent attempt without a limit|An abandoned backend that waits for a lock keeps its slot, so the retries would fill `max_connections`|

The first version never repeated a silent attempt. `random_sessions` then timed out, because its proxy dropped the replies to three
logins. An attempt is now repeated once, after 10 s.

Every 250 ms the concurrency is multiplied by 75% divided by the new host's CPU utilization, within 4 to 64. Gateways need no
coordination, because each sees the others' load. Time at a low priority counts as busy, because servers run at one.

## Round trips

`strace` of a backend with TLS, three page servers and 40 ms links showed two avoidable costs.

|Step|Before|After|
|---|---|---|
|TLS to PostgreSQL, which answered the gateway's first key share with `HelloRetryRequest`|2|1|
|Connections to the page servers, whose last round trips were sequential|5|3|

Sending the first SASL message with the startup packet would save one more, but moves the shim's login checks. Sending the
restoration with the SCRAM proof would give the session key to a server that is not yet authenticated. Neither was built.

## Measurements

The release build of 204a753 and an optimized development build, alternately. The whole cluster and `pgbench` shared three cores
with compilers, at a load average of 100 to 250 on 32 cores. Those cores were mostly saturated, so these runs do not measure what
pacing gains. All have TLS and one page server. Times run from the swap's start.

|Workload|Build|Statements over 2 s|Longest statement, s|Logged pause, ms|
|---|---|---|---|---|
|160 connections, 160 TPS, 40 ms links|204a753|73, 61, 58|10.95, 9.08, 9.15|223, 207, 230|
||New|0, 0, 0|0.35, 0.40, 0.34|283, 227, 256|
|1,000 connections, 200 TPS, 2 ms links|204a753|556, 749, 441|20.7, 24.0, 14.5|128, 153, 68|
||New|37, 5, 0|2.5, 2.1, 1.9|77, 58, 62|

With 1,000 connections the swap took 78, 40 and 36 s instead of 12 s. Two other clusters shared the cores in the first of these runs.
The command reported longest waits of 0.58, 1.07 and 0.94 s, which exclude the statement's own execution.

Release builds on [an idle 32-core machine](cost-of-fixes.md#from-204a753-to-32ede1c), with 1,000 connections, 2,000 TPS, TLS and 2 ms links, had no errors:

|Build|Worst second, %|Longest transaction, s|Whole swap, s|
|---|---|---|---|
|204a753|82.8, 93.4, 95.7|5.69, 1.84, 1.45|10.5, 10.6, 10.5|
|32ede1c|96.9, 96.9, 96.4|0.11, 0.11, 0.37|2.7, 2.6, 3.3|

## What remains

In the last run on three cores, all 122 statements over 1 s ended in the 3 s after the switch. Idle sessions restore their state at once then, and the
old backends exit, here on the same three cores. We did not separate those two costs.

The longer swap on a saturated host is the chosen trade-off. The earlier 12 s ended while clients still waited for up to 24 s.

## Idle connections

Every idle session restored its state at the switch, so thousands of backends woke beside the held requests. An idle session now moves with
its next request, or at its turn: 400 µs after the previous one. A further swap, a route change or a gateway's drain ends that wait.

|Rejected without building|Why|
|---|---|
|Move only at the next request|`pg_stat_activity` and the next swap would miss such sessions for ever|
|A random delay of up to 2 s|A few connections would wait as long as thousands, for no gain|

## A promotion that waits for a core

Once, with 380 busy connections and five clusters on those cores, a promotion exceeded its 4 s and the old server restarted. A longer
fixed timeout would also delay the restart after a hung host. So the 4 s now exclude the time in which the startup process or the
postmaster is runnable, up to 30 s, and the old agent waits for as long as the new one reports that it is switching. In
`promotion_that_waits_for_a_core_restarts_no_server`, a pause of 7.8 s kept the connection and the unlogged rows.

## Spreading the preparations

On a loaded machine, ten hot rows lost about 20% for as long as backends were being prepared, with the same CPU time for each transaction on the primary.
A profile showed a quarter of a core in the link emulator's connection setup, and as much in the page servers' handshakes. Reusing the emulator's
threads gained nothing. With 20 ms between the starts, the loss looked half as large. Commit 9c128038 spreads them over up to 4 s.

An idle 32-core machine did not confirm that. Each cell has the worst seconds of three swaps, in %, with TLS and round trips of 0.5 ms:

|Row|Not spread|Spread|
|---|---|---|
|`orders`|95.9, 97.7, 97.9|95.8, 97.4, 97.9|
|`saturated`|75.9, 83.2, 84.8|79.2, 82.2, 87.8|
|`hot1`|90.1, 90.6, 90.8|91.8, 95.1, 95.3|
|`hot10`|89.9, 90.8, 92.6|85.9, 88.3, 94.0|

The gain for one row is not the spreading's own, because the worst seconds without it contain the switch. Swaps of 200 connections took 5 s
instead of 2-3, so the next commit removed it. It may help where the replacement shares its cores with storage.

Not built: the handshakes run on the gateway's forwarding threads, whose load measure omits them. That may matter with 64 preparations at a time.
