# 3222: After a return to an earlier archive, recovery silently ended at the next swap

**Found by** a model-run test of the fix of bug 3044. `writes` left and returned with each of two archives, and then the first archive was
used again. Stock recovery of a new base backup succeeded with 1,000 of 2,000 rows.

**Cause.** History files were resent in ascending order, and a refused one stood for all later ones. The first archive refused
`3.history`, which it had with other contents, so it never got 5 and 6.

**Fix.** They are resent in descending order. A destination that was used before lacks the last files, so it gets those before it refuses one.

**Not covered.** By reading, a destination that lacks a file below one that it refuses. It must have been in use only while the server was on
a later timeline than now. Offering every file would cost 2 s for each refusal, and there can be 128. That became bug 3321.

**Tests.** `new_backup_recovers_after_return_to_earlier_archive`, and the schedule's unit tests, of which one now expects the new order.
