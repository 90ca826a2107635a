# Starting a server in 150 ms

## Problem

A connection to a stopped branch should get its first row in 150 ms. The first working version took a median of 293 ms
(best 187 ms) with a 4 GB cache, and 186 ms (best 156 ms) with 1 GB. The agent logs the phases of every start:

|Phase, 4 GB cache|Median ms|Best ms|
|---|---|---|
|Open the epoch|10.7|3.4|
|Read the start state|7.9|3.5|
|Create about 1,000 files|42.9|31.2|
|PostgreSQL, from `fork` until ready|108.4|73.6|
|First session and the abort record|26.6|18.8|

Unless stated otherwise, the figures here are from a development build on 32 cores with a load average of 65 to 145. We
had expected the log takeover and the page servers to dominate. Together they are 6%.

The floor is stock PostgreSQL itself. On local files with `fsync=off`, best and median of nine starts:

|Settings|Best ms|Median ms|
|---|---|---|
|256 MB of buffers, 400 connections|60|70|
|16 MB of buffers|50|55|
|1 GB of buffers|69|77|
|100 connections|39|50|
|`postgres --version`, mostly dynamic linking||12 (mean)|

## Changes

1. **No real `fsync`.** `strace` showed two that the shim let through, on `postmaster.pid` and on the socket's lock file.
   On ext4 each commits the journal, with the 1,000 new files in it. One took 29 ms.
2. **Create the files while PostgreSQL initializes.** The postmaster needs only the control file and the configuration
   until it starts its children. The shim's `shmem_startup_hook` reads standard input to its end, and the agent closes
   that pipe when the files are complete. If the agent dies, the pipe closes too and the pending SIGQUIT takes effect.
3. **Load the catalogs in one batch.** The first session read them one miss at a time, because the hot set needs two
   object-store requests and arrives later.

Each change was switched on alone, in three alternating rounds of nine starts. Medians of `psql -c 'SELECT 1'` in ms:

|Variant|Round 1|Round 2|Round 3|The phase that it targets, in the same rounds|
|---|---|---|---|---|
|None|465|333|243|PostgreSQL with files 339, 200, 146; session 50, 33, 25|
|1|404|290|300|PostgreSQL with files 234, 157, 169|
|2|363|229|273|PostgreSQL with files 225, 106, 124|
|3|400|237|203|Session 22, 15, 14|
|All|271|163|171|PostgreSQL with files 129, 91, 89; session 25, 13, 16|

The first attempt at this table accidentally ran one binary for all five variants, and gave medians from 274 to 475 ms.
That is the noise. So the combination, change 2 and change 3 show in their phases in every round, and change 1 alone is
not distinguishable.

## Rejected

- **A FIFO as `pg_ident.conf`** would have been a gate without the shim. The postmaster blocks signals at that point, so
  it would hang for ever if the agent died first.
- **No gate, creating only the user databases' files late.** A preloaded worker can connect at once, and PostgreSQL
  treats a missing visibility map as one to create.
- **Fewer connections by default.** 100 instead of 400 saves 20 ms, but the intended workloads have 200 or more.
- **A pool of postmasters that wait in the hook** would remove most of the remaining PostgreSQL phase. Shared memory is
  sized by each database's settings, libraries and release, so a pool needs one process for each combination, and the
  control file must be reloaded into shared memory. It was not built.

## The abort record

The time floor could be synthesized into the WAL together with the checkpoint. An abort record needs an XID, though, and
the first XID of a status page needs further records. SQL handles those cases, and the session that it opens is the one
that the gateway's password check needs next.

## 40,000 relation files

Only the middle segments of large relations were virtual. A database of 40 TB in partitions of 1 GB still had a placeholder
for each, which every start created and every promotion listed.

Now no logged relation has a file until PostgreSQL names it. A sorted table in shared memory lists the forks of the start
state, at 28 bytes each, and replaces the marker files of virtual segments. Unlogged relations stay real, because the
startup process finds them by listing directories. One path was easy to miss: `GetNewRelFileNumber` uses `access` to test
whether a number is free, so the shim replaces that too.

A start now creates about 50 files, so the overlap of change 2 had nothing left to hide, and was removed with its gate.

PostgreSQL itself opens every segment of a table when a backend first plans a query on it. With 20,000 segments that
added 120 ms to each new connection's first query on the busy machine, through a `stat` and an `open` of the shared
placeholder for each. The shim now duplicates one descriptor instead. What remains is in proportion to the table's size,
as on stock PostgreSQL.

## The rest of the postmaster's time

A profile of nine starts, on a machine at a load average of 50, put 46 ms of each in page faults on the 70 MB of lock
tables, buffer descriptors and I/O handles that the postmaster initializes. We tried to take those faults in bulk, with a
preloaded library on stock PostgreSQL. Fifteen alternating starts each, in ms:

|Variant|Best|Median|Worst|
|---|---|---|---|
|None|37|45|59|
|`MADV_POPULATE_WRITE`|56|68|89|
|The same from 4 threads|39|48|78|
|`MADV_COLLAPSE`|35|105|248|
|The same from 4 threads|28|73|113|

