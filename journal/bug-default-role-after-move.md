# A move changed `current_user` after `RESET ROLE`

**Found by** a model-run test of the clients.

**Symptom.** A login with a default role ran `SET SESSION AUTHORIZATION` and `RESET ROLE`. After a swap it was no longer the default role.

**Cause.** Restoring `session_authorization` sets `role` to `none`, and a reset `role` is not among the session's settings.

**Fix.** The restoration resets `role` if the session has no value of its own. It costs nothing.

**Test.** `reset_role_keeps_default_role_across_swap`.
