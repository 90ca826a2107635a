# `DROP DATABASE postgres` during a swap restarted production

**Found by** a model-run test of the compute. The promotion failed with "connection closed" if the branch had a slot.

**Cause.** The slots were installed through a session from the replacement's start, which the replay of the drop had ended.

**Fix.** A statement that finds that session ended runs again in a new one.

**Cost.** None.

**Tests.** `swap_with_slot_survives_drop_of_database_postgres`.
