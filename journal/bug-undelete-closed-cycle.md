# `branch undelete` closed a cycle of parents

**Found by** a model-run audit of the documents.

**Symptom.** While a branch was deleted, `--replace` gave its parent a descendant as the source. After `undelete`, each of them reset from the next.

**Cause.** `--replace` follows only live parents, and `undelete` had no check.

**Fix.** `undelete` runs the same search, and gives the branch no parent if it finds itself. Refusing either command would keep data from its user.
The walk over the parents in `endpoint list` also ends at a cycle now.

**Cost.** That branch cannot be reset.

**Test.** `undelete_closes_no_cycle_of_parents`.
