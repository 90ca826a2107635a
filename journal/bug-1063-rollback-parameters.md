# A forced rollback did not report the parameters that it restored

**Found by** a model-run test of the fixes for moving connections.

**Symptom.** psycopg kept a rolled-back `client_encoding`, and saved wrong text.

**Cause.** The responses to the gateway's own requests updated only its copy of the parameters.

**Fix.** The gateway sends the client each parameter that one of its own requests has changed.

**Cost.** None.

**Tests.** `forced_rollback_reports_restored_parameters`.
