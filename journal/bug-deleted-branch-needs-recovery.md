# `branch recover --all` omitted deleted branches

**Found by** a model-run test of the log and of recovery from disasters.

**Symptom.** `gc` failed for the whole database, and the log stayed degraded, until the branch was purged.

**Cause.** Cleanup needs the head of every log, but the command listed and accepted only live names.

**Fix.** It lists a deleted branch as `NAME@ID`, and recovers its log without starting a server.

**Cost.** None.

**Tests.** `recover_all_repairs_the_log_of_a_deleted_branch`.
