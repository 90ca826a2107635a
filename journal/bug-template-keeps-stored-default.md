# A template kept the stored default of a shared table, although no row had that value

**Found by** a model-run test of the templates.

**Symptom.** After `ADD body text DEFAULT 'secret'`, `DROP DEFAULT`, an update of all rows and `VACUUM`, a branch of the template had `{secret}` in
`pg_attribute.attmissingval`. The column's rule was `keep`, so that was an old value, which a template removes without `--keep-deleted-rows`.

**Cause.** Only a rewrite of the table removes a stored default, and the check for residue read only pages.

**Fix.** A stored default that no visible row has counts as residue. Rewriting every table with a stored default was rejected: most old tables have one, and would stop sharing their pages.
The first version sent the value to the job, and a model-run test of the fix had a template refused for a Latin-1 byte in a `SQL_ASCII` database.

**Cost.** A search for the first row with each stored default, which is a further scan if there is none. Not measured.

**Tests.** `template_lacks_overwritten_stored_default_of_kept_table`, `template_shares_kept_table_whose_rows_have_its_stored_defaults`, `template_accepts_stored_default_that_is_not_utf8`.
