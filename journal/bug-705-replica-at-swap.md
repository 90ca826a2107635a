# 705: A stock replica stopped at a swap

**Found by** a model-run test of replication, in two ways.

**Cause.** A WAL receiver fetches the history of every number up to the primary's, and a promoted server served only the
numbers below its first timeline. A replica that had chosen an alias from the archive refused the next timeline, because
that was not the alias's child.

**Fix.** The server derives the missing files from its promoted history. The archive's histories name a branch's earlier
aliases, as timelines without WAL. An alias now takes a number that no branch has, so that recovery never finds another
branch's segment under it.

The first version failed its case in about a third of the runs under load. The archiver's history file replaces the server's
own, so a WAL sender then opened the switch's segment under the alias's name, and got zeros after the standby's start. Such a
segment is now read up to the committed position.

**Rejected.** Naming every skipped number in each history would grow the archive quadratically in the test branches.

**Left.** A replica whose connection breaks while it fetches these files can choose one as its target, and needs a restart.
That is from reading, and was not reproduced.

**Since then** the archive has [no aliases](archive-command.md#a-server-below-the-highest-timeline), so only the derived files remain.

**Tests.** `stock_replica_follows_a_swap_after_test_branches`, `replica_with_restore_command_keeps_streaming_after_return_of_writes` and
`replica_catches_up_after_return_of_writes_and_swap`.
