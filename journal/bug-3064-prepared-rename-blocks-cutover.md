# 3064: A prepared rename of a database made a cutover from a running source fail for good

**Found by** a model-run test of the fix for bug 2444.

**Cause.** The check knew only locks on relations, and the rename's lock on the database blocked the repair's login.

**Fix.** That of [bug 3163](bug-3163-stopped-source-with-prepared-ddl.md).

**Test.** `cutover_finishes_with_prepared_rename_of_copied_database`.
