# A forced swap acknowledged a commit that its synchronous replica lacked

**Found by** a model-run test of the clients and connectors.

**Symptom.** The waiting `INSERT` succeeded, with only PostgreSQL's warning about a cancellation.

**Cause.** The swap's cancel request ends the wait for a synchronous standby with success.

**Fix.** While the gateway cancels, that warning ends the connection with 08007.

**Cost.** The client must reconnect.

**Test.** `forced_swap_acknowledges_no_commit_without_synchronous_replica`.
