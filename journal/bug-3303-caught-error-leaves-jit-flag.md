# A caught error of an expensive query blocked a swap

**Found by** a model-run test of the checks of running requests on replaced servers.

**Symptom.** After a 42501 in a savepoint and a call of `format_type`, the transaction had `jit` off, and a swap timed out.

**Cause.** The error skipped the reset of the flag that marks the start of a JIT plan.

**Fix.** The shim records which subtransactions are starting such a plan. An error ends its subtransaction, so the remaining entry matches
nothing.

**Cost.** One entry for each such error until the transaction ends.

**Test.** `transaction_with_caught_permission_error_delays_no_swap`.
