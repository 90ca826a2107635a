# 517: Servers and commands were placed on an agent with a full disk, or without the object store

**Found by** a model-run test of infrastructure faults. One idle, faulty agent of three made swaps, drains, `database create` and
`database update` fail or hang.

**Cause.** Placement learned only from the statuses of failed servers, and an agent without servers is the least loaded one. The disk
probe overwrote an allocated block, and ignored errors.

**Fix.** The probe reports a write error, under 48 MB free, or no free inode. An agent whose disk or link to the object store has failed
for 2 s is the last choice, after even the server's own host, and its standby is not used for a swap or a restore. Faults only rank, so
an outage that all agents share excludes none. A shorter fault ranks lower than a healthy agent, but moves no swap to its own host,
because loaded hosts miss single probes. A server that is starting on such an agent moves, if another has no such fault.

For faults that no probe shows, a failed swap, `initdb` or trial server lowers the agent's rank for 60 s on that controller. The
listing of hot sets has a timeout of 20 s, after which a server starts cold. No test covers these two.

**Cost.** Four `statvfs` calls a second. While the object store is silent, a swap continues with a cold cache instead of timing out.

**Tests.** `idle_agent_with_full_disk_blocks_no_command`, `agent_without_object_store_gets_no_servers`,
`swap_stays_on_host_if_the_other_disk_is_full` and `starting_server_leaves_agent_without_object_store`.
