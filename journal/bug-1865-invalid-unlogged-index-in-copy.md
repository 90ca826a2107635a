# 1865: The copy of a database lacked the file of an invalid unlogged index after a swap

**Found by** a model-run test of the fix of bug 412. A copy of the copy failed with 58P01.

**Cause.** That fix logs an empty init fork without creating it locally. `CREATE DATABASE` on the same server therefore copied no init
fork, and nothing in the WAL named the new database's file.

**Fix.** Before `CREATE DATABASE` commits, the shim logs an empty init fork for each unlogged file of the new database that has none.
Creating the fork locally is no option, because PostgreSQL would then skip building it.

**Cost.** Two `stat` calls for each relation of a new database. Not timed.

**Test.** `copy_of_database_with_invalid_unlogged_index_can_be_copied_after_swap`.
