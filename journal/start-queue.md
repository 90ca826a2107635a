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

## A busy host is not a lost one

A probe was cancelled after 0.5 s, so a host that always answered in 0.6 s was unreachable. Probes now stay open for the whole
failure timeout. Before it moves a server, the controller also asks the log servers whether its lease is still being renewed.
A successor has to wait for that lease anyway. These two changes were not measured apart from the queue.
