# A new role got the privileges of the role whose name it reused

**Found by** model-run tests of incidents and of access control.

**Symptom.** After `ALTER ROLE alice RENAME TO admin; CREATE ROLE alice`, a restore gave the new `alice` the old one's tables.

**Cause.** The copy of logins matched roles by name before OID.

**Fix.** Shared OIDs match first, and names are released before they are assigned, so two roles can exchange them. A role
that production dropped and created again is a new role; the old one stays as `dropped_role_OID`.

An OID below the fork's next OID does not prove that the role existed at the fork: PostgreSQL logs that counter ahead, and the
parent goes on assigning lower ones. Treating such a role of the parent as dropped would take its privileges away when `writes`
returns. So only a branch that left the shared log exactly at that point displaces a role; others still match by name.
We also rejected giving every copy its source's OID, which would make unrelated roles of three branches look shared.

**Cost.** A move reads the fork's start state whenever a role is new, renamed or has other settings. Not timed.

**Tests.** `renamed_role_keeps_privileges_when_name_is_reused`, `restore_keeps_privileges_of_renamed_role_whose_name_is_reused` and
`privileges_follow_roles_that_exchange_or_reuse_names`.
