# A held reply deadlocked a pipeline

**Found by** a model-run test of request outcomes.

**Symptom.** Beside a hot row, a pipeline's second statement polled for what its client does after the first reply, which
never arrived.

**Cause.** Early lock release sent a held reply only before the next send or sleep.

**Fix.** A hold starts PostgreSQL's periodic check of the client's connection, with an interval of 100 ms. That check polls
the socket, which counts as a sleep.

We rejected a timer of our own, because its signal handler could neither wait for the quorum nor allocate.

**Cost.** A timer for each hold, not measured. A statement that keeps a reply held for 100 ms ends if its client has closed
the socket.

**Tests.** `held_reply_does_not_deadlock_pipeline`.
