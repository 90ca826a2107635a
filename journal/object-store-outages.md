# Commits during an outage of the object store

## Problem

At 19 MB/s of WAL, writes fell to 4.2 MB/s 40 s into an outage. Four frozen memory layers stopped ingest, and the writer got the
floor of its backpressure. The journal's 16 GiB would have stopped it after 15 minutes.

## Options

|Option|Verdict|
|---|---|
|Limit the bytes of frozen layers instead of their count|Rejected on paper: 1 GB of memory is a few minutes|
|Send every flush through the local disk|Rejected on paper: each flush would depend on a disk that is otherwise only a cache|
|Abandon a slow flush, and repeat it to the disk|Rejected on paper: flushes have a low CPU priority, so a busy node would do most of them twice|
|Spool each object whose upload fails or takes 2 s|Chosen. A flush does nothing new while the store works|
|Also merge spooled runs|Not built. A manifest could then no longer be a prefix of the runs, and the spool would hold the inputs too|

A flush also reads earlier values for its images. Once its branch has a backlog, it waits 2 s for them, and then uses only the caches.

The archive's backpressure had a floor of 32 MB/s, below the 78 MB/s of 50,000 TPS. A higher floor would let a bulk load outrun a slow store
for good, so only an archive that does not advance at all allows 96 MB/s.

Archived WAL stayed in the journal until a metadata backup named it, so failing backups alone could fill it. It now leaves a quarter free.
The cost is a `branch recover` if etcd is then lost too.

## Results

One client offered 19 MB/s to four shards, in intervals of 5 s. The clusters had three cores of a machine with a load average of 100 to 400.
Each row is one run, and the new code was a development build.

|Build|Rows|Outage|Rate during it|Worst interval|Largest spool|Catching up|
|---|---|---|---|---|---|---|
|204a753|Compressible|80 s|22% after 45 s|4.1 MB/s||19 MB/s|
|With the spool|Compressible|150 s|97.9%|9.6 MB/s|33 MB|20 s at 19 MB/s|
|With the spool|Random hexadecimal|120 s|98.4%|14.3 MB/s|2.0 GB|About 55 s at 19 MB/s|

All rows were present. The only limit that the agent logged was the archive's, so the slow intervals are probably the machine's.

Release builds then ran the order workload at 12,000 TPS on [an idle 32-core machine](cost-of-fixes.md#from-204a753-to-32ede1c), with the store's
process paused for 60 s. Catching up was not measured.

|Build|Mean TPS|Worst second, %|Longest gap, ms|
|---|---|---|---|
|204a753|7,973, 7,992, 7,937; about 2,700 after 40 s|17.3, 15.8, 16.8|61, 61, 61|
|32ede1c|12,000, 11,999, 12,000|96.9, 92.8, 97.4|27, 61, 22|

## A shard that the outage stops

A file copy does not use the spool, so its shard stopped, and the branch's writer got the floor of 4 MB/s. A slower writer cannot help that shard. A page server now reports
whether its probe of the store fails, and a stalled shard then allows 96 MB/s, like a stalled archive. A full spool still imposes the floor. The test is
`file_copy_during_object_store_outage_does_not_throttle_transactions`.

That test failed at times with "the ingest has not stopped". It had three races:

- It began to write once the copy's directory existed, but the WAL record follows the last file, 0.1–1.0 s later in 12 runs. A record after the first 72 of its
  200 MB leaves less than the 128 MB of lag at which a limit starts. It now waits until `pg_waldump` shows the record.
- In 3 other runs no record came within 15 s. The outage had probably stopped the preparatory copy's ingest, for which the second copy's reads wait. The test now runs `gc` before the outage.
- By reading: if the shard ingested its last few kilobytes inside the rate's window, that counted as progress and imposed the floor. Under 64 kB now counts as a stall.
