# The refusal of a row with bytes that UTF-8 lacks named no table

**Found by** a model-run test of the repairs, in a `SQL_ASCII` database.

**Symptom.** `revert` exited with 3 and "invalid byte sequence for encoding UTF8", which the documents did not list.

**Cause.** Values travel as UTF-8 text.

**Fix.** The refusal names the table and a next step, and is documented. The finder's case required the reversal itself. Reporting such a row as a
conflict was not built: PostgreSQL has no test of a conversion that does not raise an error.

**Test.** `reversal_names_table_with_non_utf8_byte_in_sql_ascii_database`.
