# 1846: `history --table` omitted an update through an inheritance parent

**Found by** a model-run test of the fix of bug 901. `UPDATE orders` changed 20,000 rows in two `INHERITS` children, and
`history --table orders` listed nothing.

**Cause.** The shim followed only declarative partitions upwards.

**Fix.** Each inheritance parent gets a change of its own, `UPDATE (with children)` or `DELETE (with children)`, with the sum of
its descendants. That sum makes a transaction a batch and links the batches of a run, and the totals of 1,000 rows leave it
out. DDL on a child is also listed under its parents.

We rejected counting children under the root's name, as for partitions. A child can have several parents, and applications use
children by their own names, which `--table` would no longer find.

**Cost.** A transaction that updates and deletes 20 rows or more scans `pg_inherits` once for each table. Not timed.

**Tests.** `history_lists_update_of_inheritance_parent` and `history_adds_up_batches_of_inheritance_children`.
