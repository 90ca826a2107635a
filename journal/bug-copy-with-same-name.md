# `table restore --as` refused the same name in another schema

**Found by** a model-run test of the repairs.

**Symptom.** `--as recovery.orders` exited with 3, because `orders_id_seq` "already exists".

**Cause.** Each relation of the copy was renamed, also to the name that it had.

**Fix.** Those renamings are omitted. It costs nothing.

**Remaining.** Two relations that get the same new name, such as the indexes `v_idx` and `t_v_idx` of `t`, still give exit code 3. Testing for a
collision by name would also rename the copies of tables that merely have a namesake in another schema.

**Test.** `copy_with_same_name_in_other_schema_is_restored`.
