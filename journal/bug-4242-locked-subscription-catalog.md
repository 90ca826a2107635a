# 4242: A catalog lock in one database disables another's subscription at a move (open)

**Found by** a model-run test of the fix for bug 4161, which caused it. The move took 20.5 s instead of 0.7 s, and named the subscription.

**Cause.** The reads of `pg_subscription_rel` run one after another, with one deadline of 10 s.

**No fix was tried.** Concurrent reads should fix it. The earlier fix stays, because it prevents a silent loss.

**Test.** `subscription_survives_catalog_lock_in_other_database` is expected to fail.
