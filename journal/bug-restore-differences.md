# Restored definitions differed silently

**Found by** a model-run test of `table restore`.

**Symptom.** A child's columns had another order, another table lost its later default, `regclass` values named nothing, extended
statistics were empty, and a copy joined a publication.

**Cause.** `CREATE TABLE ... INHERITS` reorders columns, `SET DEFAULT` never fails, a restored table has a new OID, and `ANALYZE`
preceded the statistics objects.

**Fix.** Each child is created alone and then inherits. A default is omitted if the column has one. The table is analyzed again.
OID columns and publications give a warning.

**Cost.** A second `ANALYZE`.

**Tests.** `restored_child_keeps_order_of_its_columns`, `table_is_restored_with_two_names_for_unvalidated_not_null`,
`restore_keeps_later_default_of_other_table`, `restored_regclass_values_name_the_restored_table`,
`restored_extended_statistics_have_data`, `copy_is_in_no_publication`.
