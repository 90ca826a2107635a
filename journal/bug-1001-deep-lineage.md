# A branch with about 850 ancestors aborted every page server

**Found by** a model-run fault test of the core. After a restart or a move, each page server that opened the branch overflowed its
stack, and so did the next owner. The controller allows 1,000 ancestors.

**Cause.** `Shard::open_branch` recursed through one nested future for each ancestor that was not open.

**Fix.** It lists the lineage up to the nearest open branch, loads those manifests in parallel, and starts the branches in a loop
from the root. Concurrent calls still share each load. Dropping a lineage recurses too, but with small frames: the test drops one of
twice the limit.

**Cost.** A lineage's manifests load at the same time. Not measured.

**Tests.** The case `page_servers_survive_deep_ancestry`, and
`a_lineage_of_twice_the_controllers_limit_opens_and_closes`.
