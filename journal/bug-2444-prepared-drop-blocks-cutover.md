# A prepared DROP TABLE on a copied BRIN index made a cutover fail for good

**Found by** an independent model-run test of the fixes for archives and imports. The fix for bug 2143 caused it.

**Cause.** The index could be neither rebuilt nor marked invalid, and the check before the cutover covered only sequences.

**Fix.** That check covers every repair, so the cutover is refused while the import still follows. With a stopped source it still
fails afterwards.

**Cost.** Prepared DDL in such a database must be finished first.

**Tests.** The case `cutover_finishes_with_prepared_drop_of_copied_brin_index`.
