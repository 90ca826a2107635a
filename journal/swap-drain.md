# Draining a server for a swap

## Problem

The drain held slow connections for up to 4 s, then all for at most 70 ms, and tried again every 2 s. A lock queue, or
transactions longer than 4 s, never fit. Each attempt could also stall the slow connections for seconds.

The figures of the next four sections are from `LINK_DELAY=4ms benchmarks/swap-drain.sh` with unoptimized builds, on 32 cores with a load average of
100 to 250 from other work. A statement took about 16 ms, and the controls' own worst second was between 38% and 99%. So
they compare designs that ran at the same time, and say nothing about the targets.

## A moving switch time

The switch time is the predicted end of the open transactions, and a new one starts only if it is predicted to end before
it. Every admitted transaction is therefore shorter than the last generation, and no fixed budget is needed.

|Option|Verdict|
|---|---|
|Hold all at one instant, with a larger budget|Terminates, but stops short transactions for as long as the longest runs.|
|A fixed switch time|One transaction that overruns either stalls everything or wastes the hold.|
|A switch time that follows the predictions|Chosen. A long transaction counts as having at least half its duration left, so much shorter ones are held once, after it has really ended.|

Beside ten clients with 1-10 s transactions and 100 with 1-2 s, three drains took 9, 11 and 18 s, with no abandoned pause.
The longest time without a commit was 59 to 72 ms, and 34 to 56 ms in the controls.

Abandoning a pause at the same remaining time that starts one was a mistake. Transactions of 40 round trips were near that
limit, and four of six drains abandoned a pause. With a factor of two between the limits, none of three did.

## Lock queues

We guessed that a hot row needs no pacing, because its queue keeps committing while it empties. That is true of the hold,
but the drain never reached it: a waiter's duration depends on the queue, so predictions failed, and a starving waiter
kept the switch time far away. With 200 clients on ten rows, a swap timed out after four minutes.

|pgbench, scale 10, 200 clients|Swaps|Drain|
|---|---|---|
|Not paced|Two of the first three timed out after 90 s||
|Paced at 95% of the measured rate|Four of four finished|10, 13, 30 and 33 s|

We did not trace the unpaced timeouts. We suspect waits of over 13 s, which ruled out the one hold of all transactions, so
that limit no longer applies to queues.

The paced swaps' worst seconds were 1%, 32%, 40% and 47%, against 73% to 83% in the controls, which misses the goal of 90%
of the control. Ten queues empty at different times, and then nothing commits for one whole transaction. The 1% had 927 ms
without a commit, which is unexplained. With one row and 64 clients they were 68% to 85%, against 50% to 97%.

A limit on concurrency would need no measured rate. We rejected it without a trial, because the waiters for one blocked
row would use up the limit and stop all other traffic.

## The limit, and the read-only prefix

No transaction that has written can span the switch. So nothing commits for the switch plus the shortest such
transaction, however well the hold is timed. If all transactions write for 40 round trips of 4 ms, the worst second is
under 84%.

Only the part after the first write must fit. A read-committed transaction that has only read has no state but `now()` and
its share locks, so it can be held between statements and restarted on the new server. That also lets a report continue
after a swap, and makes the first write, instead of `BEGIN`, the key of a prediction.

|Longest time without a commit, ms|Before|After|
|---|---|---|
|14 reads, then 4 writes|361, 368, 520|121, 122, 144|
|Single statements beside 10 and 40 writes|72, 79, 123|49, 61, 72|

The second build also had the handover within an epoch and the early resume, which the second row shows together. Their
gains were not measured separately.

**The first row's gain was withdrawn.** A restarted transaction lost its share locks, so a `TRUNCATE` that it had blocked could
commit, and its next read returned no rows. Now only a transaction without locks is restarted, which mostly saves `BEGIN`.
Commit 8643335 has the measured version. To get the gain back, the new server must hold those locks before any other client
runs there. Comparing `pg_class` rows after locking again would miss a renamed column. [reader-moves.md](reader-moves.md) does that.

## Resuming before the promotion

Gateways resume while the log is handed over. Each held request follows a restoration that waits for the end of recovery
and for the lease. That removes the new agent's reply, the resume call and the request's own transit from the pause: 1.5
round trips. If the restoration fails, or its socket closes without a reset, the request has not run and is sent again. If
the new host is lost in those milliseconds, the outcome is unknown, as it would be just after the switch. Sending only the
restoration early would avoid that, but save only half a round trip.

