# An extension truncated a table through a read-only endpoint

**Found by** an earlier model-run test of read-only endpoints. C code that called the heap's access method under a weak lock
emptied the table.

**Cause.** Such a call passes through no import of the library.

**Fix.** The heap's `relation_nontransactional_truncate` and `relation_set_new_filelocator` have the check of other writes. A
session's own temporary tables are exempt, for `ON COMMIT DELETE ROWS`.

**Cost.** None.

**Tests.** `access_method_truncates_no_table_through_read_only_endpoint`.
