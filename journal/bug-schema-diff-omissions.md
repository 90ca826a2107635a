# `branch diff` missed options and privileges

**Found by** a model-run test of the templates, and of the controller.

**Symptom.** `WITH ADMIN OPTION`, a disabled foreign key and ten other changes gave no difference.

**Cause.** Each kind's definition listed the columns that someone had thought of.

**Fix.** The comparison also covers each object's whole catalog row, with names in place of OIDs and without a list of statistics
and hints. Those columns are printed if the definitions are equal. Columns of tables and roles are still listed explicitly: the
former are too many, and the latter have passwords. Memberships, internal triggers, TOAST options and changed privileges of
built-in objects are in the definitions. Comparing the comments of built-in roles failed, because the agent keeps state there.

**Cost.** More catalog reads for each object; not measured.

**Tests.** `schema_diff_reports_every_change_of_listed_kinds`, `branch_diff_reports_privileges_and_options_of_compared_kinds`,
`schema_diff_agrees_with_pg_dump`.
