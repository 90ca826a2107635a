# `revert --run` left the last batch of a long request

**Found by** a model-run review of [the fix for other statements](bug-last-batch-of-other-statements.md).

**Symptom.** With exit code 0, 15 of 2,015 rows stayed deleted after a `MERGE` of 100 kB with a cascade. After a batch, a request of 4,000 `UPDATE` statements took quadratic time.

**Cause.** Each writing statement, also a trigger's, hashed its whole request. The bound of 1 MB on that work discarded the transaction's set of statements, and did not apply to `UPDATE` or `DELETE`.

**Fix.** A transaction keeps the hash of its current request. The key is the text's address and the message's start time, because the next message reuses the address.
The request's own statements add no text, and a nested statement adds only its own. The bound now counts only nested texts of over 8 kB, since each statement of a SQL function
or of a dynamic script has the whole text. Those still have both old symptoms. Counting every nested text was rejected: an audit trigger of 200 bytes reaches 1 MB at about 5,000 rows.

The 4,000 statements took 0.17 to 0.23 s in a development build, and 10.7 to 11.8 s in the release build without the fix: three requests each, not alternated, on a loaded machine.

**Cost.** A transaction that has written 20 rows, or that follows a batch, now hashes each of its writing requests, where it stopped after 1 MB. Not measured.

**Tests.** In `repairs/batch_statements`, `reversal_of_run_includes_last_batch_of_long_merge_with_trigger` and `request_with_many_updates_takes_linear_time_after_batch` failed without the fix.
`reversal_of_run_keeps_request_with_text_at_same_address` fails if the key is only the address.

## Regression: a row trigger's statement was hashed for each row

**Found by** a model-run test of the fix.

**Symptom.** An `UPDATE` of 100,000 rows took five times the CPU if its row trigger's statement had a comment of 7 kB.

**Cause.** Nested texts of up to 8 kB had neither a bound nor a cache.

**Fix.** A request keeps the last 32 such texts that it has hashed, and compares the bytes first. The hashes are unchanged. That takes up to 256 kB until the transaction ends.
A trigger that runs more than 32 different writing statements for each row still hashes them all.

|User CPU seconds of the backend, three alternated runs on a loaded machine|Short statement|7 kB|
|---|---|---|
|Without the fix|0.66, 0.68, 0.66|3.45, 3.46, 3.17|
|With the fix|0.66, 0.59, 0.56|0.63, 0.65, 0.61|

**Tests.** Only a timed test would show the bug, so none was added. `repairs/batch_statements` covers the hashes.
