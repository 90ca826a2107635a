# A job's nested statement committed after a pause

**Found by** a model-run test of scheduled jobs.

**Symptom.** A job's connection through a proxy ran `dblink_exec`, whose `DELETE` committed after `--scheduled-jobs off` had returned.

**Cause.** A request is recognized as a paused job's by its closed connection. The first backend waited for the second, and never looked at its client. So the second's client stayed connected.

**Fix.** A backend that has opened a socket checks its client every 50 ms of a statement's waits, and exits if the client has left across a pause. `off` waits up to 2 s for such statements.

We rejected waiting for all transactions that were open, with exit code 1 otherwise. Any long transaction would make `off` fail during an incident, and a statement that waits
for a lock would commit instead of ending. Neither option stops a request that the proxy delays.

**Cost.** `off` takes 50 ms longer, or 2 s beside a client's long foreign query.

**Test.** `nested_statement_behind_proxy_does_not_commit_after_pause`.
