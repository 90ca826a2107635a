# The idle stop ended a report on a replaced server

**Found by** a model-run test of the clients.

**Symptom.** The only connection of a branch without an endpoint got 57P01, after its transaction had spanned two swaps.

**Cause.** Only the current server's clients counted, and the end of the assignment also stops a replaced server.

**Fix.** A branch does not stop while a replaced server has a reader pin on it.

**Cost.** One more read of etcd for each attempt to stop. A drain of the idle server's node waits for that reader.

**Test.** `idle_stop_spares_reader_on_replaced_server`.
