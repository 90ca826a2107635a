# A restore's first seconds on the standby's host

## Problem

With a standby no bulk transfer is left, but the time to full speed still grew with the hot set (standing-standby.md). We
suspected the copy from the local versions into the new server's cache, and had no profile. The first correct read had never
been timed, and two seconds after a failover had fallen to 86% and 65% for no known reason.

All runs are on separate machines, with the order workload at 2,000 TPS and 5,000 reads a second over 96 connections.
restore-measurements.md describes the machines and has the final figures.

## Profile with 6 GB hot

In the 3 s after `restore`, the 8-core host was 88% busy. The page service and the warming threads took 29% of it, and
zeroing huge pages for the shared buffers 9%. So the guess was half right: the copy is not needed for full speed, and was
slow only because it ran first, beside the postmaster's start, 96 new backends and their first plans.

|Variant|Full speed, s|First correct read, s|
|---|---|---|
|Before|1.62, 1.99, 3.28|0.86, 0.91, 0.89|
|Another process frees 1.5 GB of touched memory at the restore, alternated with the last two|3.37, 2.59|1.14, 0.93|
|The copy waits 2 s and runs at 200 MB/s; readers move once 1/16 of their backends are ready; the start state is read while the epoch opens|1.28, 2.90|0.77, 0.74|
|The same without huge pages, alternated|1.92, 1.37|0.87, 0.77|
|**The copy and the huge pages both wait 4 s**, with 3 GB hot|2.03, 0.85, 1.06|0.78, 0.68, 0.65|

- New memory costs these virtual machines about 4 ms for each MB, so we expected the reserve to help. It did not, because the
  cores were the limit.
- The three changes of the third row were not measured apart, except by their phases. Reading the start state took 21-46 ms
  after the epoch, and now 7-24 ms. The wait for backends had nearly always run into its limit of 300 ms.
- Huge pages were kept, because a restored branch may take the writes later, where small pages cost 11% of the machine
  (separate-machines.md). Buffers that are used in the first 4 s keep small pages.
- A slower copy keeps the local page service in the read path for longer. It answered one request of a connection at a
  time, so it now merges pipelined requests into one round trip to the page servers. That was not measured.

## The cost of a first touch

With 16 GB hot, nearly every read touches three or four pages for the first time, for tens of seconds. At 5,000 reads a
second the host then saturates, at 3,800 to 5,000 reads a second in five runs. We expected the disk to be the limit, since
the local versions did not fit in memory. It delivered 5,000 reads a second at 0.3-0.5 ms, and the cores were 95% busy.

The estimates divide one profile by about 15,000 first touches a second. At saturation, threads share physical cores.

|Work|Share of the host|µs for each page|Roofline, µs|
|---|---|---|---|
|Agent: coverage, indexes, LZ4, redo, allocation, TLS|13.6%|70|6: one look-up, a checksum and LZ4|
|Agent: `open` and `pread`, a third of them from the disk|6.4%|33|3|
|Both sides: the socket and its two context switches|about 13%|about 70|0, if the backend read the store itself|
|Shim: TLS, checksum, cache index|6.5%|33|1|
|Backend: `pwrite` into a cache on ext4|5.0%|26|0, since the copy would store it later|
|Backend: page faults on shared buffers|9.2%|48|1, with huge pages|

So a first touch costs about 280 µs against a roofline near 11, and no part is dominant. Making the copy yield to demand
reads changed nothing measurable in one run (4,331 reads a second): the host is saturated before the copy starts. It was
kept, because the copy otherwise adds its own core to a saturated host.

**The limit that remains is the first-touch rate, not the size:** about 3,500 pages a second for each spare core. At 2,500
reads a second, 16 GB reached full speed in 0.67-1.41 s.

|Not built|Expected gain|
|---|---|
|A Unix socket without TLS, cached file descriptors, no cache store on a first touch|About 15% of the host together, which does not close the gap|
|The backend reads unchanged pages from the standby server's cache, checked against a shared table of last changes|Most of the table. It gives one branch's server access to another's memory and locks|

## The first correct read

It misses 0.5 s. These are typical phases from the logs and a profile, with 96 readers:

|Phase|ms|
|---|---|
|Command line, about ten etcd requests, and resolving the time|100-120|
|Opening the epoch and reading the start state|60-80|
|PostgreSQL's start, half of it page faults in shared memory|170-210|
|Publishing the server, copying the logins, preparing the route|70-90|
|Until the first backends are ready|100-150|
|The route's commit; the probe's own backend and its first query, on saturated cores|100-150|

Overlapping the controller's requests would save about 90 ms, which is not enough. The rest needs a postmaster and backends
that exist before the restore. server-start.md explains why that pool was not built.

## The stalls after a failover

They came exactly 2 s apart, and lasted 100-290 ms. The promoted standby's host had just deleted 5 GB of local versions.
These virtual machines report freed memory to their hypervisor every 2 s, and their network stops meanwhile.

|Deletion|p99 of the writes in the affected seconds, ms|
|---|---|
|At once|200, 292, 121, 124, 118, in one run|
|One 64 MB layer every 4 s|30-54 in two runs. 104-151 in a third, whose host had also stopped a restored server 19 s earlier, as had the others'|
|**Truncation by 4 MB, at 8 MB/s or within 5 minutes**|54 at most in two runs. 87-108 in three seconds of a third, and 97-159 in five seconds of a fourth|

These runs were not alternated. They suggest that the deletion was one cause, and show that it was not the only one.
With truncation no calendar second lost throughput, but the fourth run's
sliding seconds fell below 90%. In the third, the agent's heap grew and shrank by 240 MB within 4 s of the promotion, just
before the stalls. We did not find what allocates it. The fourth run was not traced.
