# How redo is known to be right

## Problem

Redo has 77 record types, and a wrong byte may stay unnoticed until a restore needs it. PostgreSQL's own check masks
row lock bits, the all-visible flag, the whole visibility map and GiST's split LSN. Its regression suite never writes
several record types. Neither is enough by itself.

## The two oracles

|Oracle|Compares|When|Blind to|
|---|---|---|---|
|Images|Redo's page with the primary's, from `wal_consistency_checking=all`|After every record|LSNs, file sizes, changes without a block reference|
|Standby|Every relation file with a stock standby's: sizes, LSNs, hint bits|At several LSNs|Errors that a later record overwrites|

The first design for the image oracle applied each record to the previous record's image. The one that was built starts
from `initdb`'s files and uses only its own output, as a page server does. So an unreferenced change is checked by the next
image of that page, and a workload can turn images off while it loads data. A run of our workload makes 136,000
comparisons, on 18.6 and on 18.4. All oracle tests and the short fuzz run take 12 s together.

Hints are masked in one direction only. The primary may have a commit hint or a dead index item that redo lacks, but not
the reverse: an extra `XMAX_INVALID` would release a row lock.

## What they found

They found no bug in redo: it passed at the first run. That proves little until the oracles are shown to fail, so nine
defects were seeded, one at a time:

|Seeded defect|Images|Standby|
|---|---|---|
|A row lock keeps the all-frozen bit|caught on 18.6|caught|
|Map changes without a reference are dropped|caught on 18.4|caught on 18.4|
|Truncation keeps the map's tail|**missed,** now caught on 18.6|**missed,** now caught|
|Two lock mode bits are swapped|caught|caught|
|`XMAX_INVALID` survives a lock|caught|caught|
|VISIBLE does not set the page flag|caught|caught|
|VISIBLE sets the heap page's LSN|missed: it masks LSNs|caught|
|GiST's split LSN is not set|caught|caught|
|A deleted GIN page lacks its XID|caught|caught|

The truncation defect was missed because a later script moved that table to another tablespace, which replaced its pages
with the primary's. The workload now has a truncated table that stays.

Two mismatches were not redo's:

- `CREATE DATABASE` logs map pages as if their bits were free space, so every replica loses them. That is the safe
  direction. The checker accepts missing bits only for maps that it saw logged in this way.
- A promoted standby had hint bits in `pg_subscription`, because the logical replication launcher reads it at once. The
  standby now runs without that launcher, and no session connects to it.

## Coverage

The test fails unless every record type occurs and every block of it is compared, except five blocks that stock
PostgreSQL does not produce, which the test lists with reasons. Some needed tricks in a single session:

- Prepared transactions stand in for concurrent sessions, for multixacts and LOCK_UPDATED.
- An index expression that inserts a rival row forces a speculative insertion to be withdrawn.
- A second hash bitmap page needs 256 MB of overflow pages. The test shrinks the bitmap size in the metapage instead.

The other record types are compared with `pg_waldump`'s output, including a record that a crash left without its
continuation. Uncompressed GIN leaves from before 9.4 have only a unit test with model-computed bytes, and the freezing of
tuples moved before 9.0 has no test.

## PostgreSQL's suites

`BRANCHLINE_REDO_WORKLOAD='pg_regress …' cargo test -p branchline-redo --test oracle external` runs both oracles on any
command. Once, on 18.6:

|Suite|WAL with images|Pages compared with images|Standby comparisons|Differences|
|---|---|---|---|---|
|Regression, 4 connections|4.3 GB|2,308,748|10 LSNs, 5,664 to 14,839 pages each|0|
|Isolation|3.1 GB|2,400,635|10 LSNs, 3,749 to 14,551 pages each|0|

The suites came from a source tree slightly newer than the binary, and 13 of 231 and 2 of 122 tests differed from their
expected output on the stock server. That does not matter for their WAL.

## Fuzzing

The fuzzer mutates real records, deltas and pages, and pieces of the WAL stream. It draws evenly from 157 combinations of
record type and blocks, because uniform sampling would spend nearly all its time on heap and B-tree insertions. Records
are mutated after the CRC check, which would otherwise reject them all. It is not coverage-guided. Overflow checks are on.
A mutated stream must also never yield a record that differs from the original.

|Run|Inputs|Rejected with an error|Panics|
|---|---|---|---|
|Every test run|1 million|42%|0|
|Seeds 2 and 3, 22 minutes each, before the speed changes|400 million|42%|0|
|Seed 4, 7 minutes, after them|50 million|42%|0|

## Self-test of a new build

A short script uses every built-in access method, and the image oracle checks its WAL. With `postgres --single` the
script takes 0.09 s, after 0.6 s of `initdb`. It requires each access method to appear, but not each record type: a
minor release may change when it splits or prunes a page, and that must not block patching.
