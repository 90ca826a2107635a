# 4243: A subscription continues without a table's copy if the old branch has dropped the table (open)

**Found by** a model-run test of the fix for bug 4161. After the fork, `SET PUBLICATION` was run and undone, and the table was dropped. After
the move, the subscription ran with 1 of 51 rows.

**Cause.** The drop removes the row of `pg_subscription_rel` that shows the copy.

**No fix was tried.** Requiring equal sets of tables would disable a subscription at each restore of one of its dropped tables.

**Test.** `subscription_is_disabled_after_copied_table_is_dropped` is expected to fail.
