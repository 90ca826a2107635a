# Measuring storage at size

**Problem.** The largest database had 307 GB of pages, and the largest fold 500 MB. The figures of `benchmarks/storage.sh` are in
[performance.md](../docs/performance.md#storage).

|Way to 4 TB|Verdict|
|---|---|
|`INSERT` with one row in each page|0.3–0.65 GB/s on 6 cores in an earlier run, because PostgreSQL builds and evicts each page|
|**Write only each page's WAL record, and restart the server**|Chosen: 1.3–3.6 GB/s on 4 shared cores. Log, ingest, compaction and redo run unchanged|

The pages compress about 1,000-fold. So the run tests key counts and indexes, but each shard's fold is a single job, and the work that a kill discards at full job size is still only computed.

## Findings

- Nothing grew with the size: after 512 GB, a loaded GB wrote at most 5.2 MB, and a page server had 1.4–2.1 GB of memory.
- The eight shards passed 512 GB and split to 16 in 110 s, during `gc`. That command and its repetition after a kill took 1,047 s at a low priority on saturated cores.
  They shrank the storage from 4.2 to 2.9 GB. The page servers read about 13 GB, and wrote 4.7 GB. One read took 13 s; its cause is unknown.
- **`verify` failed twice at 4 TB**, after 111 and 75 s, because a shard moved. Its 30 s of retries count from a step's start, so a longer step gets none.
  A third run read all layers in 129 s, and reported only the deleted one, with its table.
- **At 32 GB, the loss of the largest layer failed every read of a new table.** It held a catalog page and [the state that ingest reads](layer-repair.md#the-state-that-ingest-reads).
- With 256 MB of unflushed WAL in 4 million records, a restore on erased page servers took 14–29 s. Nothing had been flushed at the load's end, so they probably ingested all of it again.
- The profiles of both ingest workloads are flat: `memmove` has 6–9%, and no other function of the services over 3%. MinIO takes 18–28% of the machine's samples.
- Uniform updates wrote more than on 204a753, but had also finished more merges when the writer stopped: 6 and 9 against 3. A comparison needs many more flushes than 27.
- Bulk inserts were slower than on 204a753 in all three pairs, on a machine whose load varied severalfold. That needs an idle machine.
- The import's CPU time is mostly in the page servers (11 s) and MinIO (12 s), not the agent (3 s). Loopback has no round trip for `--jobs` to hide.

## The misses on 16 cores of their own

Most of the suspected regressions came from the overloaded machine.

|Measure|Finding|
|---|---|
|Bulk WAL|31188e2 and its successors were not slower: 214, 213, 262 MB/s against 192, 222, 236 of 204a753|
|Layer bytes of uniform updates|When the writer stops, the figure depends on the progress of the merges: 1.81 and 2.01 against 1.68 and 1.53. After the last upload it was 2.74 against 2.98, in one pair|
|Restore with 4 million unflushed pages|2.3 s with a release build, instead of 14–29 s with a test build|
|Commits beside a bulk statement|100%, in one run|
|Import|The copy moves 900–1,100 MB/s with one or four connections, against 1,200 of `pg_basebackup`. After the last page, 2.5 of the 5.3 s remain|

**Bulk WAL.** A timeline showed that ingest fell from 240 to 140 MB/s once it lagged, at the same CPU use. By reading: the page servers were then further
apart than the log server's 8 MB of decoded WAL, and each decoded its own range under one lock. Ranges are now decoded in parallel, 48 MB are kept, and a fetch of a
backlog starts the next range's decoding. The three changes were measured only together. Two runs then had no backpressure, where all eight earlier runs had 1–9 s.
Their 262 and 235 MB/s are within the earlier spread, so the next limit is before the log servers, and has not been profiled.

**Import.** For 1.2 s after the last page no process used CPU, and each shard then wrote 20 MB again. By reading, the final merge read the short last layer of each
temporary run one by one. It now keeps those layers. The gain has not been measured, and the figures in performance.md precede this change.

## Next steps

1. Rebuild runs that the horizon has passed, and store `.run` objects twice.
2. Profile the bulk writer above 260 MB/s. Measure the import with a link delay and several parts, and the outage for 15 minutes.
3. Send file copies through the spool. Delay a bulk load's first 8 MB when another database of its host commits.
