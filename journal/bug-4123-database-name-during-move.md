# 4123: A database's name meant the target of a move that had not finished (open)

**Found by** a model-run test of the clients, under load. While a move of `writes` waited for a transaction, `branchline psql shop` inserted
an ID that production had also issued. When the move was then refused, the acknowledged row was absent from production, and
`branch create` had forked the wrong branch.

**Cause.** The controller resolved the name to the endpoint's recorded branch, which is the target as soon as the move is pending. The
result is a branch's own route, which no gateway holds.

**Reverted attempt.** While a move was pending, the name meant its source. The cases passed, but that caused bug 4241, and three tests of
`endpoint_writes` hung. Two of them watch for a pending move with `branch show`, and passed with `endpoint list`. The third was not examined.

**Tests.** The first three cases of `commands_during_moves` are expected to fail. They repeat a `psql` that is refused as read-only.
