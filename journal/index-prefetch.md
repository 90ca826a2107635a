# Index scans of uncached pages

## Problem

With a cache of 1/8 of the table, a descending index scan took 8–11 times as long as an ascending one, and a scan in random heap
order 70–86 times ([full-speed.md](full-speed.md)). PostgreSQL 18 reads an index scan's pages one at a time and gives no advice, so
each miss was one synchronous request. The target is twice the ascending scan.

## Roofline

The table has 255,000 rows on 36,400 pages. Ascending and descending scans fetch each page once. A random scan with a hit rate
of about 10% fetches 230,000 pages, or 6.3 times as many. At an equal cost for each page, its ratio is therefore about 6. Twice the
ascending scan would leave 3.5 µs for each miss. The peer, which only copies from the kernel's cache, needs 4–5 µs, and its own ratio is 4–5.

With a round trip, a window of W pages allows W pages in each round trip. This cache limits W to 444, which is 9 µs a page at 4 ms, or
2.1 s for the scan. A page cache of 64 MB or more has a window of 1,024.

## Options

Only the chosen ones were built.

|Source of the prediction|Verdict|
|---|---|
|The block numbers of one descriptor|Chosen for descending runs. It cannot predict random order|
|Parse each leaf that passes through `preadv`|It sees no leaf that is in shared buffers, and knows neither the table, the direction nor the range|
|A second B-tree scan that runs ahead|Exact, but one call can pass over the whole index if few entries match, and it runs users' operators on rows that the query never reaches|
|**Wrap `amgettuple`, and read copies of later leaves**|Chosen. The work is bounded, and the real scan's state is only read|
|Keep a scan's pages in a temporary file|It would fetch each page once, but it is a larger cache by another name, and the peer's figure shows that it would still miss the target|

The lookahead evaluates scan keys only with built-in leakproof functions. With others it continues only after a leaf that matched
entirely. A fetched page is validated against its last-written LSN when it is read, like any other.

## Results

A noisy machine with 8 cores; direct connections. Builds b0a9162 and ff69be9 alternated three times. They also differ in other
changes, so the column "Off", from the same cluster with `effective_io_concurrency = 0`, is the better control for small differences.
It keeps descending readahead.

|`full-speed.sh`, s|Before|After|Peer|After, 4 ms round trip|
|---|---|---|---|---|
|Ascending|0.44, 0.43, 0.46|0.36, 0.41, 0.41|0.24, 0.27, 0.25|1.39, 1.15, 1.10|
|Descending|5.7, 5.9, 9.5|0.43, 0.54, 0.45|0.17, 0.22, 0.17|2.50, 2.04, 2.14|
|Random|36.9, 39.0, 33.6|2.01, 2.07, 1.81|1.13, 1.17, 0.98|4.76, 3.83, 3.71|

These times include the connection and its catalog reads. I did not find out why the whole descending scan takes 1.8–1.9 times the
ascending one at 4 ms, when ranges of 20,000 rows are equal.

`index-scans.sh` has another table, and was written after the constants were chosen. Medians in ms:

|Query|Before|After|Off|Before, 4 ms|After, 4 ms|
|---|---|---|---|---|---|
|Cached range, 10,000 rows|4.5, 4.6, 1.9|4.8, 4.0, 4.1|3.3, 4.5, 4.2|9.5, 9.7, 8.9|11, 8.1, 9.2|
|Point read|0.52, 0.52, 0.32|0.42, 0.52, 0.47|0.38, 0.44, 0.36|15, 15, 15|20, 14, 15|
|Random order, `LIMIT 1`|0.61, 0.60, 0.40|0.53, 0.51, 0.56|0.53, 0.48, 0.54|15, 16, 15|19, 14, 15|
|`LIMIT 3`|0.94, 1.08, 0.58|0.91, 0.91, 0.92|0.77, 0.80, 0.71|24, 26, 25|29, 24, 25|
|`LIMIT 10`|2.1, 2.2, 1.5|1.0, 1.2, 1.1|2.0, 2.2, 1.3|58, 57, 57|36, 29, 30|
|`LIMIT 100`|15, 18, 13|4.1, 3.6, 2.7|13, 14, 9.7|512, 482, 439|55, 45, 44|
|`LIMIT 1000`|165, 174, 135|13, 13, 11|143, 103, 112|4,678, 4,570, 4,543|80, 66, 68|
|Ascending, 20,000 rows|19, 16, 15|20, 18, 18|15, 21, 16|80, 78, 90|100, 64, 68|
|Descending|142, 118, 95|20, 20, 20|18, 20, 18|4,071, 3,942, 4,019|92, 66, 75|
|Nearly ascending|133, 108, 100|31, 30, 22|103, 117, 99|3,601, 3,180, 3,707|119, 87, 89|
|Range of `numeric`, 1,000 rows|142, 136, 101|15, 16, 16|111, 147, 111|4,382, 4,308, 4,662|99, 74, 74|
|List of 100 keys|28, 28, 21|5.5, 6.1, 4.8|22, 27, 19|1,158, 1,154, 1,140|97, 70, 76|
|Nested loop over 50 customers|65, 94, 62|20, 22, 14|66, 89, 49|2,217, 2,461, 2,461|579, 394, 411|
|Index-only, 100,000 rows|50, 59, 23|20, 20, 17|24, 20, 15|2,627, 2,739, 2,604|82, 73, 66|

