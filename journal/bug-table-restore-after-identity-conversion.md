# `table restore` issued IDs again after a conversion from `serial` to identity

**Found by** a model-run test of the operator's tools.

**Symptom.** After the target, a migration dropped the column's sequence and made it an identity column. After a drop and `table restore --at`, the next ID was 133, although 600 had been issued.

**Cause.** The state before the drop was matched with the restored sequences only by OID, and the identity column's sequence has another one.

**Fix.** [The fix for successors](bug-table-restore-successor-sequences.md), which came after the finder's build, covers it: the new sequence has fed a column of the same name. It needed no further change, and so has no further cost.

**Test.** `table_restore_before_conversion_to_identity_issues_no_id_again` failed on the finder's build, and passes since that fix.
