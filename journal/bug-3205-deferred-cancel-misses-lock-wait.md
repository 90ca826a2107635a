# A cancel request during a commit did not stop a later lock wait

**Found by** a model-run test of the fixes for stale reads on replaced servers.

**Symptom.** `COMMIT; TABLE items` was cancelled during the commit, and then waited for the table's lock without limit.

**Cause.** The fix for bug 3143 resumed the request in the statement hooks. Parse analysis and planning take their locks before those.

**Fix.** A wait for a lock resumes it too.

**Cost.** None measured.

**Tests.** `cancellation_during_commit_stops_later_lock_wait`.
