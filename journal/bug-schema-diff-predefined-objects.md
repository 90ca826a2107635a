# `branch diff` missed changes of predefined objects

**Found by** a model-run test of the comparison.

**Symptom.** `ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING` changed search results, and gave no difference. Nor did a changed
function of an extension, a new owner of a built-in function, or a comment on a row type, an array type or a constraint trigger's constraint.

**Cause.** Like `pg_dump`, the comparison left out the objects of `initdb` and the members of extensions, apart from their privileges.

**Fix.** It reads all of them, each with its origin: `initdb`, or an extension with its version and schema. An object is left out only if the other
branch lacks that origin, because the difference of the database or the extension then stands for it. Selecting changed rows by
`xmin` was rejected: a changed mapping is no row of its configuration, and XIDs wrap.

**Cost.** About 8,300 more objects, or 2.6 MB, for each PostgreSQL database and branch. In one run on a stock server, the five queries took 0.55 s of CPU
instead of 0.23 s. Comparing the catalog rows of built-in functions and collations too took 0.76 s.

**Tests.** `schema_diff_reports_change_of_builtin_text_search_configuration`, `schema_diff_lists_exactly_the_changed_predefined_objects`.
