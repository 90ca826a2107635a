# A saved transaction got 57014

**Found by** a model-run test, as a lead. The case confirmed it.

**Symptom.** With `log_min_duration_statement=0`, a `COMMIT` that was cancelled while it waited for the log got its tag and then 57014.
Drivers report only the error.

**Cause.** The request stayed pending through the commit, and PostgreSQL checks for interrupts after each log message. A stock server has
that window too, but here it lasts as long as the log servers take to answer.

**Fix.** After a write's commit, a pending request is put aside. It cancels only a later statement of the same query. Inside a procedure it
takes effect at once, as before. Dropping it always would have made a long query of many commits nearly impossible to cancel.

**Cost.** None measured.

**Test.** `cancellation_during_commit_fails_no_saved_statement`.
