# 2426: A move of `writes` exited with 3 after it had rolled back transactions

**Found by** a model-run test of moves. A transaction was prepared during the move, and 10 of 40 others got 40001 before the endpoint returned.

**Cause.** The second check for prepared transactions follows the fence, and its error stayed a refusal, which claims that nothing changed.

**Fix.** It is a failure, with exit code 1, if the fence lasted until the move's timeout. A fence that ended earlier
saw every open transaction finish. An earlier check could not replace this one, because a transaction can prepare until the fence.

**Cost.** The exit code is also 1 if the transactions that outlasted the timeout only read, so the set-ups of two cases now expect it.

**Tests.** `refused_writes_move_rolls_nothing_back`. `prepared_transactions_are_named_and_refuse_the_move_unless_it_is_forced` keeps exit code 3.
