# One busy database starved its host

With 50 CPU-bound backends of one database on an agent's only core, the agent missed its probes and its leases, and every
database on the host stopped. Each child of a postmaster calls `setsid`. With the kernel's autogroups, each backend therefore
got as much CPU as the whole agent, and nice values had no effect. Without autogroups, each got as much as one agent thread.

|Option|Verdict|
|---|---|
|A control group for each server|Not built. It is exact and immediate, but needs root or a delegated hierarchy, which most containers lack. It would be a second mechanism beside the one below|
|One session, and so one autogroup, for each server|Not built. Autogroups do not apply inside a CPU control group, and 100 busy servers would still leave the agent 1%|
|A real-time policy for the agent's threads|Not built. It needs a privilege, and does nothing for the neighbors|
|A fixed nice value for all backends|Not built. A neighbor's backend would still wait behind 300 equal ones|
|**Keep all of PostgreSQL in the agent's session, and set nice values from each server's runnable count**|Chosen. It needs no privilege, and behaves the same with and without autogroups|

The shim turns `setsid` into `setpgid`, which is all that PostgreSQL's signals need. Two things relied on the sessions. A
server must not use the agent's terminal, so it is detached from it at its start. And the agent signaled the process group of
each process of an archive command, which can now be another server's; it signals only groups that such a process has created.

All children of a server get the same value. Lowering only the busy ones would let them hold locks for which the others wait.

## Results

Eight databases on two agents with one core each. Every database commits five times a second, so a gap of 0.22 s is no
delay. The new build is a test build, and the machine's load average was above 70 from other work. Each cell is one run.

|Busy backends of one database|Before: servers replaced, and the neighbors' longest gap|After|
|---|---|---|
|50|20, 12.6 s|0, 0.24 s|
|300|24, 17.3 s|0, 0.40 s|

With agents that ran as `nobody`, and all nodes and clients in one session, as without autogroups, the gaps were 0.23 and 0.48 s,
and no server was replaced.

The neighbors' p99 commit latency with 300 went from 2,220 to 17 ms. No probe failed afterwards, so this is the effect of
the nice values, and not of the new [liveness rules](failure-detection.md#slow-is-not-dead).

**A limit for each server was not enough.** When 3,000 connections to 99 databases closed at once, their exiting backends
silenced an agent for 5 s, and commits paused for up to 5.9 s. Fifty servers at their limits weigh 16 times as much as an
agent thread for each core, and the thread that lowers them competed with them at first. Busy servers now divide three
shares, and that thread runs at nice -20 if it may. In two further runs with another client, the slowest commit of the one database
outside the storm went from 4.6 s to 0.5 and 0.8 s. The other 99 still paused for up to 4.4 and 7.5 s, and an agent again
missed its probes in one run.

## Beside other programs

The cost of one session is one share: against other sessions, the agent and all its backends now weigh as much as one process, where each backend of
204a753 weighed that much. 64 closed-loop writers ran on 16 cores of a local cluster, in alternating runs of 2 s.

|Other load on those cores|204a753, TPS|One session, TPS|
|---|---|---|
|32 busy processes, each in its own session|3,225, 3,527|516, 363, 404|
|The same, with nice −15 for the agents' autogroups||4,718, 4,424, 6,122|

So the weight is the whole cause. Under systemd it is the unit's `CPUWeight` in both releases, and a dedicated host has no competitor.
Raising it in local clusters needs root, and [deepened the parent's dip](warming-pace.md#isolation) during a restore, so it is left to the operator.

**Possible cost.** With all nodes and clients on one idle 32-core machine, [a build with these priorities](cost-of-fixes.md#from-204a753-to-32ede1c)
peaked at 32,008, 34,403 and 31,261 TPS, against 35,272, 34,949 and 33,821. It has other changes too, and was not run without the priorities.
