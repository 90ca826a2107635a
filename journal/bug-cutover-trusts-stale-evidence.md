# A cutover could omit commits of its source, or lose its own repairs

**Found by** a model-run test of the operator's procedures.

|Symptom|Cause|Fix|Test|
|---|---|---|---|
|A source was stopped, ran again while the import's agent was down, and stopped. The cutover exited with 0 without that run's commits|The stored flag "shut down cleanly" outlived the probes that kept it true|The flag ends with the agent, and after 5 s without a probe. The cutover takes it from the follower's next probe|`cutover_notices_source_that_ran_while_its_agent_was_down`|
|Just after a move of a Branchline source's `writes`, the cutover had the previous branch's data|Branches share a system identifier and a timeline, so the new branch's lower LSN counted as reached|The cutover's message on the source has a random content, which the follower must decode|`cutover_after_move_of_sources_writes_has_its_commits`|
|A forced recovery soon after a cutover discarded its repairs, and ended the log below its horizon|The publication deleted the list of repairs while their WAL was not archived|It archives that WAL first|`repairs_of_cutover_survive_recovery_from_bucket`, `imported_database_can_be_restored_after_recovery_from_bucket`|

Refusing only an LSN below the imported one was rejected, because the previous branch's WAL can also pass a higher one.

A source that runs between two probes, or while the network hides it, is still not noticed. No evidence of that run reaches the agent.

**Cost.** After an agent's restart, a cutover from a stopped source needs that source started, or `--force`. A cutover needs the object store.
