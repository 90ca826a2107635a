# A role's comment erased production's passwords

**Found by** a model-run test of access control.

**Symptom.** A `CREATEROLE` role created `branch_owner` on `main` with the comment `Branchline login x`. The next login attempt
under that name ended all sessions, removed all passwords and rolled back a prepared transaction.

**Cause.** That comment was the marker of a token's login, and the agent trusted it on every branch.

**Fix.** The marker is the comment of `pg_database_owner`, which only a superuser can write, and which dumps omit. A running server
revokes only on a branch that a token owns. The old comment is read once, on a descendant of a token's branch that has no new
marker yet, and only if it names that ancestor. A marker in etcd would not follow the data into a child branch.

**Cost.** None measured.

**Tests.** `role_comment_does_not_remove_production_passwords`.
