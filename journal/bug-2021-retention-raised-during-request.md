# 2021: A target was refused although the retention had been raised

**Found by** the simulation, whose seed 0 reached it after other changes. A creation's transaction was delayed for 3 s and then
conflicted. Meanwhile the retention rose from 7 to 10 s. The retry refused a target that had been inside the window throughout.

**Cause.** A retry took the current time, but the database's record from the start of the request.

**Fix.** Before a target is refused, the record is read again, and a higher retention is applied.

**Cost.** One etcd read for each refusal.

**Test.** `branch_creation_uses_retention_that_was_raised_meanwhile`.
