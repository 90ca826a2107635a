# 1863: After `DROP DATABASE`, a sequence that the target had created again was not advanced

**Found by** a model-run, randomized test of moves. The move exited with 0, and the next ID was 1 after 1,000.

**Cause.** A dropped database with a shared OID was left to the search for removed files, which follows only shared sequences.

**Fix.** The exception is gone: a move reads the state before the drop of every database that corresponds to one of the
target's. One function decides that correspondence, also for the check of unfinished drops, which had ignored databases that
match by name. If an earlier, cancelled drop had left the database invalid, its positions are unknown and the move needs `--force`.

**Cost.** One more temporary branch in a move after a `DROP DATABASE`. The second pass no longer searches for files.

**Test.** `recreated_sequence_continues_after_drop_database`.
