# 1864: A sequence that was created again and then lost its name was not carried over

**Found by** a model-run test of moves. After `ALTER TABLE orders SET SCHEMA archive` on a table from after the fork, the move
exited with 0, and the next ID was 1 after 1,000.

**Cause.** Such a sequence corresponds only by name, and only its last name was compared.

**Fix.** A sequence or database of the source corresponds under every name that it has had since the fork. The shim logs the
current name whenever PostgreSQL reports a change of a sequence, its schema or its database, with no list of commands. The record is
a rewind without a position, so no format changed.

We rejected logging the position at the moment of the rename. `ALTER SCHEMA` does not lock its sequences, so `nextval` would
race the read, and `ALTER DATABASE` cannot read them at all.

**Cost.** A small WAL record for each `ALTER SEQUENCE` and `ALTER DATABASE`, and for each sequence of an altered schema. A sequence
that went on under a new name advances its former namesake further than necessary.

**Tests.** `recreated_sequence_continues_after_change_of_schema`, `recreated_sequences_continue_after_any_change_of_name`, and the unit
test for a database name that is not UTF-8, which the log's form of the name did not match.
