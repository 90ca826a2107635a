# A missing file of a foreign table failed the whole masking

**Found by** a model-run test of the templates.

**Symptom.** A materialized view over `file_fdw` made five attempts fail, without its name.

**Cause.** All of SQLSTATE class 58 counted as transient.

**Fix.** 58P01 is a refusal, so the view stays empty with a warning. A transient error names the view.

**Cost.** None.

**Tests.** `materialized_view_of_missing_file_gives_warning`.
