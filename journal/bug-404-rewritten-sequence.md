# 404: A rewritten or copied sequence issued committed values again

**Found by** a model-run test of PostgreSQL's semantics. After `ALTER TABLE ... SET LOGGED`, `ALTER SEQUENCE ... START WITH`
or `CREATE DATABASE ... TEMPLATE`, rows 6 to 15 were committed. After a swap or a crash, `nextval` returned 6.

**Cause.** These commands log a copy of the sequence's local tuple. Its `log_cnt` says that the next values need no WAL,
which was true only of the old file. Stock PostgreSQL repairs this when a checkpoint writes the page. Branchline stores no
written page.

**Fix.** No committed sequence file has a `log_cnt` that its own WAL does not cover.

- Before a commit or a `PREPARE`, the shim logs each sequence that has a new file, at its current position and with
  `log_cnt = 0`. It finds them in PostgreSQL's list of files to remove at an abort, so it depends on no list of commands,
  and it covers values that the rewriting transaction itself has taken.
- `CREATE DATABASE` registers no such files. Its pages are logged again when they are written; see bug 405.

Advancing the tuple in redo was rejected: the WAL does not hold the increment. Branches, restores, stops and moves of
`writes` read the same WAL, so they need no fix of their own. The `file_copy` strategy was never affected.

**Cost.** One catalog look-up for each file that a transaction creates. Not measured. A sequence that an earlier release
left in this state is repaired by its next WAL record, so the changelog has an upgrade step.

**Tests.** `rewritten_sequence_continues_after_swap`, `rewritten_sequence_continues_after_crash` and
`sequence_used_by_rewriting_transaction_continues_after_crash`.
