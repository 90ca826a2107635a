# Repairs and moves read a sequence without `is_called` as unused

**Found by** a model-run test of the operator's tools. The three places in moves of `writes` came from a search for the same mistake.

**Symptom.** After `setval(sequence, max(id) + 1, false)` or `RESTART WITH`, and before the next `nextval`, each of these exited with 0:

- The reversal of a `TRUNCATE` moved the sequence back from 601 to 133, and inserts failed with 23505.
- The reversal of `TRUNCATE ... RESTART IDENTITY` continued after the highest row, at 101, although IDs up to 600 had been issued.
- `table restore --at` continued at 133 after ID 600, and at 1 after a successor's ID 500.
- A move of `writes` to a fork from before a switch of sequences was not refused, and continued at 133 after ID 200.

**Cause.** `pg_sequence_last_value` is null without `is_called`, and the repairs took null as "has issued nothing". The three checks for a replaced sequence
skipped such a position for the same reason.

**Fix.** Its position is the value before `last_value`. Repairs read it through `SEQUENCE_POSITION`, and advance such a sequence only if its next value is not past the
required one. The reversal of a truncation still also reads the column's values for it, because rows with explicit IDs can be ahead of an unused sequence. The checks of a move use `get_issued_value`.

The finder suggested replacing `pg_sequence_last_value` in `LAGGING_SEQUENCE`. It stays as the first test, because it takes the lock that waits for an open `ALTER SEQUENCE`.

The first version also counted the `START` of a live successor that had issued nothing. In a model-run test of the fix, that exhausted a restored `serial` sequence
(`table_restore_ignores_start_of_unused_successor`). Such a successor is now skipped. One that was altered, restarted or dropped still counts, because the log of lost positions
lacks `START`, and skipping all of those without `is_called` would repeat IDs. `table_restore_ignores_start_of_unused_successor_after_truncation` is an expected failure.

**Left as it is.** An import copies `is_called`, and a move's own advance compares it. A masking compares `last_value` itself. `has_issued_value` only decides whether a reversal advances
sequences before or after its copy. `check_continued_ranges` still requires `is_called` of the earlier sequence at the fork: without that, it would refuse moves beside unused sequences.

**Cost.** A sequence that was set but never used counts as used. A restored sequence can skip IDs for it, and a move can be refused, as after a plain `setval`;
`move_is_accepted_after_switch_to_sequence_that_was_set_before_fork` is an expected failure. Measuring from the position at the fork would miss the values that preceded such a `setval`. No time was measured.

**Tests.** The first four cases of `repairs/restored_sequences`, and the three of `endpoints/switched_sequences` whose names end with `sequence_that_was_set`, failed without the fix.
