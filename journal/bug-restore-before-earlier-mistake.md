# The runbook lost the commits between two mistakes

**Found by** a model-run test of the runbook.

**Symptom.** After a bad update and a drop, ending A lacked 100 orders, issued their IDs again, and so stopped a subscriber.

**Cause.** The runbook used the oldest XID for `table restore`, which read the sequences at that target.

**Fix.** The runbook restores from just before the drop, and takes damaged values from a copy. The command bisects the later drops
of `history` for the last state that has the table's OID, continues the sequences from there, and warns if the rows differ.

**Cost.** If the target is not the drop: one temporary branch for each step of the search, and two scans of the table.

**Tests.** `ending_a_keeps_orders_between_two_mistakes`, `subscriber_continues_after_table_restore`,
`ending_a_repairs_update_before_drop`, `restore_before_earlier_mistake_names_the_drop`.
