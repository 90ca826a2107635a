# 1866: With `quote_all_identifiers=on`, a lost position matched no sequence by name

**Found by** a model-run test of moves. The move exited with 0, and the next ID was 1 after 1,000.

**Cause.** The shim hashed the name as the session's setting quoted it, and the agent with the setting off.

**Fix.** The shim turns the setting off for that call, which is its only use of PostgreSQL's quoting. Hashing the unquoted parts
would have been simpler, but would not match the records that are already stored.

**Cost.** None.

**Test.** `recreated_sequence_continues_after_drop_with_quoted_identifiers`.
