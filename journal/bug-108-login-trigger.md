# A login trigger that writes made a swap end connections

**Found by** model-run tests of the clients and of SQL semantics.

**Symptom.** Connections ended with "cannot execute INSERT in a read-only transaction", and the swap listed all of them.

**Cause.** The spare backend ran the trigger on the standby and failed. The move then logged in again before the promotion.

**Fix.** That second login now waits for the promotion, see bug 106. A refusal that only a standby gives is not listed.

**Cost.** Such connections move without a warm backend, and their trigger runs at each move.

**Tests.** `writing_login_trigger_does_not_affect_swap` and `swap_keeps_connections_with_writing_login_trigger`.
