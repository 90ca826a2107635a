# A commit's wait for a synchronous replica restarted the server

**Found by** a model-run test of replication.

**Symptom.** If a commit waited for a synchronous replica that was not connected, a move of `writes` took 18 s and restarted the old branch's server.
That emptied its unlogged tables, although `reads` still pointed to it.

**Cause.** The write fence waits for each commit that has passed it, and the controller took the repeated timeout for a lost server.

**Fix.** After the move's timeout and a further 0.5 s, the agent terminates the backends in that wait. The commit becomes visible, and its client gets no acknowledgment, as after the restart.
A cancellation would acknowledge it without the replica. Ignoring the wait would hide a committed change of a role from the move.

**Cost.** A replica that needs over 0.5 s for a commit at the move's deadline ends that connection.

**Test.** `move_of_writes_keeps_server_whose_commit_waits_for_synchronous_replica`.
