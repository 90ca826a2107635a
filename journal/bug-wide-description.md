# A crash ended an idle session whose statement had a long description

**Found by** a model-run test of the fix that compares repeated descriptions.

**Symptom.** A statement of 1,500 columns, prepared without `Sync`, ended its connection after a crash with "a prepared statement has other types".

**Cause.** The gateway had recorded the first 64 kB of the description, and compared them with the whole new one.

**Fix.** Descriptions are inspected whole, which also lets a wide unnamed statement move. Comparing only the first 64 kB was rejected, because a later
column's new type would be misread.

**Cost.** A buffer can have 512 kB while it receives such a message.

**Test.** `wide_statement_prepared_without_sync_survives_crash`.