## A concurrency limit instead of pacing

Pacing costs 5% by definition, and needs 20 mean waits to empty a queue. A limit on open transactions costs nothing while
every queue has a waiter. Its controller lowers it by three for each transaction above a target rate, and raises it likewise,
which answers the earlier objection of a blocked row. The server's own count of lock waiters starts it. Pacing is in 2384a4d.

The policy's model has ten rows, 200 clients and 60 seeds. It ends at the switch, so the pause is not included.

|Worst second, median and (minimum), %|4 ms for each lock|25 ms|
|---|---|---|
|Hold all at once|86 (65)|29 (10)|
|Limit at a loss of 4%, and pause when the limit has settled|90 (71)|29 (10)|
|The same with a loss of up to 12% while waits are long|90 (72)|56 (10)|
|The same, but pause when the upper quartile of the ages is low (chosen)|93 (79)|81 (49)|

We guessed that a settled limit means short queues. One queue can hold most of the waiters, and it shrinks only by the lost
fraction of the rate. The oldest age is no signal either: row locks are unfair, and one waiter was 13 s old at a mean of 0.6 s.

**The limit that remains.** A gateway cannot know which row a transaction will lock. Ten queues therefore empty at different
times, and shorter queues are idle more often. With round trips of 4 ms, pgbench holds a row for 25 ms. The model gives 81%
there, and higher losses and other gains did no better; 75–81% was measured. Aborting and replaying the waiters would avoid
that, but their clients have already seen results.

|8 cores, links of 4 ms|Worst second, %|Its control, %|Whole swap, s|
|---|---|---|---|
|Ten rows, release 0.1.0|37, 39, 40|77–82|40, 31, 37|
|Ten rows, 42a2d22, alternately|37, 61, 61|78–88|36, 23, 32|
|Ten rows, paced, earlier|43, 48|78–104|13, 13|
|One row, release 0.1.0|76, 82, 79|79–92|13, 25, 7|
|One row, 42a2d22, alternately|70, 63, 63|89–92|13, 8, 7|

In five of the six swaps at 42a2d22, the worst second came while the replacement started on the same machine, before the
drain. We did not find out why that costs so much.

### Why ten hot rows cannot reach 92%

The worst second that began seconds before the switch is this limit's own loss of up to 12%. We guessed that a lower loss would raise it.
The policy's model, with lock times that vary by a quarter, a pause of 10 ms and the second after it, refutes that. Each cell is the median
and (minimum) of 40 seeds, in %:

|Change|Ten rows, 4 ms for each lock|13 ms|25 ms|One row, 13 ms|
|---|---|---|---|---|
|None|90 (86)|83 (66)|75 (57)|94 (91)|
|A loss of at most 8%|90 (86)|81 (57)|72 (42)|95 (90)|
|At most 4%|90 (83)|80 (36)|60 (12)|94 (90)|
|A gain of 1|90 (87)|82 (73)|74 (58)|94 (91)|
|The rate measured for 1 s|91 (83)|83 (68)|75 (57)|94 (91)|
|Both of those, and a loss of up to 16%|90 (87)|83 (69)|75 (52)|95 (91)|

Fifteen settings gave no better median than 91, 84 and 75, so the constants stay. A rough estimate explains that plateau. A row that is locked
for `s` seconds gets `1/s` random arrivals a second, so within one second its queue deviates by `sqrt(1/s)` transactions, or `sqrt(s)` seconds.
The longest of ten queues is 1.5 deviations above the mean, and only idle rows remove that difference. So some second loses about
`1.5 sqrt(s)`: 9.5%, 17% and 24%. pgbench holds its row for about 4 ms at round trips of 0.5 ms, and 13 ms at 2 ms.

## Pools

A pool's long transaction looks like its short ones. The drain held *all* traffic once, and gave up on transactions over 13 s.

|Option|Verdict|
|---|---|
|Wait for a moment without a long transaction|Kept as the first step, because it is free. With 45 open at a time it never comes|
|Cancel a long statement and send it again|Not built. It can have had external effects, and most transactions have sent a response|
|Hold everything with the same first statement|It would also hold the clients that are never long|
|The same, except connections with over twice as many short transactions in a row (chosen)|Only the pool stops, once, for as long as its open transactions take|

