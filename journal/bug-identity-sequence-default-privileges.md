# A restored identity sequence got its owner's default privileges

**Found by** a model-run test of repairs on application schemas.

**Symptom.** After a table restore, a role could call `setval` on a sequence that had never been granted to it.

**Cause.** The job hid only the superuser's default privileges, but PostgreSQL creates an identity sequence as the table's owner.

**Fix.** Its transactions also hide every role's database-wide defaults for sequences. A concurrent `ALTER DEFAULT PRIVILEGES` of those can fail meanwhile.

**Test.** `restored_identity_sequence_gets_no_default_privileges`.
