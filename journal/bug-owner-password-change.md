# `uri` prints a dead password after `branch_owner` has changed its own

**Found by** a model-run test of the clients and connectors.

**Symptom.** A token's login runs `ALTER ROLE CURRENT_USER PASSWORD`. A later `uri` exits with 0, but the login with its password fails.

**Cause.** `create_owner_role` returned as soon as the login marker matched, without comparing `rolpassword`.

**Fix.** It compares the stored verifier with the recorded one, and restores that if they differ. It reads first, so that an ordinary `uri` writes nothing.

The first version restored it for every `uri`. A model-run test of the fix showed that `uri --role app` then ended the logins with the changed password.

**Cost.** One more catalog query for each `uri` of a token.

**Tests.** `uri_of_token_works_after_change_of_owner_password`, `uri_for_other_role_keeps_changed_owner_password`.
