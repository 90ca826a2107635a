# 2313: `history` omitted a run on an inheritance parent with over 100 changed children

**Found by** a model-run test of the fix of bug 1846.

**Cause.** A summary keeps 100 changes, and a run's total added up only the children among them.

**Fix.** The total is at least the parent's sum, which precedes its children in the summary.

**Cost.** None.

**Test.** `history_adds_up_batches_on_many_inheritance_children`.
