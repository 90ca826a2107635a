# A statement that still ran on the old server read its outdated catalogs

**Found by** a model-run test of the fix for bug 105.

**Symptom.** After a swap and then DDL, such a statement did not find a new enum label or table: `to_regclass` gave NULL, and a
cast failed. On one server it can find them, although its snapshot precedes the DDL.

**Cause.** Look-up functions ignore the statement's snapshot, and the old server never learns of later DDL.

**Fix.** The shim wraps the built-in look-up functions. On a replaced server each call needs a *catalog lease* from the new one,
which the two agents carry. The new server tracks three parts of its catalogs: enum labels, roles, and everything. It grants a
100 ms lease for the parts that it has not changed since its promotion, and the first commit that changes a part waits for that part's
lease to end. Without a lease, the statement fails with 40001. That includes a new server that was restarted or replaced, or is silent for 5 s.
Transactions with a fixed snapshot, such as `pg_dump`'s, are exempt, because they need the catalogs that match it.

[One check of all replies](reply-check.md) has since replaced the wrappers.

Rejected:

- Refusing every look-up after the switch. It would fail each catalog query that happens to run at a swap, and each report whose
  row security calls `pg_has_role`.
- One check at the statement's end. The client would already have the wrong rows.
- Ignoring the invalidation messages of `pg_statistic`, to exempt `ANALYZE`. It also sends those of `pg_class`, which the case showed.
  Autovacuum is now exempt by its process type, and a manual `ANALYZE` counts as DDL.

**Limit.** Printing an OID as a name, and converting an enum label that exists, use the old catalogs, as cached entries do on one
server. A JIT-compiled cast calls the input function directly, so an absent label there still gives 22P02.

**Cost.** Such a statement's first look-up waits for the promotion and one call between the agents. DDL can wait 100 ms once for each part.
A look-up also fails after unrelated DDL in its part, which for `to_regclass` includes a temporary table. A JIT plan is compiled
only up to its first look-up function. Nothing was timed.

**Tests.** `running_statement_reads_no_stale_catalog_after_swap` and `catalog_lookup_spans_swap_unless_its_catalog_changes`.
