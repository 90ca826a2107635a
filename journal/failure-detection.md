# How fast a lost node is detected

A lost page server should cost at most 2 s of reads, and a lost compute host 3 s of writes. A false alarm is safe, but
costs a restart or cold caches.

|Rule|Killed process|Silent host|
|---|---|---|
|Three failed probes, and at least 1.5 s|1.5 s|1.5 s|
|Three failed probes, each with a timeout of 0.5 s (chosen)|0.4 s|1.5 s|

The second rule is also simpler. Counting probes, not time, keeps a paused controller from blaming every node.

The guess was that this would remove 1.1 s from both outages. It did not, in one run each of
`benchmarks/node-faults.sh`:

|Longest pause|First rule|Second rule|
|---|---|---|
|Compute host killed|2,229 ms|2,198 ms|
|Page server killed|2,930 ms|2,727 ms|

The compute's 2 s lease runs concurrently with detection, and bounds its outage. The page server's outage was mostly the
new owner ingesting the WAL since the last manifest; [shard-handover.md](shard-handover.md) continues from there.

Probes do not see a partition between a compute host and the log servers. The history checker found that such a branch
stayed down indefinitely. An agent now reports a server without a lease as failed, the controller moves it, and new
servers avoid that agent.
