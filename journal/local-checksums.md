# Checksums for a compute's disk

## Problem

Only the page cache was verified. A flipped bit in a spill file repeated sequence values. One in `pg_xact` made a
committed transaction look aborted, and a vacuum then removed its rows from storage too. Unlogged and temporary
relations had less protection than on stock PostgreSQL 18, because `data_checksums` must be off.

## Options

|Option|Verdict|
|---|---|
|A checksum inside each page or entry|SLRU pages have no room for one. It also accepts an older version after a lost write, and a hole or a shortened spill file reads as "no state".|
|A second file of checksums|Two system calls for each access, on the disk that is in doubt.|
|A table in shared memory|Built. These files live no longer than the server, so the checksums need not either.|

The table is a sparse mapping, so a start does not pay for it. A page of zeros has checksum zero, so `fallocate` needs no
entries. Checksums have 64 bits, because a swap also compares them to find changed pages (unlogged-relations.md).

Spill entries can cover a whole database, so their share of the table is limited to 280 MB. Each entry also holds its
own CRC, which is all that protects the entries beyond that limit.

A corrupt spill or SLRU page restarts the server. Returning the error alone would fail the same statements until the
next swap, although storage has all that a new server needs.

## Audit

|File|Protection|
|---|---|
|Page cache, spill files, all seven SLRUs, unlogged and temporary relations|Checksums in memory|
|Unlogged snapshot|Length and CRC of each file, in the log|
|Hot sets, pages sent in a swap|Zstandard's frame checksum|
|List of buffers for the hot set|A CRC; a corrupt list is ignored|
|WAL, control file, two-phase state, relation maps, slots, origins|PostgreSQL's own CRCs|
|Configuration files, statistics, the relation cache's init files, sort files|None, as on stock PostgreSQL. All but the last are read through `stdio`, which the shim does not intercept|
