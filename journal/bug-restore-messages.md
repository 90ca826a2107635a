# A failed validation named no row

**Found by** a model-run test of `table restore`.

**Symptom.** The message lacked the key, and `revert` printed none of its warnings.

**Cause.** The error's detail was discarded, and the failure replaced the report.

**Fix.** The message has the detail, and `revert` appends the warnings.

**Cost.** None.

**Tests.** `failed_validation_names_a_row`, `reversal_of_drop_warns_of_omitted_view`.
