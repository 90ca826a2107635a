# A reversal changed values whose text is not exact

**Found by** model-run tests of `revert` and of extensions, and a review.

**Symptom.** With exit code 0, `xml` values lost their declaration, and `seg` and `box2d` values were rounded. With `--merge`, that also
hit a later commit's value in a column which the mistake had not changed in that row.

**Cause.** Values travel as their output function's text, and the read-back compared that text with itself. A statement assigned a
column in all of its rows if one of them needed it.

**Fix.** `xml` and `xml[]` travel through casts to `text` and `text[]`, which keep the stored bytes. Any other column that contains `xml`,
`tsquery` or an extension's base type is checked where it is read: the parsed text must equal the stored value by bytes, or by the send
function. A text that fails gets a suffix with its row version's identity. It then equals no other version's value, so the existing
merge rules treat it as changed, and writing it is a conflict. A mask for each row keeps the columns that it does not change.

The check runs with the owner's settings, because parsing evaluates the domains inside an array or a composite. Its first version did not, and a
model-run test found the refusal (`reversal_works_with_array_of_domain_whose_check_needs_search_path`).

**Rejected.** Bytes alone would refuse a geometry whose bounding box is cached. `=` does not exist for every type. Assuming that
equal texts mean an unchanged value would miss a mistake within the rounding; SQL has no hash of a value's bytes that could tell.

**Cost.** One more parse of each such value. An updated row with an inexact value in an unchanged column needs `--merge --keep`.

**Tests.** `reversal_restores_text_of_xml_value`, `merge_keeps_text_of_later_xml_value`, `reversal_restores_text_of_xml_array_element`,
`reversal_restores_value_whose_text_is_rounded` and `kept_column_keeps_value_whose_text_is_rounded`. The seeded
`random_reversals_restore_stored_bytes` compares bytes across table trees, types, and the settings of an owner.
