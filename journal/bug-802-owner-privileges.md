# A token's `branch_owner` could become a superuser, or read server files

**Found by** a model-run test of access control.

**Symptom.** It replaced a view below a superuser's materialized view, and refreshed that. It also inherited a role's privilege on
`pg_read_binary_file`.

**Cause.** It had `pg_maintain`, and its inherited roles were filtered only by their memberships. More generally, PostgreSQL runs
work as an object's owner, and the token controls every ordinary role's objects that such work can use.

**Fix.** A token's branch loses memberships in `pg_maintain`, privileges on settings, and grants on restricted functions.

That leaves `SECURITY DEFINER` functions, foreign key actions, and `ANALYZE` by autovacuum or the database's owner. So on a token's
branch the shim replaces a superuser's identity with `branch_owner` before any function or statement runs, except in a
superuser's own session and in an extension's script. We rejected reassigning the superuser's objects, which changes the
schema under test, and refusing such calls, which breaks ordinary foreign keys.

`postgresql.conf` still has the cleared settings' values, but the login has no way left to read it. The new marker's version makes
each existing branch of a token repeat the removal at its next start.

**Cost.** A superuser's `SECURITY DEFINER` function cannot do more there than `branch_owner`. After the upgrade a token must run `uri`
again.

**Tests.** `branch_owner_cannot_become_superuser_by_refreshing_view`, `branch_owner_cannot_read_server_files_through_rewind_role` and
`token_code_never_runs_as_superuser`.
