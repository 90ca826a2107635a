# A saved commit got "disk full" on a direct connection

**Found by** a model-run check of recorded histories.

**Symptom.** On `direct_uri`, an `INSERT` got `PANIC` with 53100, and its row existed after the restart. A retry would have saved it twice.

**Cause.** The log can get a commit record whose local write fails. A gateway reports any `PANIC` as 08007, but the shim did so only for a few codes.

**Fix.** Once a request may have committed, every `PANIC`, and every fatal error of the shim, has 08007.

**Cost.** None. The message still names the cause.

**Test.** `saved_commit_on_direct_connection_gets_no_disk_full_error`.
