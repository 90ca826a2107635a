# 4003: A running request on a replaced server set a revoked role

**Found by** a model's reading of the fix for [bug 2263](bug-2263-stale-catalog-in-running-statement.md). `SET ROLE` and `set_config`
succeeded after the new server had acknowledged the `REVOKE`.

**Cause.** Only a rejected setting asked whether the catalogs were current.

**Fix.** A change of `role` or `session_authorization` needs the successor's catalog lease for roles, as `pg_has_role` does.

**Limit.** A function's own `SET role` clause still used the old memberships, until [one check of all replies](reply-check.md) replaced this fix.

**Cost.** Such a request fails with 40001 after any DDL of roles or databases on the new server. A plan with `set_config` is not JIT-compiled.

**Test.** `running_request_sets_no_revoked_role_after_swap`.
