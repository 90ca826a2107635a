# Terminating all backends during a swap restarted the server

**Found by** a model-run test of the swaps.

**Symptom.** A `pg_terminate_backend` of every backend also ended the agent's session. The switch failed, and the restart emptied the unlogged tables.

**Cause.** The agent flushes the WAL through that session after the release, from which there is no return. An earlier flush in the pause had only
narrowed the window, so the first case passed by chance.

**Fix.** The earlier flush also makes the session ignore `SIGTERM` and `SIGINT`. A signal before that fails the attempt, which is repeated. A new
login after the release was rejected, because it can be terminated too, or wait for a lock.

**Cost.** That session survives a termination until the agent closes it, at most about 4 s after the switch.

**Test.** `termination_of_agent_session_in_pause_does_not_restart_server` signals exactly in the window.
`termination_of_all_backends_during_swap_does_not_restart_server` is the first case.
