# 3161: A prepared rename of a database made a move of `writes` fail after minutes

**Found by** a model-run test of moves. With a prepared `ALTER DATABASE ... RENAME` on the target, the command timed out and named no cause.

**Cause.** That transaction's lock blocks every login to the database, also the agent's, which reads the target's sequences.

**Fix.** The agent first lists the databases that prepared transactions have locked, and skips them. The move fails at once with the
transaction's name. With `--force` it carries over the sequences of the other databases. Rolling the transaction back was rejected, because its
coordinator may have decided to commit it.

**Cost.** One query for each read of the target's sequences.

**Test.** `writes_move_names_prepared_rename_of_database`.
