# A cutover from a stopped source missed a sequence that a prepared transaction had created

**Found by** an independent model-run test of the fixes for archives and imports. The sequence issued committed IDs again.

**Cause.** The repair looked for the prepared locks in `pg_sequence`, where that sequence is invisible.

**Fix.** It also fails at a locked relation that is invisible.

**Cost.** That import must be repeated.

**Tests.** The case `import_continues_sequence_that_prepared_transaction_created`.
