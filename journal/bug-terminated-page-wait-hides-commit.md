# A request that had committed got 57P01 during a page wait

**Found by** a model-run check of clients' histories.

**Symptom.** A `DO` block committed, and then waited for a paused page server. A termination, or the stop of its agent, ended it with 57P01, which invites a retry.

**Cause.** That wait ends with PostgreSQL's own I/O error, whose code the shim changes. Only a `FATAL` 57P01, or one that the shim raised, became 08007.

**Fix.** After a commit in the request, every 57P01 becomes 08007, also one that a function raises or that a foreign server returns.

**Tests.** `terminated_procedure_that_has_committed_gets_08007`, `procedure_that_has_committed_gets_08007_when_its_agent_stops`.
