# An undecodable grant counted as a deleted token

**Found by** a model-run test of the operator's procedures.

**Symptom.** While a token's record in `token-grants` could not be decoded, its branch's server removed every role's password. A repair of the record did not bring them back.

**Cause.** The agent took the record's absence from its cache for a deletion.

**Fix.** That state is an error. The branch's start, and logins of `branch_owner`, fail until the record is repaired or the token is deleted.

**Cost.** An agent that has never decoded the grant [misses the token's expiry](bug-unknown-grant-ignores-limits.md), so open sessions and other roles' passwords stay valid on a running server.

**Test.** `unknown_token_grant_removes_no_password`.
