# Restored definitions used other operators

**Found by** a model-run test of `table restore`.

**Symptom.** A policy on `citext` showed a hidden row, a view lost rows, and a trigger on `ltree` prevented the restore.

**Cause.** `USING`, `IS DISTINCT FROM`, `NULLIF` and `CASE` cannot qualify their operator, and the definitions ran with only
`pg_catalog` in `search_path`.

**Fix.** The path gets the schemas of the operators on which the dropped objects depend. That could capture another name, so each
new object's operators and functions in `pg_depend` must equal those at the target, or the rehearsal refuses.

**Cost.** Two more reads of `pg_depend` on the temporary branch.

**Tests.** `restored_view_joins_citext_without_case`, `restored_policy_compares_citext_without_case`,
`table_with_trigger_condition_on_ltree_is_restored`, `restored_definitions_call_the_same_operators`,
`definition_with_another_operator_is_refused`.
