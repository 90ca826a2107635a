# 2101: A controller that could not reach an agent restarted healthy production

**Found by** a model-run test of starts and stops. With one link down, from a follower to the server's agent, `swap` and
`restore --route reads` fenced the server, which emptied its unlogged tables.

**Cause.** Any controller runs commands over its own links, and took its failed calls as evidence that the server had failed.

**Fix.** Before such a restart, and before it abandons a swap, a follower probes the node. If that fails too, it waits for the leader to
record the node as unreachable, and otherwise returns `Unavailable`. The client then continues the request on the next controller.

**Cost.** Such a command took 10-11 s in the cases. A move of `writes` through that controller can be reverted, with exit code 1, and
a restore to a recent time first waits there for 30 s.

**Tests.** `swap_through_isolated_controller_does_not_restart_server` and
`move_of_reads_through_isolated_controller_does_not_restart_server`.
