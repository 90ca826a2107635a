# A swap lost the position of a branch's first slot

**Found by** a model-run test of the clients. The consumer of a slot that was created just before the switch got a confirmed
change again.

**Cause.** The pause saved the slots only if the last readiness check had seen one.

**Fix.** The pause lists `pg_replslot` itself.

**Cost.** One directory listing in the pause.

**Tests.** `slot_created_during_swap_keeps_its_position`.
