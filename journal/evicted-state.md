# State that the WAL omits

## Problem

A page that leaves both caches comes back as redo output. Redo reproduces what crash recovery needs, and a crash ends
every transaction. A running server needs more: command IDs, speculative tokens, B-tree vacuum cycle IDs, a sequence's
real value, and index pages that are logged only when their build ends.

## Options

|Option|Verdict|
|---|---|
|Log the missing state, as Neon's fork does for command IDs|Needs a patched PostgreSQL.|
|Pin such pages in the cache|The cache is no longer bounded: one index build or bulk update pins all of it.|
|Save the state when the cache evicts a page|No I/O for most pages. But eviction can then fail or block, slots need a busy state, and the agent's warming would have to write spill files.|
|Save the state when PostgreSQL writes the page|Chosen. The cache holds nothing unique, so any process evicts any page, and a failed cache write is a miss. A failed spill fails PostgreSQL's write, and the buffer stays dirty.|

The state is a 128-byte entry in a sparse file for each relation segment, with the whole page as the fallback. A heap
overlay is a bitmap of offset numbers and up to seven arithmetic runs of command IDs. Runs have a step because a
PL/pgSQL loop gives each row its own command ID; with constant runs, such a load would spill every page whole.

The first design applied runs to all tuples that matched a predicate on their XIDs. That is wrong for an access method
whose pages only look like heap pages, because the predicate could match other items after redo. The bitmap makes an
overlay write back only bytes that the page had. The B-tree cycle ID and the BRIN evacuation flag are both in a page's
last four bytes, so one overlay covers them.

The oldest running XID alone would do as a test for "running", but one long transaction would then make every busy page
irregular. Each process keeps a snapshot of running XIDs for 50 ms instead. An old snapshot only saves more.

## Last-written LSNs

A fetch must include every change up to the page's last write. The table is a fixed array indexed by the page's hash,
holding the maximum: no keys, no eviction and no lock of its own. A collision makes a read wait for newer WAL than it
needs. An LRU map with one fallback value for evicted entries was the alternative; a bulk load raises that value for
all pages at once.

## Which new relations are logged

The file's name does not tell: an unlogged index gets its init fork after its build. Page LSNs do not tell either:
`SET TABLESPACE` copies an unlogged relation with its LSNs, and unlogged GiST pages have invented ones. The only exact
sign is the creation record, which follows the `open` at once. So a new file is undecided, WAL capture marks it when
that record passes, and the first non-zero write to a file that is still undecided flushes the WAL and looks again. That
costs at most one flush for each new relation. The class is the file's mode, so no table limits the number of files.

## Do the tests detect a missing rule?

Each rule was disabled in turn, and the cluster test for it was run against stock PostgreSQL's output.

|Rule disabled|Result|
|---|---|
|Command IDs|A cursor counts 2,182 rows, expected 4,000|
|Speculative token|`attempted to kill a non-speculative tuple`|
|Cycle ID|An index scan returns 7,548 rows, expected 5,100|
|Unlogged build pages|`CREATE INDEX` was still using a full core after 110 s|
|Sequence pages|Values run 1, 34, 67|
|Unlogged relations stay local|`index "unlogged_location" contains unexpected zero page`|
|The insert position as last-written LSN (`pd_lsn` instead)|**Not detected on the cluster**, because a page server reads at its newest ingested LSN, and ingest was ahead. The unit test's page server answers with the oldest version allowed, and covers this rule.|

## Free-space maps

The shim logs a map's page as a full-page image whenever PostgreSQL writes it. The first swap ran `CHECKPOINT` to write
them, which also writes every other dirty buffer at peak load. It now evicts only the dirty map buffers. A swap that did
neither grew a half-empty table from 12.1 MB to 16.9 MB in the test.

## Left undone

Entries of finished transactions stay until their page is written again, their relation is dropped or the server is
replaced. They are still correct, and take 1.6% of the pages' size, or all of it for irregular pages.
