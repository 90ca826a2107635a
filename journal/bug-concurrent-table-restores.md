# Two concurrent table restores both left out the foreign key between their tables

**Found by** a model-run test of the repairs.

**Symptom.** `customers` and `orders` were dropped together, and restored by two commands at once. Both exited with 0 and warned that the other table did not
exist. The foreign key was gone, and no further command could bring it back.

**Cause.** A restore creates each object that needs another table if that table exists. Two publishing transactions that overlap do not see each other's tables.

**Fix.** A publishing transaction first takes one advisory lock for its PostgreSQL database, so the later one sees the earlier one's tables. That covers views, functions
and policies too. The wait has the same timeout and retries as a table's lock. The copies of rows still run in parallel.

**Cost.** Publications in one database take turns. Not measured.

**Test.** `concurrent_table_restores_keep_their_foreign_key`.
