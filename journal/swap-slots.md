# Replication slots across a swap

## Problem

Slots live in `pg_replslot`, which no WAL record describes. A swap was refused while one existed, so a database with a
change-data consumer could be patched only by dropping its slot and copying its tables again.

A logical slot needs four things on the new server: its positions, the WAL from its restart position, the snapshot that
decoding saved there, and catalog rows that no vacuum has removed.

## Options

They were judged from PostgreSQL 18's source. Only the last was built.

|Option|Verdict|
|---|---|
|Slot synchronization (`sync_replication_slots`)|Covers only logical slots created with `failover`, needs a physical slot and a SQL connection to the old server, and cannot create a slot whose position is before the standby's start|
|Copy the slot files before the standby starts|The consumer moves on, the old server prunes catalog rows, and replay of that pruning invalidates the copy. The copy's position would also be as old as the swap|
|The same, and advance the copies with `pg_replication_slot_advance`|Decodes all WAL a second time, with a session in each database, and still races with pruning|
|Placeholders, and the final state inside the pause|Chosen|

A placeholder is a physical slot with the same name and restart position, so it keeps WAL and nothing can invalidate it.
The old server saves its slots, releases the log, and only then are the files read. PostgreSQL lets vacuum pass a slot's
old `catalog_xmin` only after the new one is on disk, so the file protects everything in the released log. The shim
overwrites each placeholder before the promotion.

## Traps

- **The saved snapshot is not a cache.** Without it, decoding waits for a new consistent point, and skips what commits
  before that. The snapshots between the restart and the confirmed position travel with the slot.
- **The standby's first WAL is fabricated.** The real bytes replace it once PostgreSQL accepts sessions, and before its
  walreceiver gets anything. That order also removed a race: the agent's own session no longer meets replay.
- **The log is the wrong source for old WAL.** It is read from record boundaries, while a reader checks the first page of
  each segment, and a physical slot can stand at any byte. The segments come from the old server's `pg_wal`.

A database without slots pays one directory listing in the pause.

This mechanism was later replaced: see [durable-slots.md](durable-slots.md).
