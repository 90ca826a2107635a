# 2041: `history` restarted a server that was waiting for the log servers

**Found by** a model's review of [1003](bug-1003-head-lookup-fences-server.md). During a 6 s partition of all compute hosts from the log
servers, `history` sealed the epoch, so the server restarted and its unlogged table was empty.

**Cause.** `history` must see every acknowledged commit, so it took the log over whenever the head was undecided. A search for an XID
did so in each ancestor's log too, although it needs nothing after the fork.

**Fix.** It takes over only if no agent reports a running writer, and otherwise waits. An ancestor is searched up to its fork point.
Answering from the committed prefix could omit a commit that the writer has acknowledged.

**Cost.** In such a partition, `history` fails after about a minute instead of answering.

**Test.** `history_does_not_restart_server_without_lease`.
