# A swap dropped the state that a chain of transactions had committed

**Found by** model-run tests of the clients and of recorded histories.

**Symptom.** After `COMMIT AND CHAIN` or `COMMIT; BEGIN`, a swap moved the next transaction without the role, settings,
`LISTEN` registrations and temporary tables of the earlier ones. A `DELETE` then emptied the permanent table of that name.

**Cause.** The shim reported those parts only with a `ReadyForQuery` of status `I`, which such a client never gets. It
still called the new transaction restartable. The same held for a backup or a temporary slot that a `READ ONLY`
transaction had started.

**Fix.** A transaction is restartable only if the gateway has everything that precedes it:

|Part|In an open transaction|
|---|---|
|Settings|After an unreported commit, the shim reports the committed values. If the transaction hides one, the swap waits|
|`LISTEN`|The committed registrations are part of every report|
|Temporary objects|The swap waits if objects have changed since the last check, in a session with a temporary schema|
|A backup, a temporary slot, a replication origin|Read from memory at each report. The swap waits|

A volatile function now also counts if it ran before a pipelined `BEGIN`, which makes it part of the block.

We rejected waiting after every chained commit: a client that always chains would then prevent every swap without `--force`.

**Cost.** One pass over all settings after a chained commit, not timed. A client that always chains and uses temporary
tables needs `--force`.

**Tests.** `chained_commit_keeps_*`, `*_after_chained_commit_across_swap`, `connection_that_always_chains_moves_with_its_settings`,
`temporary_slot_of_read_only_transaction_is_not_lost_silently` and `backup_of_read_only_transaction_is_not_lost_silently`.
