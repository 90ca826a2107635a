# 1042: `gc` was refused after an import or a longer retention

**Found by** a model-run test of the operator's tools.

**Cause.** Cleanup resolved the start of the retention although it preceded the existing horizon, whose WAL was deleted.

**Fix.** A branch whose horizon is already that late is skipped. **Cost.** None.

**Tests.** `gc_succeeds_after_import` and `gc_succeeds_after_retention_is_lengthened`.
