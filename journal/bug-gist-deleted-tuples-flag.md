# GiST redo omits `F_TUPLES_DELETED`

**Found by** a model-run test of the clients and connectors, once, with `wal_consistency_checking=all`.

**Symptom.** A stock replica stopped with "inconsistent page found" at a GiST `PAGE_UPDATE`. The primary's leaf had lost the flag after a vacuum.
No query reads the flag, but `gist_mask` does not hide it.

**Cause.** Redo never set it, on the assumption that minor releases differ, and the standby oracle masked it. In the disassembly of `gist_redo`,
18.4 and 18.6 both set it for `DELETE`, and for a `PAGE_UPDATE` that deletes from a leaf.

**Fix.** Redo sets it in the same places. The comparison with a primary still masks it, because a primary sets it only in a vacuum.
Page images that an earlier release stored still lack it.

**Tests.** `relations_equal_those_of_a_standby` and its variant for the earlier minor release no longer mask the flag. The replica's stop has no case.
