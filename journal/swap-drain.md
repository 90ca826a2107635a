# Draining a server for a swap

## Problem

The drain held slow connections for up to 4 s, then all for at most 70 ms, and tried again every 2 s. A lock queue, or
transactions longer than 4 s, never fit. Each attempt could also stall the slow connections for seconds.

All figures are from `LINK_DELAY=4ms benchmarks/swap-drain.sh` with unoptimized builds, on 32 cores with a load average of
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
runs there. Comparing `pg_class` rows after locking again would miss a renamed column.

## Resuming before the promotion

Gateways resume while the log is handed over. Each held request follows a restoration that waits for the end of recovery
and for the lease. That removes the new agent's reply, the resume call and the request's own transit from the pause: 1.5
round trips. If the restoration fails, or its socket closes without a reset, the request has not run and is sent again. If
the new host is lost in those milliseconds, the outcome is unknown, as it would be just after the switch. Sending only the
restoration early would avoid that, but save only half a round trip.
