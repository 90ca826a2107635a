# The cutover installed a password that the source had revoked

**Found by** a model-run test of the operator's procedures.

**Symptom.** After a rotation on the source during the import, the old superuser password logged in, and the new one did not. If the source had
dropped the import's role, no cutover could finish.

**Cause.** The URI's role and password were stored at the start, and applied unconditionally at the cutover.

**Fix.** The cutover compares the stored password with the role's verifier, and writes it only if they match. A different password stays, with a warning.
A role without a password gets a generated one, and a dropped role is created again with one.

A refusal was rejected, because the source's writers are stopped by then, and the only next step would be another copy.

**Cost.** After such a rotation, `uri` needs `database rotate-password`, as after any `ALTER ROLE` of that password.

**Tests.** `cutover_keeps_password_that_source_rotated` and `cutover_finishes_after_source_drops_role_of_import`.