**`LIMIT 3` is 0.1–0.2 ms slower than "Off" without a link delay.** It ends at the first batch, and discards three pages. The point
read differs by 0.04–0.11 ms, although it never gets a prefetcher; its first turn probably warms the cache for "Off". In turns at 4 ms,
the point read, `LIMIT 1` and `LIMIT 3` were all within 3% of "Off".

## Each change by itself

Descending readahead alone is "Off" against "Before" in the descending row: 18–20 ms against 95–142. For the rest, a temporary
switch removed one part at a time, in turns on one cluster with a round trip of 4 ms.

|Part|Query|With it, ms|Without|
|---|---|---|---|
|Lookahead across leaves|30,000 rows in random order|395, 406, 408|1,335, 1,253, 1,401|
||Nearly ascending|91, 89, 94|326, 326, 330|
|Leaves from their parent|30,000 rows|395, 406, 408|991, 750, 1,045|
||Index-only|87, 90, 49|222, 266, 61|
|Raising the usage count of shared buffers|30,000 rows|395, 406, 408|1,466, 2,607, 2,828|
|Bypassing the cache|30,000 rows|395, 406, 408|488, 423, 477|
|Keeping the distance across rescans|Nested loop|428, 438, 392|1,088, 969, 1,020|
|Batched descents|List of 100 keys|75, 75, 79|822, 892, 908|

A page that is local when the lookahead examines it can be evicted before the scan arrives, and that miss drains the pipeline. It
happens about W²/N times in each window, for a table of N pages. The lookahead therefore raises a usage count of zero to one.

The bypass also protects other queries: after a scan of a table three times the page cache, most of an earlier working set is still
cached (`long_scan_leaves_the_working_set_cached`).

## What went wrong

- **Descending readahead first allowed gaps of 32 blocks, like the ascending one.** A query for 100 rows on every tenth page, whose
  working set had fit in the cache, went from 0.56–0.70 ms to 4.2–4.8 ms, because the gaps displaced it. Ending a run at a predicted
  gap gave 1.9–2.6 ms. Requiring adjacent blocks until a run is a scan (7462676) gave 0.65–0.74 ms.
- Wasted leaves first counted as misses, so a scan that jumps, as a merge join does, widened its window. The model test found it.
- Means over one second alternated between 80 and 145 ms for `LIMIT 1000`, and I suspected TCP. A trace showed no stall: only a
  connection's first query was slow, by 0.5 s, which fits catalog pages that had left the small cache. The script now reports medians.

## Checks

Beside the tests, a one-off run compared 14 query shapes with and without prefetch in one snapshot, during deletes, updates, vacuum and
220 statement timeouts. They included skip scans, merge joins, partitions and descending indexes. All 1,152 comparisons agreed.

## Limits that remain

- **The random scan misses the target, at 4.0–5.6 times the ascending one.** Its backend is busy throughout, at 9.5 µs a miss under the
  profiler. The profile is flat: 9% in the kernel's copy from sockets and the cache, 8% in `memmove`, 5% in hash look-ups.
  The page servers use as much CPU again.
- A nested loop waits for two round trips for each outer row, and the index of a bitmap scan for one for each scattered leaf.
- The lookahead reads leaves through shared buffers, so an unreadable leaf can fail a `LIMIT` query that would have stopped just before it.
- A backend keeps up to 12 MB of staging buffers after a long scan.
