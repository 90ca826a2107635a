# A reader on the replaced server waited for ever

**Found by** a model-run test of recorded histories.

**Symptom.** A query of `reads` that waited for a prepared transaction or for a direct connection never returned after a
swap, and the old server never exited.

**Cause.** A prepared transaction ends only on the new server. Direct connections ended only with the old server, which
waited for its readers.

**Fix.** A reader's lock wait or wait for a safe snapshot wakes every second. After 5 s on a released server it is refused
like a new snapshot, so an unexecuted request runs on the new server, and any other gets 40001. The agent terminates every
client backend that is not a reader 3.5 s after the switch.

**Cost.** Such a reader resumes up to 6 s after the switch.

**Tests.** `reader_waiting_for_prepared_lock_across_swap`, `deferrable_reader_beside_prepared_transaction_across_swap` and
`direct_connection_ends_after_swap_beside_report`.
