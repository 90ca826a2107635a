# An undecodable grant suspends a token's storage limit, and can suspend its expiry

**Found by** model-run tests of the remaining gap in the fix for [removed passwords](bug-unknown-grant-removed-passwords.md). The bug is open, and no fix was attempted.

**Symptom.** While a token's record in `token-grants` cannot be decoded, a branch with 5 MB of new rows and a limit of 2 MB still accepts writes
after 30 s. The expiry holds on an agent that has decoded the grant before. After a swap to an agent that has restarted since, open sessions and
the passwords of roles other than `branch_owner` outlast it.

**Cause.** The controller stores `is_exceeded` in the grant, on the condition that its cached version is current. An agent without a cached version
knows no expiry, and must not revoke the logins, because that cannot be undone. A start fails in that state, but a swap's promotion does not read the grant.

**Options.** A replacement could refuse the swap while it lacks the grant. An agent could treat an undecodable grant as exceeded, but then a
record from a later release would stop the writes of a token that is within its limit, or has none.

**Tests.** `unknown_token_grant_keeps_storage_limit` and `unknown_token_grant_expires_after_swap_to_restarted_agent` are expected failures.
