# 506: A replaced page server's old process took the new generation

**Found by** a model-run test of consensus. A page server was paused, a new machine started under its name, and the old one
resumed. Both owned the same generation. If the old one published first, the new one's ingest was fenced for good, and reads hung.

**Cause.** Shards and computes are assigned to a name, and nothing said which process had it. Two agents of one name fenced each
other in the same way, and a replaced log server went on acknowledging the writers that were connected to it.

**Fix.** Each start raises a number in a `NodeProcessRecord`. A process of any role exits when it sees a higher one.

An exit alone would race with the shard map's event. So a page server claims its name before it takes new generations, and
confirms its claim with a linearizable read before it attaches any generation. A generation that passes this check was assigned
before the successor's claim, and the successor supersedes it.

A service manager restarts a process that exits, and the two would then replace each other for ever. The replaced process
therefore leaves a file in its data directory, and refuses to start while that exists.

The number is not in the `NodeRecord`, because a page server must claim its name before it is ready to register, and because a
removal would reset it. Only a higher number counts, so a restore of etcd ends no process.

**Cost.** One etcd write at each start, one idle watch per node, and one etcd read before a page server attaches new shards. A
process that is started by mistake under a running node's name and role now ends that node.

**Tests.** `replaced_page_server_process_stays_fenced`, `replaced_agent_exits_and_stays_down`,
`replaced_log_server_exits_and_stays_down`, and `replaced_process_attaches_no_new_generation`.
