# What a page server stores for a WAL record

## Problem

A page server rebuilds one page at a time, but a WAL record can change up to 33 pages, and can change visibility map
pages that it does not name. The stored form decides the size of history, the cost of a read, and whether a redo bug can
be repaired afterwards. The budgets are 400 MB/s of ingest per shard and 20 µs of CPU per page read.

## Options

|Option|For|Against|
|---|---|---|
|The whole record under each page's key|Simplest|Repeats other pages' data and images, and the 24-byte header and relation identifier|
|Compile the record into page operations (insert item, set flag) at ingest|Redo is a small interpreter|A compiler bug is stored for good. Pruning, deduplication, splits and GIN segment edits need the page, so they would stay separate operations anyway|
|**The record's own fields, cut down to one page**|A corrected redo function corrects all stored history|Bad block data is found at the first read, not at ingest|

Only the third was built; the others were rejected on paper. A delta has a 6-byte header, the XID for heap records, the
numbers of the record's other blocks, the main data and its own block data. Heap deltas omit the main data that serves
logical decoding and cache invalidation. Measured with `full_page_writes=off`:

|Workload|Records|WAL bytes|Deltas|Delta bytes|Per delta|
|---|---|---|---|---|---|
|pgbench load and 150,000 transactions|937,140|89.5 MB|802,840|48.4 MB|60|
|500,000 indexed rows of 100 bytes|1,001,504|113.4 MB|1,004,239|73.0 MB|73|

Each record type is a row in a table that gives every block ID a role. A block ID outside the table is an error. A minor
release can add a reference without changing the WAL magic, as 18.6 did for the visibility map, so guessing would be
silent corruption.

## Cases that shaped the format

- **One version per page and LSN.** An update can clear two heap pages' bits in one map page, so a map delta holds up to
  two heap blocks. Map changes are derived from the heap record's flags for every minor release. A reference, where 18.6
  has one, only decides whether the map page's LSN advances.
- **Redo after an image.** For hash splits and GiST's child page, the image can predate the change. The splitter runs the
  redo function on the restored image, so the store never sees an image and a delta at the same LSN.
- **References that change nothing.** Hash records name pages only to lock them, and SQUEEZE_PAGE's target may be one of
  them. They give no delta, because a delta would advance the LSN.
- **VISIBLE keeps the heap page's LSN.** Stock redo advances it only with checksums or `wal_log_hints`. Computes use
  neither, so redo needs no configuration.
- **Free space is zeroed,** unlike in PostgreSQL, so that removed tuples do not end up in compressed images. The gain
  was not measured.

## Speed

`cargo bench -p branchline-redo`, pgbench WAL (95 bytes per record), one core of an AMD EPYC. The machine was very busy
(load 30 to 80 on 32 cores), so the four builds ran side by side five times, with seven repetitions in each run. Each cell
is the best run, and in parentheses the worst, in ns per record or delta. Each row includes the rows above it.

|Change|Decode|Decode and route|Parse and split|Apply|
|---|---|---|---|---|
|First version|53 (146)|79 (122)|78 (117)|131 (303)|
|Compaction moves adjacent tuples together|56 (118)|79 (144)|81 (144)|**110** (187)|
|Parsing and the block iterator are inlined|52 (139)|72 (171)|**46** (110)|112 (200)|
|The CRC's header is written with one 8-byte store|**34** (132)|**57** (167)|43 (124)|112 (323)|

- The first measurement of applying a delta was 254 ns. It was the benchmark's fault: each delta was a separate
  allocation in log order, so it measured cache misses. A page read finds a page's deltas together.
- `perf` showed the generic `add_context` at 6% of all samples with no error to report. It was not inlined, so it copied
  each parsed record.
- A record's CRC covers the body and then the header. XOR-ing the body's CRC into the header's first four bytes continues
  it with a second one-shot call. Storing four bytes and then loading eight defeats store forwarding, which is the
  likely reason for the 18 ns that the wider store saves.

At the best figures, decoding runs at 2.8 GB/s and splitting at 2.2 GB/s, five times the ingest budget. Applying is the
tighter one: 8 kB of pgbench deltas are 135 deltas, or 15 µs. A pgbench delta costs more than twice a bulk load's (44 ns),
because about one in five prunes and compacts its page. The image threshold, not redo, is the lever for read cost.
