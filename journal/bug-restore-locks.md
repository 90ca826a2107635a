# A restore never got its locks, or blocked writers for long

**Found by** a model-run test of `table restore`.

**Symptom.** Beside short transactions the command never ended. A truncation's reversal queued all inserts behind an idle
transaction. One partition's restore blocked updates for 4 to 10 s, and one violating row prevented it.

**Cause.** Locks were taken in the dump's order, or without a timeout. `ATTACH PARTITION` scans for the bounds and the parent's
keys.

**Fix.** Each transaction first locks its tables, the last failed one first, and every wait for a table or a sequence has a
timeout. A partition gets its bounds as a check that is marked valid, and the parent's keys as `NOT VALID`, so it is attached
without a scan. The parent's keys are `NOT VALID` too until their validation.

**Cost.** Attaching a partition briefly blocks reads of the referenced tables.

**Tests.** `table_is_restored_beside_short_transactions_on_related_tables`,
`reversal_of_truncation_does_not_stop_inserts_behind_idle_transaction`,
`restore_of_partition_scans_no_table_while_it_blocks_writers`,
`partition_is_restored_although_later_delete_violates_its_foreign_key`, `restored_partition_has_the_keys_of_its_parent`.
