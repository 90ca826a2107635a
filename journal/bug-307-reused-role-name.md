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

**The remainder.** That left the bug for roles from after the fork, and for a shared role that was created again on the restored
branch: when `writes` returned, the new role got the old one's privileges. Each copy now stores its origin, which is the creating branch
and the OID there. Origins match after shared OIDs and before names. The marker is a row of `pg_shdescription` under a class that no
object has, so it is transactional, inherited by forks, absent from dumps, and outlives `DROP ROLE`. A branch that becomes production gets
empty markers for its other roles, which proves later that it dropped them. Copies that an earlier release made get their markers at the
next copy that matches them by name. A move with `--restore-logins` writes none. If only markers differ, their failure is
logged and the move goes on, because a server close to wraparound refuses their XID (`writes_moves_to_a_server_without_xids`).

We rejected a mapping in etcd, which would have to follow forks and interrupted copies, and a security label, which `pg_dumpall` would dump.

**Cost.** The first move of `writes` to a branch commits one row for each role. A move reads the fork's start state whenever a role is new, renamed or has other settings. It reads an older one only for a role that the other branch lacks. Not timed.

**Tests.** `renamed_role_keeps_privileges_when_name_is_reused`, `restore_keeps_privileges_of_renamed_role_whose_name_is_reused`,
`privileges_follow_roles_that_exchange_or_reuse_names` and `privileges_follow_roles_from_after_the_fork_when_names_are_reused`.
