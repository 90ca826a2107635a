# A chained transaction could not commit after a forced swap

**Found by** a model-run test of the clients.

**Symptom.** After `ROLLBACK AND CHAIN`, the next `COMMIT` failed with 40001, and the isolation level had dropped.

**Cause.** The shim forgot the forced rollback only at a `ReadyForQuery` outside a transaction. The failed transaction that
stands in for the lost one had the default modes.

**Fix.** The shim forgets it at the command tag `ROLLBACK`. The gateway reads the modes during its rollback, and begins the
substitute with them. That one fails in a savepoint, because an error at the top level resets them.

**Cost.** None known.

**Tests.** `rollback_and_chain_after_forced_swap` and `chain_after_forced_swap_keeps_transaction_modes`.
