# A set-returning rule removed rows from a template

**Found by** a model-run test of the templates.

**Symptom.** With `(regexp_matches(email, '@.+'))[1]`, 75 of 100 rows were left. `row_number()` restarted in each range of blocks.

**Cause.** A rule is in the select list of `INSERT ... SELECT`, which allows those functions.

**Fix.** Each expression is first prepared in a `WHERE`, which refuses them, and each range's row count must equal the staging
table's. We rejected wrapping the rule in `(SELECT ...)`: a subquery that reads no column is evaluated once, so all rows would get
one `gen_random_uuid()`.

**Cost.** One more scan of each range, whose pages the insertion then finds in the cache.

**Tests.** `expression_with_set_returning_function_keeps_every_row`, `expression_sees_the_row_of_its_table`.
