# The controller with 1,000 databases

## Problem

The design asks for 1,000 databases, 10,000 branches and 200 nodes, and nothing had run above a few hundred.
`benchmarks/controller.sh` runs two real controllers and a real etcd. Its 150 page servers and 50 agents are threads that
answer probes and hold the same etcd watches as real nodes, because those watches are most of etcd's work.

## What grew

Old and new ran side by side three times, on a machine that was busy with builds.

|With 1,000 databases|Cause|Change|Before|After|
|---|---|---|---|---|
|`database list`, p50|Two etcd reads for each database|Two reads in all|145 to 158 ms|43 to 47 ms|
|`node list`, p50|A scan of all logs for each log server|One scan, which skips logs without epochs|29 to 33 ms|9 to 10 ms|
|Idle leader|Ten passes a second over all servers and shards|One a second, and ten for 5 s after a node's change or a server's fault|20 to 23% of a core|12 to 13%|

Creating, deleting and restoring a branch did not grow from 10 to 1,000 databases. Of the idle load, 9% is the probes,
which every controller sends, in proportion to the nodes.

Two guesses were wrong. A hash set of the eligible page servers, instead of a linear search for each shard, left a pass
at 11 ms. And the first version of the slower schedule stayed fast while any node was unreachable; the benchmark has two
stopped nodes, as a large cluster always will, and the leader stayed at 19%.

One figure became worse: moving the shards of 50 lost page servers took 1.43 to 1.51 s instead of 1.09 to 1.24 s. I did
not find out why. One lost page server takes 0.5 to 0.6 s in both.

## What remains

A request costs etcd 18 ms of CPU and the controller 5 ms, with 10 databases as with 1,000. The likely reason is that each
new branch reaches about 350 watches; I did not vary the number of nodes. Watches by database would remove that, at the
cost of a watch for each shard.

Reading showed one more problem, which this benchmark is too short to reach: every minute the leader listed a whole day
of request records. Their keys now have 256 partitions, and one is scanned every 10 s.

The simulated nodes write no WAL, so the benchmark has no archive or manifest updates, and horizons never advance.
