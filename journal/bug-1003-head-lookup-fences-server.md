# 1003: A look-up of the log's head restarted a server that was waiting for the log servers

**Found by** a model-run test of the core under faults. While no compute host reached the log servers, `database show` or a
step of cleanup sealed the epoch. When the links returned, the server restarted and its unlogged table was empty.

**Cause.** `get_head` must cover every acknowledged commit. If the writer's lease has expired and its last records are not known
to be committed, only a takeover decides their fate. Callers that need no exact head used it too.

**Fix.** `get_decided_head` returns nothing in that state. The logical size is then an estimate, and a flush or a preload leaves that
branch out. Cleanup skips a branch whose writer has no lease, and never closes a time for a server that writes no barrier.

Restores, new branches and moves of `writes` still take the log over, because they must see every commit. `history`
[waits](bug-2041-history-fences-server.md).

**Cost.** One more survey of the log servers for each open epoch in a step of cleanup. Not measured.

**Tests.** `database_show_does_not_restart_server_without_lease` and `cleanup_does_not_restart_server_without_lease`.
