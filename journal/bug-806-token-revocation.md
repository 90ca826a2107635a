# A token's logins outlived it

**Found by** a model-run test of access control.

**Symptom.** A session survived `token delete` if it locked `pg_shdescription`, or was still authenticating. While etcd was down, an
expired token kept its logins, and a valid `branch_owner` could not log in.

**Cause.** Each check read the role's comment without a timeout and the token from etcd. A backend has no role until it has authenticated.

**Fix.** The agent keeps the login's token in memory, and watches the tokens in a cache. A revocation also ends backends without a role,
and repeats until no password is left, because a session can set one until it ends.

The first version set that memory only at a start, so a server that a swap had promoted would never have revoked. It now reads the
marker when it knows of no login.

**Cost.** A revocation can end an administrator's login that is in progress.

**Tests.** `token_deletion_ends_session_that_locks_a_catalog`, `token_deletion_ends_login_in_progress`, `token_deletion_ends_login_after_swap`,
`expired_token_loses_logins_while_etcd_is_down` and `branch_owner_logs_in_while_etcd_is_down`.
