# 4222: `branch delete` took effect, but failed with "database does not exist"

**Found by** a model-run test of the fix for bug 4063, which made deletions wait for a backup. The database was deleted during that wait.

**Cause.** The command's retry looked up the database's name before the request's stored outcome.

**Fix.** The name is looked up only if the request has no outcome.

**Cost.** None.

**Test.** `branch_deletion_reports_its_effect_after_database_deletion`.
