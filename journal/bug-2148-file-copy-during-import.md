# An import lacked the rows of a database that the source had created with `STRATEGY file_copy` during the copy

**Found by** a model-run test of the operator's tools. The source then emptied a table of the template. The cutover succeeded, and the
copied database had none of its 10,000 rows.

**Cause.** That record copies the template as storage has it, and before the base backup's end those pages can be newer than the record.
PostgreSQL's manual states the same limit for any base backup.

**Fix.** The import fails if the template changes between such a record and the backup's end. The default strategy logs each page, and
is not affected. A first version failed at the record itself, which broke an existing test that copies the unchanged `template1`.

**Cost.** That import must be repeated.

**Tests.** The case `import_keeps_rows_of_database_whose_template_changes_during_copy`.
