# A restored table left its subscription

**Found by** a model-run test of `table restore`.

**Symptom.** The subscriber confirmed and discarded each later row.

**Cause.** The drop removes the table's row of `pg_subscription_rel`, which `pg_dump` omits. A subscription stops at a change of
an absent table, but skips a table without that row.

**Fix.** The publishing transaction inserts the row again, so the subscription resumes at the change at which it had stopped.
`REFRESH PUBLICATION` afterwards would leave a gap. If the first copy was unfinished, or the subscription is gone, the command
warns.

**Cost.** None.

**Tests.** `restored_table_stays_in_its_subscription`, `restored_subscribed_table_gets_every_change`.
