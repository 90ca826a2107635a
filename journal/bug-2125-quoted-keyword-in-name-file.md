# An import admitted every role if a file of names had a quoted keyword

**Found by** a model-run test of the clients. The source's rule named `@roles`, whose file had `"all"`. The source rejected other roles,
and the imported rule admitted them.

**Cause.** `pg_hba_file_rules` omits quotes, so the import searches the rule's file for a quoted keyword. It did not search the files
that the rule refers to.

**Fix.** The search follows `@` references as PostgreSQL does, and splits each file into words. Such a rule is refused. A
second test (bug 2286) showed that the first version missed an unclosed quote, and failed on a comment in another encoding.

**Cost.** None beyond reading those files.

**Tests.** The cases `import_admits_no_role_through_quoted_keyword_in_name_file`,
`import_admits_no_role_through_keyword_with_unclosed_quote` and `import_accepts_latin1_comment_in_name_file`.
