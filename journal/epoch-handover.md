# Switching servers inside one epoch

## Problem

Between machines, a swap's pause had up to ten sequential round trips, and five or more of them were etcd's. At 3,000 TPS
nothing committed for 54-75 ms, and a second order workload fell to 73-82%.

The release also lost WAL. PostgreSQL does not flush a rollback, so a sequence's record could stay in the old server's
buffers while another session returned the values that it covered. A test saw 8,073 after 8,183.

## Options

|Design|Round trips from the drain's end until the new server can commit|Verdict|
|---|---|---|
|Close the epoch and open the next in one etcd transaction, then read the routes|0.5, plus 2-3 for each of two etcd calls, plus the promotion's flushes|The old design|
|Hand over the open epoch once its WAL is committed|0.5, plus 1 if unflushed WAL is left|Chosen|
|Also hand over uncommitted chunks|0.5|Not built. Both processes would then wait for the same acknowledgements, and the standby would replay WAL that can be lost. The release took 0.9-1.2 ms in the measured swaps, so there was rarely such WAL|
|Let the successor renew a lease in advance|The same|Not built. The first lease arrived within 0.1-0.3 ms of the promotion's end anyway|

The successor keeps its predecessor's writer name in later epochs. A fence takes a new name as proof that the writer has
read etcd again, which a successor has not. The route fences travel in the handover instead.

## The old server after its release

The first plan for the sequences was to refuse every commit, also those without an XID. That needs exceptions for the
agent, exiting backends and parallel workers, and still shows values inside open transactions. Refusing *output* is one
rule for all cases: whatever a client saw was inserted before the release, and so is covered by the flush after it.

The first version of that rule also dropped a listener's pending notifications, silently. A backend whose last transaction
ended before the release may now send.

Readers of `reads` finish on the old server. They write WAL by pruning, and evicting a pruned page waits for its flush. So
the server becomes a private fork: flushes return at once, and written pages go to the spill files. Dropping those pages
instead was rejected, because autovacuum can be in the middle of a change of several pages.

## What the checks found

- The model check of the two roles failed at first. A successor whose epoch had been sealed could still confirm a route
  change, while the restarted predecessor served the old route. A route change is now confirmed only under a valid lease.
- The log's simulation runs a second time with frequent handovers. It must catch a predecessor that closes the epoch, and
  a handover that is used twice.
- The handover was first one `postcard` message. The log's record omits empty fields, which only JSON can read back.

## The promotion

With etcd gone, PostgreSQL's promotion was the largest part: 11-14 ms on virtual machines. `strace` showed no single cause:

|Part|Change|
|---|---|
|Each flush waited for the quorum, because reading WAL suspends pipelined commits|The startup process is exempt|
|The agent polled `pg_is_in_recovery()` in a loop|The startup process signals a futex when it exits|
|The last segment is copied to newly allocated pages, and the history file was truncated and rewritten: 6.5 ms together|A spare file is allocated in advance, and the history file is replaced|
|A multixact segment was fetched from a page server|The standby loads status files in advance|

A hard link would avoid the copy, but recycling could then give one file the names of two future segments.

Together these changes brought the promotion to 3-5 ms. Only the spare file was timed alone: 6.5 ms became about 1.

## The first transactions

After the promotion, all held transactions became runnable at once. The kernel ran each of the 128 before it resumed the
first committer, so none was answered until all had used their CPU time. They are now admitted one for each core, every 1.5 ms.

## Measurements

Separate machines with round trips of about 3 ms, 2 GB of orders, 128 writers and 3,000 TPS. The last two rows were
alternated. The rows differ in several changes, so the gain of the staggered admission alone was not measured.

|Build|Worst second, %|Longest time without a commit, ms|
|---|---|---|
|0.1.0|92.0, 94.1, 92.5|69, 54, 75|
|The handover, with the slow promotion|94.9, 95.4, 94.1|47, 47, 51|
|0.1.0, an hour later|94.5, 91.2, 95.1|47, 84, 50|
|Also the fast promotion, the new drain, early requests and staggered admission|96.7, 97.5, 95.4|31, 24, 27|

The same load on 51 GB with a 14 GB cache. Release 0.1.0 was not run on it.

|Build|Worst second of each swap, %|Control|Connections held, ms|Longest time without a commit, ms|
|---|---|---|---|---|
|b9ce5ad, before staggered admission|92.9, 95.1, 94.5, 92.4, 94.2, 92.2, 89.6, 93.5, 83.2, 93.1|98.6%|38-50|43-66, and 92 and 141|
|With it, and with 32 readers instead of 4|92.3, 91.5, 87.5, 93.5, 86.6, 93.4|94.1%|26, 41, 36, 27, 92, 26|67, 56, 64, 39, 104, 45|

So at this size a shorter hold did not raise the worst second. The two long stalls of the first row came during warming,
not at the switch, while a fault test shared the network and the object store. The second row's control had a stall of
59 ms without any swap. Neither those stalls nor the hold of 92 ms were explained; [swap-stalls.md](swap-stalls.md) continues from there.

The other workloads at 2 GB with 96 clients, alternated with release 0.1.0. These seconds are relative to the nominal rate, which
random arrivals miss by themselves. pgbench was near saturation, and shared the network with a fault test.

|Workload|Worst second, %|Its control, %|Longest gap, ms|The same on release 0.1.0|
|---|---|---|---|---|
|`procedures`, 1,200 TPS|93.8, 94.0, 92.9|91.7, 92.7, 92.0|18, 27, 35|65, 118, 50|
|`statements`, 600 TPS|88.3, 90.2, 91.0|91.5, 89.8, 88.0|39, 27, 40|100, 54, 96|
|`pgbench`, 1,500 TPS|84.3, 86.9, 77.8|84.5, 91.3, 75.3|47, 55, 73|Not finished in 20 s, 104, 73|