With a factor of four, the short clients had a worst second of 77%, and were near that limit; we did not confirm that they
were held. With two, they had 93% on average and 82% at the replacement's start. The swaps took 44–46 s, as planned.

## Lent sockets

A swap took back every socket that a gateway had lent, from its preparation on. Loans now continue until the switch is near,
except on connections that may start a long transaction. That gain was not measured by itself. One hot row without link delay
ran at 640 instead of 830 TPS while the drain measured its rate, which we attribute to forwarding. So a single short queue is now
emptied in the pause, which shortened its drain from 0.8 s to 0.09 s. Its worst second rose only from 71–76% to 83–85%.

## The measurement of 83540d8

[swap-measurements.md](swap-measurements.md) has the figures: three rounds on 32 cores, without link-time optimization. The two rows with
link delay and the long transactions ran at the same time in separate clusters, as did release 0.1.0's hot rows and long
transactions. Its timeout of 12 s saved time, and is less than the new drain needs for long transactions. A pool's swap took
45 s there, but the run was cut off before its summary.

Not explained, and the next things to profile:

- Hot rows without link delay lose 15–28%, although their drains took 0.1–0.5 s and their gaps 14–19 ms. In one more run, the
  single queue's drain took 1 s, and its worst second was 67%.
- The saturated server is worse than on release 0.1.0, with drains of 55–103 ms and shorter gaps. Its control runs on other CPUs than
  the old server, and the controls' rates ranged from 9,200 to 16,100 TPS, so a part of that can be the method.
  On 8 cores it had 57% and 64% with socket loans, and 64% and 60% without, beside controls of 68–89%.
- pgbench at 70% has longer gaps than on release 0.1.0, at a similar pause. Staggered admission is a suspect.

## A lost successor

A new host that hung before it had recorded itself stopped commits for 7.3–7.4 s. The old agent waited 6 s for the promotion's
reply, and nothing else watched the replacement's host. A shorter timeout would restart servers on a loaded host. Instead, a
controller abandons the swap once that host is unreachable and nobody renews the lease, which the model of the roles already
allows at every step. The old agent also stops waiting when etcd shows an outcome.

|`swap-faults.sh --link-delay 4ms`, gaps in s at its four steps|Before|After|
|---|---|---|
|Killed|2.26, 2.28, 2.52, 2.49|2.22, 2.22, 2.22, 2.23|
|Stopped|7.33, 7.34, 7.37, 3.69|2.78, 2.76, 2.77, 2.75|

The history checker's 10.4 s was not reproduced.

## The saturated server again

On 8 cores, with two for each agent, a temporary build of `3ec88d1` turned off one [change](swap-stalls.md) at a time. Two swaps each:

|Build|Worst second, %|Its control, %|
|---|---|---|
|Nothing turned off|62, 62|89, 76|
|Release 0.1.0|58, 62|80, 88|
|Without touching the heap|57, 75|94, 72|
|Without staggered admission|67, 58|91, 74|
|Without the delay of background work|70, 86|88, 75|

Here the release is no better, and the controls vary as much as the builds. So this neither confirms the regression nor
finds its cause. The last row deserves more runs.

## One benchmark with equal hosts

The earlier script pinned the two agents, but let the clients and the storage nodes run on the same CPUs, and compared every second with
the mean of both hosts' controls. `swap.sh` now keeps all else off the agents' CPUs, and compares each side of a switch with its own control.
On 204a753 the saturated controls then were within 3%, but on c056782 they ranged from 5,900 to 7,600 TPS, in a run with CPU steal.
[swap-measurements.md](swap-measurements.md#with-tls-and-round-trips) has the first short run. To examine next:

- With 2,000 connections, the command lost its controller on both builds. We suspect the link emulator: it needs 36,000 sockets, and the limit was 20,000.
- With one hot row at 0.5 ms, all three worst seconds began 2.7–3.0 s before the switch, at the swap's start, so the drain did not cause them. All
  but the agents shared four cores there. With ten rows they began 5–11 s before it, also near the swap's start. At 2 ms, ten rows had theirs at the switch.
- The `pgbouncer` row had only 3 s of warm-up after 5,000 logins, and its worst control was 70%.
- A replacement's shared buffers still start almost empty.
