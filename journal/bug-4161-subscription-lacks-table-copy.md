# 4161: A subscription continued without the rows that the old branch got by a table copy

**Found by** a model-run audit of earlier findings, as a remainder of 306. After the fork, `SET PUBLICATION` was run by mistake and undone,
or `REFRESH PUBLICATION` added a table. `writes` moved with exit code 0, and the subscription ran with 1 or 0 of 51 rows.

**Cause.** A move compared the subscription's origin and its present publications. A table's copy advances an origin of its own, which is
dropped when the copy ends.

**Fix.** A subscription continues only if the new branch has each table of the previous one, with the same `srsublsn`. A table that only
the previous branch removed does not disable it. If `pg_subscription_rel` cannot be read within 10 s, the subscription is disabled.

**Cost.** One login for each subscription in each listing, after the held transactions have been released. Not timed. A subscription is
also disabled if a table's copy had not begun at the fork, although the new branch could have made its own.

**Tests.** The two cases of `subscribed_table_copies`.
