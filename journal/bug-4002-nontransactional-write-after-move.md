# 4002: A transaction that had outlasted a move of `writes` still changed the previous branch

**Found by** a model's reading of the fix for [bug 3026](bug-3026-commit-after-return.md). After the move had ended, `setval` changed a
sequence there, and a slot's consumer got a non-transactional message.

**Cause.** Only the commit checked the fence of all transactions, and a rollback undoes neither write.

**Fix.** `setval` and the writing functions that a read-only endpoint refuses check that fence too, and fail with 40001.

**Limit.** A call that begins before the move's timeout keeps its effect, as after any rollback. `nextval` still leaves gaps.

**Cost.** Such a transaction can fail before its `COMMIT`.

**Test.** `transaction_that_outlasts_move_makes_no_nontransactional_write`.
