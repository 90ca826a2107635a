# Placement and rebalancing

Only logs were spread over failure domains, so a domain could take a shard with its secondary, or a server with its standby.
Shards moved one in 10 s for the whole cluster, which computes to 7.4 hours for a third of 8,000. A returned compute host
or log server got nothing.

## One order for all roles

|Option|Verdict|
|---|---|
|Controllers choose and record every copy|Not built. A writer must replace a log server without them, and agents and page servers agree on secondaries without a record|
|**One rank, which each role evaluates itself: defects, then copies in the same domain, then load**|Chosen|

Owners of one database's shards are not spread by domain. A read needs every shard, so that would add no availability, and a
domain with one node would get a shard of every database.

## Shards

A round gives each node a budget of a twentieth of the mean load, so the time to refill a node does not grow with the fleet. The seeded
test returns an empty domain, which needs at least a third of the shards to move, and allows two thirds.

|Rule|First seed that failed|
|---|---|
|The earlier choice of a move, among the nodes with budget left|305 moves for 434 shards. Once the empty nodes had used their budget, the full ones traded shards|
|No target above the mean load|178 for 236|
|No target with its share of the database, and no source below the mean|244 for 337. Small databases evened the totals, and spreading a large one undid that|
|Also the databases with the most shards first|None of 20|

## Servers

A server moves only by a swap, and a swap can end a connection whose state cannot move. Nobody has asked for this swap, so nobody
would read its report.

|Option|Verdict|
|---|---|
|Leave it to `swap --all`|Not enough. It moves every server, and a returned host stays empty until somebody runs it|
|Check the connections first|Not enough. They can take such state during the warming|
|**The agent refuses in the pause, when the gateways have reported every connection**|Chosen. Other servers then move instead|

A refusal at first counted as a failure of the target host, which kept all servers away from it for a minute.

The first version had three more faults. It used the last readiness check's list of direct connections, and so ended one that had opened
since; it now lists them in the pause. It applied a pending `max_connections` at a time that nobody had chosen. And it made `swap` exit
with 3 for up to 30 s. That command now waits, because joining would let the rebalancing's timeout abandon it.

## Pools

Production does not fall back to the test pool when its own hosts are lost. Test hosts run the code of limited tokens, and an operator who
separates them should not find production there after an outage.

## Logs

A writer kept its servers while they were healthy. It now also returns to those that rendezvous hashing selects, every 2 to 4 minutes, so it needs
no controller and no knowledge of other logs. The hash is even only on average: with 150 replicas for each server, the standard deviation is 8% (computed).
Choosing by counted load was not built, because writers that all see the same empty server would all move to it.
