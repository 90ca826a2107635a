# 1862: A session on a move's target issued committed IDs from its sequence cache

**Found by** a model-run test of moves. With `CACHE 20`, a session that had used the sequence on the target before the move
committed ID 2 afterwards, although production had committed 1 to 100.

**Cause.** `setval` clears only its caller's cache. A move also advances nothing if both branches have reserved the same values.

**Fix.** After each advance, even an empty one, the agent increments a counter in the server's shared memory. A session that sees
a new count before a statement discards the reserved values of all its sequences. `currval` and `lastval` stay.

We rejected giving the sequence a new file, which is how PostgreSQL discards caches: that waits for every transaction that has
used the sequence, and runs event triggers. A statement that is running during the move keeps its cache, like any value that the
target issued before the move.

**Cost.** One atomic load for each statement, and one call to the agent in a move that advances nothing. Not timed.

**Tests.** `session_on_target_discards_cached_sequence_values` and `session_on_target_discards_cache_of_sequence_that_is_not_behind`.
