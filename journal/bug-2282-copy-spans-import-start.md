# An import missed the repair of a database whose creation spanned its start

**Found by** an independent model-run test of the fixes for archives and imports. IDs repeated, and a BRIN scan found 0 of 100
rows.

**Cause.** The repair was triggered by the creation's first record, which preceded the base backup. Its page images followed, and
replaced the good pages.

**Fix.** The follower examines the images themselves: a sequence with a `log_cnt`, or a range map with a hole.

**Cost.** It decompresses each image of a first or an empty page. Not measured.

**Tests.** The case `import_repairs_database_whose_creation_spans_its_start`.
