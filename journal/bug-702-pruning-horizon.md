# A moved connection pruned rows that a slot needed

**Found by** a model-run test of the operators' tools.

**Symptom.** After a swap, a logical slot with unread changes from before DDL could not be decoded, or its decoding
crashed the server. A new case showed the same for a physical slot: 0 of 226 reserved rows were left on a page.

**Cause.** Each backend caches an XID below which all deleted rows are removable, and never lowers it. Spare backends
computed it on the replacement, which gets its slots only at the promotion. We read `GlobalVisCatalogRels.maybe_needed`
from the processes' memory after a swap: with a `catalog_xmin` of 794, it was 874 in the moved connection's backend, and 745
in a new one.

**Fix.** A standby's startup process reserves all XIDs, as a slot would, before the first connection. It renews that at
each WAL segment, so the XID cannot wrap around, and replaces it with the slots' real horizons when it exits after the
promotion. Installing a slot no longer computes the horizon, which was too new until the last slot existed.

We rejected resetting each backend's cache after the promotion: a statement that spans the promotion, or an extension's
worker, would have no safe moment for it.

**Cost.** None measured. A standby prunes nothing by itself, and autovacuum starts only after that process has exited.

**Tests.** `logical_slot_keeps_its_catalog_rows_across_a_swap`, `logical_decoding_does_not_crash_after_a_swap_and_a_catalog_rewrite`,
`physical_slot_keeps_its_rows_across_a_swap` and `vacuum_removes_rows_after_a_swap_without_slots`.
