# 4241: A restore during a pending move of `writes` undid that move

**Found by** a model-run test of the fix for bug 4123, which caused it. Both commands succeeded, and `writes` ended on a fork of the first move's source.

**Cause.** The restore resolved the database's name and forked before it waited for the pending move.

**Fix.** The change for bug 4123 was reverted. Making a restore first wait for the pending move also passed the case, but by reading it delays `reads`.

**Test.** `restore_by_database_name_does_not_undo_pending_move`.
