# Prefetching a reversal's pages

## Problem

A dry run for 10,000 scattered rows of a 1 GB table took 26 s, and its target is 2 s. The first guess blamed only index pages. `strace` of the backends
showed that the reads of the earlier values, whose pages were announced, also took 7 s of a run of 20 s.

|Cause|Change|
|---|---|
|The rows were on every 13th page. Readahead tolerates gaps of 32 pages, so it streamed the whole table, and the announced pages were still fetched singly. A test with every 32nd of 16,000 pages read 39,295 pages|Once a process has announced pages, a single-page read continues a run only if it is adjacent|
|Each write waited for an index leaf, and its unique check for the page of the earlier version|The job announces each B-tree's keys. The shim descends for all of them, one level at a time, and requests the table pages of a unique index's entries. TOAST values and foreign keys use the same announcement|
|Each of the three temporary servers loaded 200 MB of the parent's hot set, for 0.7 s|They load only catalog pages|
|One backend fetched about 13,000 pages a second|Up to four sessions read. The rehearsal's server fetches its table pages meanwhile|
|The search for the start of the WAL made up to 12 serial probes, and the first server started after the first pass over the WAL|Four probes are in flight, and that server starts at once|

|Build, one run each on a busy machine|Dry run|Applied|Pages that the test reads|
|---|---|---|---|
|cf68c812, three runs on a quiet machine|26.3–26.7 s|5.1–5.7 s|39,295|
|The first two changes, in a test build|5.27 s|4.22 s|13,635|
|The first three|3.56 s|2.77 s||
|All five|2.08 s|1.45 s|5,700–6,200|

The machine's load differed between the rows, so the gain of each change is only approximate.

## Options for the index pages

|Option|Result|
|---|---|
|`= ANY` queries, which the shim already prefetches|Reads every row of a first column's value, so its cost follows the table for a key such as `(tenant, id)`; not built|
|Rehearse in 16 concurrent batches|Covers every index type, but competing rows could give other conflicts than the real transaction, and production's locks stay as long; not built|
|Drop the rehearsal's non-unique indexes|Misses their errors, and foreign key checks need them; not built|
|Announce keys as text|Chosen. It is only a hint. The shim takes the types from the index, runs only built-in input and comparison functions, and ignores an ordinary role's announcement|

## What failed

The first version collected at most 4,096 table blocks for a statement's 5,000 keys, counting repeated ones. That sufficed for a row's first mistake. After a reversal and a second
mistake, each key had four entries, and the dry run on a 5 GB table took 40 s. The limit now follows the number of keys, and half of the cache bounds the requests.
With 4 million rows on saturated cores, the first and second dry runs took 5.1 and 13.1 s before that fix, and 5.9 and 5.3 s in a test build after it. The 5 GB case was not repeated.

## Large mistakes

These are the phases of 300,000 rows in seconds, from the job's progress messages. They do not overlap.

|Phase|Update|Delete|Update with `--batched --jobs 8`|
|---|---|---|---|
|The controller finds the transaction|0.41|0.44|0.33|
|Two passes over the mistake's WAL, the servers' starts, and the later WAL|1.17|0.70|1.18|
|Reading the values|1.26|0.94|1.47|
|Rehearsal|||3.11|
|Writing|4.20|3.28|3.65|

In a profile of one writer, the backend was busy for about 60% of the last phase, and the job's thread for 20%. With eight writers, that one thread was busy for
80% of it: it plans the rows, parses the results, and follows its own batches through the WAL. The targets for large mistakes therefore remain missed.

## Announcements of other roles

The shim reads an announcement only for a superuser, which we took to exclude a table's check functions. But such a function can leave one with
`set_config`, and the job's next `SET` then passed it on: a reversal waited for an unrelated table's lock. The job now clears both settings after each
statement of an owner. Two `RESET` statements would not do, because the first one passes on the other setting.

## Next steps

1. Plan and parse batches on worker threads, and apply a batch's marker without following its writes.
2. Write the first rows while later ones are read. That needs the set of replaced rows earlier.
3. Keep the events of the first WAL pass, and bisect the start, which is now up to twice as far back as needed.
4. Announce the next statement's keys during the current one. The rehearsal of scattered rows takes 1.2 s, and the same writes take 0.4 s on a warm server.
