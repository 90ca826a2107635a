# Moving unlogged relations in a swap

## Problem

A swap refused a server with any unlogged relation, and emptied one that was created between that check and the pause.
A clean stop saved them without checksums, lost them if one upload failed, and did not save the counter from which
unlogged GiST pages get their LSNs: after a stop, an index scan of 10,001 points returned 208,630 rows.

## Finding the changed pages

|Option|Verdict|
|---|---|
|Log their pages during the swap|It would push scratch data through the log servers and into the retained history.|
|A ring or a bitmap of written blocks|It needs its own handling of overflow, truncation and reused file names.|
|Compare each page's checksum with the one last sent|Built. The checksums exist anyway (local-checksums.md), and a counter for each file skips the unchanged ones.|

## A consistent last copy

Gateways do not hold direct connections, background workers or autovacuum. Blocking their reads or writes in the shim
would deadlock with the flush, because they hold buffer locks then. So the last round is optimistic. It holds commits,
flushes until a pass finds no dirty buffer, sends the difference, and succeeds if no file changed meanwhile.

It runs before the log is released. Sending the pages with the promotion would save a round trip, but a failure would
then lose them.

A transaction that writes only unlogged pages and does not commit leaves no trace in the WAL. The replacement would
reuse its XID, and its rows would appear. So the last round also logs an abort record with a new XID.

## Installing the files

Moving the files into place after the promotion would race with the first sessions. PostgreSQL resets unlogged relations
at the end of recovery, so the shim turns that copy into a rename. The promotion needs no further call.

## The LSN counter

The first attempt marked the standby's control file as shut down, the only state in which PostgreSQL loads the counter.
That failed: recovery changes the state before the check, and the test found 810,462 rows for 20,002. The shim now sets
the counter in shared memory. A range of values for each timeline would need nothing from the primary, but archiving
takes a timeline for every branch, and the ranges would run out in under two years. So each batch carries a bound.

The control file's other fields come from checkpoint and parameter records, describe a recovery in progress, or never
change.

## Cost

`pgbench -N -c 4 -R 1000` at scale 20, with logged and unlogged tables alternately. This was a debug build on 32 cores
at a load average of about 130, which reached only 380 to 600 TPS, so the pauses are long and noisy.

|Tables|Whole swap|Pause|Last round|Its pages|
|---|---|---|---|---|
|Logged|2.5, 1.6, 1.8 s|19, 45, 38 ms|None|0|
|Unlogged|1.5, 1.6, 1.9 s|55, 38, 63 ms|9.2, 5.3, 5.9 ms|41, 29, 19|

The last round scans all buffer descriptors at least twice, so it grows with `shared_buffers`, which was 256 MB here.

## Clean stops

The upload is repeated until it succeeds, and the next start waits for it. A start now downloads the snapshot before it
writes its checkpoint, which voids the snapshot, so an interrupted download loses nothing. A snapshot counts as damaged
only after three downloads in a row, and a missing object only if a probe object beside it can be read. The branch then
starts with empty unlogged relations: refusing to start would take its logged data offline too.

## When the rows cannot be kept

**Many relations.** The end of recovery resets each unlogged relation. In a debug build on a loaded machine, a promotion took 2.7 s
with 10,000 tables of four relations each, and exceeded `PROMOTION_TIMEOUT` with 20,000. The old server had released the log by then,
and restarted. A longer timeout would only move the limit, and lengthen the outage after every hung replacement. A swap is now
refused above 10,000 relations, which is 0.7 s at that rate; held requests wait only 1 s for a promotion.

**Interrupted starts** (since [fixed](bug-interrupted-start-empties-unlogged-tables.md)). A start's first WAL record voids the snapshot, and only an error of `start_postgres` appends it again. The rows
are lost if the host pauses until a failover, or a stopping agent drops the start after `CANCELLED_START_TIMEOUT`. Every start
without a snapshot now reports what it has emptied.

|Rejected without building|Reason|
|---|---|
|Turn the timeout into an error of `start_postgres`|The start can also stall in `prepare_for_clients`, when PostgreSQL accepts connections and the snapshot's deletion is scheduled|
|Wait for the start without a timeout|A start that hangs would block `swap --force`|
|Keep the snapshot valid until the first client|It changes the meaning of stored WAL, and background workers write before any client|
