# Replication slots in the log

## Problem

A crash discards the data directory, so killing one backend deleted every slot. A swap carried slots with a mechanism of
its own ([swap-slots.md](swap-slots.md)), which copied all retained WAL and sent the slots' files inside the pause. It
refused a slot that was created during the swap, or that needed over 512 kB of files.

## Options

They were judged from PostgreSQL 18's source. Only the last of each table was built.

|Slot state in|Verdict|
|---|---|
|etcd or the object store|Vacuum may pass the old `catalog_xmin` once the state file is replaced, so each save would have to wait for that store, and be fenced there|
|The log, written by the agent from a periodic scan|A crash between the save and the scan restores a slot whose catalog rows are gone|
|The log, written by the shim inside `rename`|The record precedes the removal of those rows, the log fences it, and page servers and standbys receive it anyway|

|Retained WAL|Verdict|
|---|---|
|Download it at the start|A consumer that is one hour behind at 12,000 TPS retains about 58 GB|
|Read it from the log servers in the shim|The server would need credentials for the object store, and an asynchronous client|
|The shim asks the agent when a consumer opens a segment|The start reads nothing. The segment is a `memfd`, so it takes no disk and no checkpoint recycles it|

Logical decoding writes a snapshot every 15 s and keeps all since the oldest slot. Logging them all would make the start
state grow with a consumer's lag. Decoding needs only the one at `restart_lsn`, so that one is logged with the slot.

A swap's pause now holds one WAL flush for the latest positions and one local statement, both only if slots exist. The
change in the pause was not measured.

With a test build on an overloaded machine (32 cores, load average 77), three starts after a crash took 171, 230 and
129 ms with a current slot, and then 173, 452 and 132 ms with 1 GB of retained and unarchived WAL. Advancing the slot over
that WAL, all of it read from the log, took 4.9 s.

## Traps

- **WAL senders read from the WAL buffers,** and a starting server loads its last, partly fabricated page into them. A
  physical replica restarts at a segment's beginning, and would overwrite its own WAL with that page. Reading the real
  page would put an object read on a restore's path. Instead a start fills the page with a no-op record, and before a
  swap the old primary logs one.
- **A standby's restartpoint removes WAL,** and PostgreSQL then refuses to send those segments, even if they can be
  opened. The shim hides `pg_wal` from that listing and removes the segments itself. Restartpoints also removed the
  snapshots and rewrite mappings, which the first version missed and a test found.
- **Timeline history was fabricated** as "no earlier timeline". A replica that missed a swap needs the real switch
  points, so page servers now derive them from end-of-recovery records. A standby still starts with the empty history,
  because its fabricated checkpoint can precede its timeline.
- **The flush position can lie inside a record.** `pg_receivewal` stored the first megabytes of a long record, a crash
  discarded them, and the consumer's copy diverged from the log. A WAL sender now has the rest of that record committed
  before it sends anything.
- **A record during the shutdown checkpoint is a PANIC.** The agent logs that version of the slots after the exit.
- **Slot records must be marked unimportant.** Otherwise an idle server logs a snapshot, which advances the slot, which
  is logged, without end.
- The earlier entry called the log the wrong source for old WAL. It is enough to start at the record boundary before the
  segment, and to fabricate two page headers if cleanup has deleted the segment's beginning.

## Limits

The agent publishes a new slot's pin within 500 ms, while cleanup trails by at least 2 s. A physical slot that reserves
WAL starts at the last checkpoint, however. With a retention shorter than `checkpoint_timeout`, the WAL between that
checkpoint and the slot's creation may exist only on the server.
