# A move granted privileges

**Found by** model-run tests of the clients and of access.

**Symptom.** After two renames, a swap gave a connection with `SET ROLE` another role, a superuser. An ordinary role's
placeholder became a superuser-only setting when the new server preloaded its library.

**Cause.** `role` and `session_authorization` moved by name. The restoration skipped the privilege check unless the setting
was a placeholder on the new backend, although the old backend had checked nothing.

**Fix.** A report has the role's OID and branch. On that branch the role is found by its OID, and a dropped one ends the
connection. On another branch it is found by its name, unless the OID has another name there. A setting that was a
placeholder is checked with the privileges with which it was set.

**Cost.** A move to another branch ends the connection if a role that is newer than the fork has another role's OID there.

**Tests.** `set_role_keeps_identity_after_rename`, `session_keeps_renamed_role_and_gets_no_replaced_one` and
`swap_does_not_grant_superuser_setting_from_placeholder`.
