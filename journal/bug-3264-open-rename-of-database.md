# 3264: An open rename of a database on the target kept a forced move from carrying anything over

**Found by** a model-run test of the fix for bug 3161. The forced move took 80 s, and left all logins and sequences behind.

**Cause.** The agent skipped only databases that prepared transactions had locked, so its login waited for the open one.

**Fix.** It also skips a database that an open transaction keeps locked for 1 s, and the error names that backend. A transaction's first
statement is still awaited while it runs, so that a slow `DROP DATABASE` does not fail a move. So is a lock that is taken after the check.

**Cost.** 1 s for each read of the target's sequences while a database is locked.

**Test.** `forced_writes_move_carries_over_state_beside_open_rename_of_database`.
