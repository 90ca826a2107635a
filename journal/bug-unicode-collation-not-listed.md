# A swap changed the ICU version of `COLLATE unicode`

**Found by** a model-run test of faults that users have reported for similar products. A swap from ICU 75 to 78 exited with 0, and a
primary key then accepted 2,517 duplicates.

**Cause.** The listing found collations through `pg_depend`. `unicode` has the pinned OID 963, for which PostgreSQL records nothing.

**Fix.** The listing looks for that OID in columns, indexes, partition keys, domains, ranges, constraints and generated columns.

**Cost.** Each listing reads the users' rows of `pg_attribute`.

**Tests.** `swap_refuses_other_icu_version_for_unicode_collation`, `collation_that_no_record_has_waits_for_matching_host`.
