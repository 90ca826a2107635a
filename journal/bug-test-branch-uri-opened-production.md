# A test branch's URI opened production

**Found by** a model-run audit of the documents.

**Symptom.** The password in an administrator's `uri` or `direct_uri` for a test branch logged in to `main` and `writes` as the superuser.
For a token's branch, the printed password began with production's.

**Cause.** A branch inherits `pg_authid`, so the controller printed the database's one password everywhere.

**Fix.** The superuser has a second password, a keyed hash of the first and of the branch's name and first ID. Its verifier has the stored one's salt and is only in memory.
If a proof fails on a branch's route, the gateway asks the agent for that verifier. The shim does the same in a wrapper of PostgreSQL's SCRAM mechanism.
The agent provides it only while the stored verifier is that of the database's password, so `ALTER ROLE` and a rotation revoke it.
Controllers print it once the metadata format has advanced, because nodes of 0.2.0 do not know it.

The first version hashed only the name. An independent test opened production with the URI of a deleted branch whose name a restore had taken.

**Rejected without a trial.**

- Storing it in `pg_authid`. Every test branch would commit at its start, programs that use production's password on a branch would fail,
  and `--restore-logins` would leave a salt with which open connections cannot move.
- Translating it at the gateway. The backend would get production's `ClientKey`, which `use_scram_passthrough` can send to production, and `direct_uri` would keep the bug.
- A second role. It changes `session_user` and the owners of new objects.

**Cost.** A login with a branch's password makes one more call to the agent, and cannot use `use_scram_passthrough`. A primary's start runs one more query.
A program that took a test branch's password for another route must take it from `uri DATABASE`.

**Tests.** `uri_of_test_branch_opens_only_that_branch`, `uri_of_test_branch_lasts_until_password_changes`, `password_of_deleted_test_branch_does_not_open_production` and `proof_matches_only_its_password`.
