# An unreadable copy of an unlogged table kept its branch down

**Found by** a model-run test of the storage fixes.

**Symptom.** After a clean stop, one byte of a saved unlogged table changed on MinIO's disk. The branch did not start again, also for its logged tables.

**Cause.** MinIO answers each read of such an object with a server error, which the download took for an outage.

**Fix.** It uses `read_object`, which tells the two apart. An unreadable object gets the 5 minutes of a missing one, because throttling can look the same.

**Cost.** If the store fails every read of only that object for 5 minutes, the unlogged tables are emptied.

**Test.** The optional `branch_starts_after_damage_to_saved_unlogged_table`.
