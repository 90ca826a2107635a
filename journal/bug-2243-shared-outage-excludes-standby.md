# 2243: In an outage of the object store, a restore skipped the standby

**Found by** a model-run test of the fix of [517](bug-517-placement-on-faulty-agent.md), which caused it. The restore started on a cold agent
with the same fault.

**Cause.** A standby's host was avoided for any lasting fault, also one that all agents had.

**Fix.** Restores and swaps avoid it only if another agent has no fault.

**Test.** `restore_uses_standby_during_shared_object_store_outage`.
