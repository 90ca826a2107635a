# One definition prevented a restore, or left a placeholder

**Found by** a model-run test of `table restore`, and of problems that other PostgreSQL users have reported.

**Symptom.** A grouped view, a policy, a trigger, a check, a changed key column or a dropped function each kept all rows away. A
view came back as one row of nulls.

**Cause.** Only listed SQLSTATEs omitted an object, a view's `_RETURN` rule was mandatory, and all functions were created last.

**Fix.** Any permanent error omits a dependent object. If its rule or privileges fail, the publication starts again without that
object. A permissive policy, a trigger or a rule of the table can be omitted too, the latter two with exit code 1. A restrictive
policy cannot. Functions that the table calls are created with it. If a check fails for the old rows, they are copied again
without checks.

**Cost.** A failing check copies the rows twice. A domain's `NOT VALID` check makes the second copy use one session.

**Tests.** `tables_with_common_grouped_view_are_restored`, `tables_whose_policies_read_each_other_are_restored`,
`separate_restores_leave_no_placeholder_view`, `foreign_key_with_changed_type_is_left_out`,
`table_with_index_on_computed_field_is_restored`, `table_with_default_from_function_of_its_sequence_is_restored`,
`table_is_restored_although_its_trigger_cannot_be_created_again`, `table_whose_check_reads_its_own_rows_is_restored`,
`rows_older_than_constraint_of_their_domain_are_restored`.
