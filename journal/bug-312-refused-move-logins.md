# 312: A refused move changed logins, and a controller crash lost their undo

**Found by** model-run tests of incidents and of commands' outcomes. `endpoint set writes --restore-logins` exited with 3,
but `reads` accepted a revoked password again. After a controller crash, `--restore-logins` restored nothing.

**Cause.** The logins were restored before the check for prepared transactions. The LSN of a branch's own logins was stored
only after the copy, from its reply, and a repeated copy found no difference.

**Fix.** A move of `writes` replaces logins last, in its second pass. Every replacement first stores that LSN and marks the
copy as unfinished, so that `reads` gets production's logins again after any interruption.

**Cost.** One etcd write and one read of the target's roles for each copy. With `--restore-logins`, clients are held while
a temporary server reads the earlier roles. Not measured.

**Tests.** `refused_move_keeps_logins_of_reads`, `refused_writes_move_keeps_logins_of_reads` and
`restore_logins_after_controller_crash`.
