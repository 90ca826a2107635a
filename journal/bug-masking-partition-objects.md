# The masking missed sequences and keys of partitions and domains

**Found by** a model-run test of the templates, and of problems that other PostgreSQL users have reported.

**Symptom.** Insertions on a branch failed with duplicate keys, and a foreign key was valid beside orphans.

**Cause.** Both queries read only the root: its columns' defaults, and its own foreign keys.

**Fix.** Sequences are found for every member, also in a domain's default. A partition's key is checked if its parent's is `NOT
VALID`.

**Cost.** None measured.

**Tests.** `sequence_of_partition_continues_after_hashed_keys`, `sequence_of_domain_continues_after_hashed_keys`,
`masking_checks_foreign_key_that_only_a_partition_has_validated`.
