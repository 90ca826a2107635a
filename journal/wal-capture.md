# Capturing WAL from an unmodified server

## Problem

PostgreSQL writes whole pages straight from its WAL buffers, while other backends keep copying records into the last of
them. Stock PostgreSQL writes that page again later. A replicated log cannot: its replicas are prefixes of one byte
string. The shim must find the final prefix of each write, and `pwrite` is not told where the flush request ends.

## Options

|Option|Verdict|
|---|---|
|Read PostgreSQL's own `logInsertResult`|Exact, but it is in a structure private to `xlog.c`, which no header test can check.|
|Wait for inserters with `GetLastImportantRecPtr`|Deadlocks: the writer holds `WALWriteLock`, which an inserter may need while it holds its insertion lock.|
|Ship every write, and let the agent find the records|The agent's copy races the next write, and `fdatasync` cannot know which LSN to wait for.|
|Decode in `pwrite`, and publish up to the last valid CRC|Chosen. The only state between processes is three LSNs.|

A CRC alone is not enough at this scale. A half-copied record passes it with probability 2^-32. At 12,000 TPS some
record is being copied about 0.4% of the time (an estimate: 72,000 records a second, 50 ns each), which would put one bad
record into a busy database's log every few years. So the records of the last page are read a second time after the
check, and the capture restarts if they changed. What remains is an inserter descheduled in the middle of a copy that
also matches the CRC.

A record can be 1 GB long, and the ring has 8 MB. Decoding from the last boundary at every write would also be
quadratic. Once more than two final pages belong to one record, its end is computed from its header, and its pages are
published as they come. It needs no CRC there: a write that reaches into the page where it ends was requested up to a
record boundary in that page. A segment switch is handled as such a record.

The shared memory is a `memfd`. The first plan was a mapped file beside the data directory; on a disk file system, each
writeback write-protects the ring, and the next commit faults through the journal. That was reasoned, not measured.

## Where the lease is checked

The design asked for a check before every statement. Executor and utility hooks miss two cases: a parse error such as
"relation does not exist" is a stale read too, and fast-path calls pass no hook. A lease that is valid at any moment
after a request arrived is sufficient, so the check is in `recv`, at the cost of one `clock_gettime`.

The first version also blocked the startup handshake. With two log servers paused, the agent's health probe then got no
answer and restarted a healthy server. The handshake is now exempt, and its first statement is checked instead.

## Asynchronous commits

With `synchronous_commit = off`, the pre-commit callback calls `ForceSyncCommit`. Waiting in the commit callback would
delay the acknowledgement but not the visibility: with the call removed, the test saw the row while two log servers were
paused. The flag is not set for every commit, because a standby updates its control file for each record that has it.
