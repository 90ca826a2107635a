# A reader's table locks stayed on the new server without an owner

**Found by** a model-run test of the connectors.

**Symptom.** After a report's client had disconnected, DDL on its tables hung, and no backend could be terminated.

**Cause.** They are session locks, and an idle backend's exit releases only advisory ones.

**Fix.** An exit callback releases them. `idle_session_timeout` no longer ends the backend that holds them.

**Cost.** None.

**Tests.** `disconnected_reader_releases_locks_after_swap`.
