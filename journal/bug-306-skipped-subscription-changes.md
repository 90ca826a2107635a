# 306: A subscription continued without the changes that the old branch had skipped

**Found by** a model-run test of the incident runbook. The mistake deleted a subscribed table's rows, production skipped 50 of
the publisher's updates, and after `writes` moved the subscription kept running without them.

**Cause.** A move compares replication origins. PostgreSQL advances an origin in a commit record, and a remote transaction that
changes no row has none. The publisher is still told to discard it.

**Fix.** The shim gives an apply worker's transaction an XID if its remote LSN is ahead of the origin. The origin then covers
every transaction that was received, durably, including changes of a table that the old branch removed from the subscription.
A publisher does not send what `SET PUBLICATION` has excluded, so a move also disables a subscription whose publications or
`origin` option differ. Statistics of conflicts were rejected: they can be reset, and a crash loses them.

**Cost.** One commit for each remote transaction that changes nothing. Changes that an earlier release skipped left no trace.

**Tests.** `subscription_is_disabled_after_skipped_changes` and `subscription_is_disabled_after_set_publication`.
