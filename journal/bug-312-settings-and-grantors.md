# The copy of logins omitted later settings and grantors

**Found by** model-run tests of incidents and of access control.

**Symptom.** A role that got its `search_path` a few seconds after its creation lacked it after a restore. A grantor's `REVOKE` of a
copied membership only warned.

**Cause.** Settings were copied only with `CREATE ROLE`, and the superuser granted every membership.

**Fix.** Each copy replaces the settings of every role that is not from the shared history. Memberships are copied row by row
with their grantors. If a disabled role's membership has a grantor that has lost its `ADMIN` option, the bootstrap superuser
becomes the grantor, as `pg_dumpall` requires.

**Cost.** None measured.

**Tests.** `role_created_during_incident_keeps_settings`, `grantor_can_revoke_copied_membership` and
`grantor_can_revoke_membership_after_writes_move`.
