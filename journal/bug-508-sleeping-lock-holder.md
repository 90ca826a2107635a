# An ordinary role could get a healthy server restarted as hung

**Found by** a model-run test of access control.

**Symptom.** A range type's function slept during a GiST page split while another session read the index. The agent restarted the server,
and other roles lost their transactions.

**Cause.** A lock's waiter beside processes that all sleep counted as a deadlock, although a sleep can end by itself.

**Fix.** That diagnosis now needs the same evidence as a spinning process: the agent's own write must fail to finish. Reading each sleep's
timeout would not do, because a function can also wait for a heavyweight lock or a socket.

**Cost.** A real deadlock of lightweight locks is detected two polls, 1 s, later, and only if it blocks the agent's write.

**Tests.** `sleeping_index_function_does_not_restart_server`.
