# 1083: IDs are issued again, with no warning, after a database that replaced another by name is dropped

**Found by** a model-run test of the first fix in bug-304-sequences-after-move.md, which also has the cost.

**Cause.** A database that was created after the fork and dropped again was never read.

**Fix.** The shim logs the name of each dropped database.

**Test.** `sequence_continues_after_drop_of_replacement_database`, `sequence_continues_after_second_drop_of_database`.
