# A page server did not start on a full disk

**Found by** a model's reading of `spool.rs`.

**Symptom.** `cannot create .../cache/spool: No space left on device`, at each start. A running page server tolerates a full disk.

**Cause.** The start deleted the spool's directory and created it again, and failed with either step. Another program can take the freed block in
between, and the directory is then missing at every later start. The case deletes the directory itself, which makes that state deterministic.

**Fix.** The start deletes only the files, and no failure of the spool's directory ends it. Each write to the spool creates the directory if it is missing.

**Limit.** A first start still needs the space for the data directory and `cache`.

**Test.** `page_server_starts_on_full_disk_without_its_spool`.
