# A token's URI from 204a753 did not last

**Found by** a model-run test of the operators' procedures.

**Symptom.** After the upgrade, `branch reset` invalidated that URI, and a repeated `uri` made the next swap end its connections.

**Cause.** That release recorded no logins in the branch's record. So a reset copied none, and `uri` stored the same password with a new salt.

**Fix.** A reset derives the owner's login if the record has none. The first recorded verifier is the running server's, if it is of that password.

**Cost.** A reset creates `branch_owner` also if the token has never run `uri`.

**Tests.** `reset_keeps_uri_that_previous_release_gave_to_token` and `swap_keeps_token_connection_after_repeated_uri_command`.
