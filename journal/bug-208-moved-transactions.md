# A moved transaction or statement differed from an unmoved one

**Found by** model-run tests of the clients and of requests' outcomes.

|Symptom|Cause|Fix|Test|
|---|---|---|---|
|`ROLLBACK TO` kept a lock|All locks were restored before the savepoints|Each is restored to its subtransaction, after the savepoints|`rollback_to_savepoint_releases_moved_locks`, `moved_locks_belong_to_their_savepoints`|
|A lock request that had timed out became a held lock|Its entry stays, with a count of zero|Such entries are skipped|`moved_transaction_holds_no_lock_that_timed_out`|
|`transaction_timeout` started again|Only `now()` moved|The expiry time moves|`moved_transaction_keeps_its_timeout`|
|`ROLLBACK AND CHAIN` after an error kept the isolation level|The modes had no earlier value to return to|Those that the transaction had set are saved first|`chain_of_moved_transaction_matches_unmoved_one`|
|`SET seed` in a rolled-back savepoint was lost silently|It was checked only at the transaction's end|Also at each subtransaction's|`seed_from_rolled_back_savepoint_is_not_lost_silently`|
|A prepared `SHOW` ended the connection after `SET ROLE`|Restoring it described its result, with a privilege check|That discarded description needs none. Each use is still checked|`prepared_show_moves_after_set_role`|
|So did `E'\''` after `client_encoding = SJIS`|The parser refuses it then|It is parsed with `backslash_quote` on|`prepared_text_moves_after_a_change_of_the_client_encoding`|
|7,000 savepoints ended the connection|Each was a query, whose report listed all|They are one query|`transaction_with_many_savepoints_moves`|

**Cost.** A transaction with savepoints takes one more pipelined request to move. The timeout's expiry depends on the two
hosts' clocks.
