# A token's branch started under another version of its own collation

**Found by** reading the check of collation versions.

**Symptom.** A test run created an ICU index on a token's branch whose parent has none. After its host's loss, the branch started on a
host with another ICU version.

**Cause.** Such a branch wrote no record of its requirements, so that a token could not choose what every host probes.

**Fix.** It writes the record, and the hosts omit it from their probes. The starting server compares its own versions with the record.

**Cost.** A token's branch lists its catalogs 10 s after its start and after DDL, like any other. Placement cannot prefer a matching host for it.

**Test.** `collation_of_token_branch_waits_for_matching_host`.
