# A token's branch limit counted the branches of a deleted database

**Found by** a model-run test of the operator's tools.

**Symptom.** For up to 24 hours the token was told to delete a branch that it could not name.

**Cause.** The count tested only the branch's own deletion time.

**Fix.** It also skips the branches of deleted databases.

**Cost.** Each creation by a limited token lists the databases. After `database undelete`, a token can own more branches than its limit.

**Test.** `branches_of_deleted_database_do_not_count_for_token`.
