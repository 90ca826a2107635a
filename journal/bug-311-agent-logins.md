# SQL could stop a restore or a move

**Found by** earlier design reviews, and model-run tests of incidents and of access control.

**Symptom.** Each of these failed a restore: `LOCK pg_authid`, a superuser with `NOLOGIN`, a `MULE_INTERNAL` database, and a verifier
with 20 million iterations. `NOLOGIN` also stopped every login at a gateway.

**Cause.** The agent logged in and changed roles like any client.

**Fix.** One for each obstacle:

|Obstacle|The agent now|
|---|---|
|The superuser is renamed, demoted or has `NOLOGIN`; the database allows no connections|Repeats the login with a reserved user name. The shim substitutes the bootstrap superuser, and skips those checks|
|A lock on a shared catalog|Has the shim write the time barrier before the login reads any catalog|
|An encoding without a conversion to UTF-8|Uses `SQL_ASCII`|
|A slow verifier|Writes `pg_authid` with `UPDATE`, which does not test it|
|A role's open or prepared change of itself, on the target|Ends that transaction after 1 s|
|Settings of the database or the role|Overrides those that affect its statements|
|Any other lock|Gives up after 60 s, or 5 s during a move|

Refusing `ALTER ROLE ... NOLOGIN` would have been simpler, but stock PostgreSQL allows it, and existing branches can have it.
A standing session for barriers would block `DROP DATABASE`.

**Cost.** With `pg_authid` locked, the restore of the test took 2.0 s. Its barrier is a restore point, at which stock recovery to a
time does not stop.

**Tests.** `restore_succeeds_while_shared_catalog_is_locked`, `restore_succeeds_after_superuser_loses_login`,
`restore_succeeds_with_renamed_superuser_and_closed_databases`, `database_without_utf8_conversion_does_not_block_writes_move`,
`slow_password_verifier_does_not_block_restore` and `role_lock_on_target_does_not_block_move`.
