# 3029: A physical slot that reserved no WAL lost it after its first use

**Found by** a model-run test of the clients. With a retention of 2 s, a consumer streamed and stopped, cleanup ran, and the server was
swapped. The consumer then got "requested WAL segment has already been removed".

**Cause.** The agent derives its pin from the slots' state files. A consumer's first confirmation sets the position only in memory, and
PostgreSQL saves it at the next checkpoint. Later confirmations are harmless, because the saved position is then the lower one.

**Fix.** A WAL sender that sees its persistent slot get a first position requests an immediate checkpoint, at its next output or its exit.
Saving the slot there was rejected: that writes WAL, which is a PANIC during the shutdown checkpoint.

**Cost.** One checkpoint for each such slot.

**Test.** `slot_without_reservation_keeps_its_wal_after_first_use`.
