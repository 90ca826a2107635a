# A move of `writes` undid a concurrent `rotate-password`

**Found by** a model-run test of incidents.

**Symptom.** Both commands succeeded, and production accepted only the previous password.

**Cause.** The move copied a verifier that it had read before the rotation. The role's comment already named the rotation, so
nothing repaired it.

**Fix.** The comment is copied in the same transaction as the verifier, and each copy is followed by the rotation's check. One
mutex in the agent orders copies and rotations, in place of table locks that users could hold.

**Cost.** A superuser's login at a gateway can wait for a copy of the logins that is in progress.

**Tests.** `password_rotation_survives_concurrent_move` and `late_copy_of_logins_keeps_password_rotation`.
