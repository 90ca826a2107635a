# Many test branches start at once

An agent started every assigned server at once. With 200 on six cores it missed its probes, the controller moved all its
servers to the other agent, and that one failed in the same way.

|Option|Verdict|
|---|---|
|A low CPU priority for test branches|Not built. Each backend is its own session, so with autogroups `nice` has no effect, and storage nodes do part of the work|
|A queue in the controller|Not built. Controllers keep no state, and restarts after a crash would bypass it|
|**A queue in each agent, paced during a burst**|Chosen|

The figures are from `benchmarks/branch-starts.sh` with a test build, pinned to six cores of a machine whose other work kept
its load average between 100 and 165. Differences of a few percent are noise.

|40 branches, 1,000 TPS, alternately|No queue|Queue, small caches, no hot sets|
|---|---|---|
|Worst second; about 98% before the starts|13.7, 6.2, 12.7%|93.3, 97.1, 94.4%|
|Restore during the starts|4.6, 6.3, 6.8 s|1.1, 0.7, 1.2 s|
|Moved servers|0, 2, 1|0, 0, 0|
|Until all have answered|8, 10, 11 s|11, 11, 12 s|

|200 branches|Worst second, before and during|Restore, before and during|All answered|
|---|---|---|---|
|The queue alone, 2,000 TPS|95.0, 26.1%|0.32 s (idle), 1.54 s|83 s|
|Small caches and no hot sets too, 1,000 TPS|98.1, 92.1%|0.37 s (idle), 0.89 s|53 s|
|The same|87.4, 84.6%|0.57, 0.77 s|54 s|

No server moved in these three. The goal of 95% is not shown.

The guess was that the queue would be enough. With it alone, each agent used a whole core, while each branch wrote its
parent's hot set to disk. Branches in a burst now read their pages on demand. That change and the smaller cache were measured
only together, and at a lower rate.

## On quiet machines

The guess was that the busy machine had hidden a pass. It had hidden a clear miss: a release build on six cores of an otherwise
idle virtual machine kept 74 to 91% of 2,000 TPS. Each row adds to the one above it. The runs are from two machines, and were not
alternated.

|Change|Worst second|Longest pause, ms|
|---|---|---|
|None|91.2, 74.4, 80.7%|72, 66, 154|
|No huge pages in any process (an experiment)|73.2, 88.8%|203, 98|
|Instead: none in log servers, one shared copy of the shim, no forks to probe idle servers|80.7, 85.0%|116, 109|
|**No `fork` in the agent**, and no catalog preload in a burst|93.8, 94.8, 97.4, 97.6%|41, 51, 24, 23|
|Controllers pace assignments; three restores instead of one|73.7, 90.2, 72.0, 81.8%; 94.2, 86.7, 95.9, 96.2%|34 to 189; 28 to 82|
|No warming of a burst's first and last branches|95.7, 95.9, 95.6, 95.5%|42, 35, 52, 38|

- **Log servers held 2.5 GB each.** Each connection has a thread, and the allocator backed each thread's heap with huge pages.
  Without them a log server held 0.4 to 0.8 GB. That and the cheaper probes helped once the branches were idle, but not the
  worst second.
- **The dips grew with the number of running servers.** The agent forked for each postmaster, with 340 threads and 600 MB.
  A fork blocks every page fault of the process, and makes each later write fault, also in production's log writer. The same
  cause had just been measured [in the storage tests](ci-duration.md#stalls-in-storage). `posix_spawn` cannot change the user or
  set a parent-death signal, and a helper program would have to receive the descriptors over a socket. So the agent calls
  `clone` with a shared address space, as `posix_spawn` does.
- **Pacing the assignments showed no gain by itself.** The first machine was two to three times slower during three of those
  runs, even before the starts. The dip in the burst's first second remained until the first two branches stopped warming:
  they had started before the queue was long enough to count as a burst.
- **One cause remains.** In a run with `vmstat`, the dips after the last start coincided with the kernel writing 1.6 GB of dirty
  pages, on the disk that the log servers share here. Each test branch dirties about 3.5 MB.

The first build and the last, alternately on both machines. The worst second before the starts was 95.7 to 99.2%.

|200 branches|Before|After|
|---|---|---|
|Worst second, first machine|78.5, 72.9%|88.1, 93.3, 95.3%|
|Worst second, second machine|58.4, 88.3%|97.0, 95.4, 95.3%|
|Median of three restores, relative to before the starts|2.0 to 2.7|1.1 to 1.9|
|Until all have answered|56 to 78 s|51 to 58 s|

Both misses had all six cores busy. The worse one was in the burst's first second, in which the benchmark's 200 clients also
wake on those cores. Slower assignments after the first few are the next thing to try.

## A busy host is not a lost one

A probe was cancelled after 0.5 s, so a host that always answered in 0.6 s was unreachable. Probes now stay open for the whole
failure timeout. Before it moves a server, the controller also asks the log servers whether its lease is still being renewed.
A successor has to wait for that lease anyway. These two changes were not measured apart from the queue.

## Production starts

They had no limit, so a lost host's 100 servers started at once on the next. They now take two permits for each core. A fixed
time for a permit fails both ways: on a saturated host it expires and admits ever more starts, and during a storage outage a
restore waits behind starts that use no CPU. So a start reports its progress, which is a finished phase, a downloaded chunk or
a runnable process, and keeps its permit until it has reported none for 0.3 s. The controller uses the same record to leave a
slow start where it is. The queue was not measured apart from the [liveness rules](failure-detection.md#slow-is-not-dead).