All lose. Populating also touches what PostgreSQL leaves untouched, and huge pages are memory that this virtual machine has
returned to its host (warming.md). The only change kept is `io_max_concurrency=4`: with synchronous I/O a process uses one
handle, and initializing 64 for each took 3.8 ms in that profile.

The start state was fetched over one connection for each shard, opened in turn. That is two round trips a shard, and more with
TLS. Each page server now has one connection and a thread, and so has the load of the catalogs. Loopback shows no gain.

## Result

`START_COUNT=5 benchmarks/start.sh` on a machine that ran nothing else, in three alternating rounds. Medians and ranges in
ms, including about 35 ms that `branchline psql` takes on a running server:

|Measure|`97e2122`|`6179616`|
|---|---|---|
|First row, 50 MB|140 (127–231)|155 (130–211)|
|With two tables of 20 TB|153 (134–298)|159 (137–203)|
|With 40,000 tables|1,540 (1,456–1,699)|182 (158–225)|
|An idle swap's pause with 40,000 tables|47.8 (38.7–60.8)|15.4 (10.9–25.2)|
|First row of a 20 TB table|306 (294–395)|198 (181–226)|
|The same from a running server|206 (182–247)|81 (67–96)|

The cost of many files is mostly gone, but a small database's median rose by 15 ms and now misses 150 ms. This was not
profiled, and the commits differ in much else. One candidate is that the first sessions now create their catalogs'
placeholders themselves, which used to overlap with the postmaster's initialization. The agent could create just those during
the start.

## Starts that failed once in 200

|Cause|Fix|
|---|---|
|With `RESOLVE_BENEATH`, `openat2` fails on `..` if any process renames a file meanwhile|No path contains `..`, so nothing is retried|
|The agent closed the socket that had found a free port before PostgreSQL bound it|It keeps the socket bound, with `SO_REUSEADDR` and without listening|

Afterwards `benchmarks/swap-series.sh` ran 1,000 swaps of an idle server without a failure, in one run.

## A token's first start

The target from `branch create` to the first row is 200 ms at p50. All earlier figures were for an administrator's branch on loopback. With a token, TLS and
round trips of 500 µs it took 737 ms, of which the phase after PostgreSQL's start took 410 ms instead of 25. `strace` showed why: the removal of credentials entered
`template1`, whose catalogs no batch had loaded, with 200 misses in series. It also scanned all of `pg_attribute`, which grows with the number of tables.

One run of 12 starts for each variant, in release builds on 16 cores of a busy machine. The variants did not alternate, so 30 ms is within the noise.

|Variant|First row, p50 / maximum, ms|Session phase of two starts, ms|`branch delete`, p50, ms|
|---|---|---|---|
|Before|737 / 824|407, 412|217|
|All four changes|409 / 445|105, 110|167|
|Without loading `template1`'s catalogs in the first batch|629 / 813|327, 349|165|
|Without ending the metadata backup's interval of 200 ms for a waiting client|398 / 463|106, 132|320|
|Without delaying the hot set by 500 ms|381 / 467|102, 130|172|

- The batch gains 220 ms.
- The fourth change cleans the databases concurrently, by index, and commits the roles once. It had no switch. The first and third rows put it at about 100 ms.
- We expected the backup's interval to delay the first row, but the start still hides it. The change halves the commands that wait for a backup, so it stays.
- We expected the hot set to compete with the start. The delay gained nothing, and was removed.

**The target is missed, and no physical limit explains that.** Of about 405 ms, two commands' processes and connections take 80, the creation 30, the
epoch, state and files 25, PostgreSQL 75, the session phase 105, the assignment and its status about 45, and the client's login and query 45. Next steps, none of them measured:

1. Remove the credentials once, when a template is frozen. Its children then need only the roles' transaction, which could save 70 ms.
2. Let `branch create` start the server and return the URI, which saves one command.
3. A command uses 39 ms of CPU. The kernel's clearing of pages and its interrupts between cores lead its profile, so try a single-threaded runtime.
4. The pool of postmasters above.

A later profile of 351 ms, with `log_duration` on, found no single cause. The session phase is three rounds of new backends, and its longest statements take 27-35 ms
side by side, in cold backends. Four fifths of PostgreSQL's CPU time was in the kernel: page faults, `fork`, and ext4's search for a free inode for each catalog's placeholder.
So step 1 would gain little while the roles' transaction remains. `branch` and `uri` now run on one worker thread (step 3), which was not measured by itself. Steps 2 and 4 remain.

With 5,000 idle branches of an administrator, on 3 shared cores, medians were 84 ms for `branch create`, 501 ms to the first row, 194 ms for `branch reset`, 1,282 ms for
`branch diff` and 253 ms for `usage`. Just before, without them and under more load, they were 107, 868, 267, 2,121 and 114 ms. So only `usage` grew visibly.
