# A restore changed xml values

**Found by** a model-run test of `table restore`.

**Symptom.** A document lost its declaration, and in LATIN1 the restore failed.

**Cause.** The binary format of `xml` has no declaration, and is always read as UTF-8.

**Fix.** Such a table travels as text, with a cast that keeps the stored document. Each value of a type whose text can be inexact
is parsed again on the temporary branch, as for a reversal, and a difference refuses the table.

**Cost.** One more scan of each range for each such column. A `seg` with 7 digits prevents the restore.

**Tests.** `restored_xml_value_keeps_its_declaration`, `xml_values_of_latin1_database_are_restored`,
`inexact_value_is_not_restored`.
