# 505: A leader without links to the agents blocked restores

**Found by** a model-run test of partitions.

**Cause.** Only the leader's probes are recorded, and leadership needed only etcd.

**Fix.** A controller takes over if, for 2 s, it reaches strictly more nodes than the records call reachable. The deposed one
reaches fewer, so it does not take over again.

**Rejected.** Letting any controller correct a record would make it alternate with the leader's probes.

**Cost.** None without a partition.

**Test.** `isolated_leader_gives_up_leadership`.
