# 4123: A database's name meant the target of a move that had not finished

**Found by** a model-run test of the clients, under load. While a move of `writes` waited for a transaction, `branchline psql shop` inserted
an ID that production had also issued. When the move was then refused, the acknowledged row was absent from production, and
`branch create` had forked the wrong branch.

**Cause.** The controller resolved the name to the endpoint's recorded branch, which is the target as soon as the move is pending. The
result is a branch's own route, which no gateway holds.

**Fix.** While a move is pending, the name means its source, for every command. The command thus acts as if it had run just before the move.
We rejected waiting for the move, because `branch show` would then hang while an endpoint is held.

**Cost.** Such a `psql` session's writes fail with 25006, like those of one that was opened before the move.

**Tests.** The three cases of `commands_during_moves`. The finder's script required the first `psql` to succeed; the cases repeat one that was refused.
