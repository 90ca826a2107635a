# A running reader lost its table locks at a second swap

**Found by** a model-run test of request outcomes.

**Symptom.** `TRUNCATE` passed a reader's lock, and after a third swap the reader found its table empty without an error.

**Cause.** Only the first swap counted the reader among the lock transfers that DDL waits for. Each server also knows only
the DDL that it has run itself.

**Fix.** Every swap counts it. A transaction that skips a server moves only if a backend has held each of its locks on that
server until the next one took over. Otherwise its connection ends with 57P01.

**Cost.** A reader that opens a table between two swaps ends, although no DDL may have run.

**Tests.** `running_reader_keeps_lock_across_two_swaps`, `running_reader_loses_no_lock_silently`, and without a race
`reader_ends_if_its_lock_holder_is_terminated_between_swaps`.
