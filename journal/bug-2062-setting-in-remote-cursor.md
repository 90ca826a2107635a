# A setting that a cursor changed on the old server was lost

**Found by** a model's reading of the cursor code, and then a case.

**Symptom.** After a swap, a `FETCH` that ran `set_config` succeeded, and the next statement saw the earlier value.

**Cause.** The old server refused `SET` for a moved transaction, but not that function.

**Fix.** A statement there fails with 40001 if it leaves other settings than the transaction moved with.

**Cost.** Such a cursor cannot span a swap.

**Test.** `cursor_on_old_server_loses_no_setting_silently`.
