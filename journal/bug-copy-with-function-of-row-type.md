# `table restore --as` refused a policy that passes the whole row

**Found by** a model-run test of table restores.

**Symptom.** The command exited with 3 if a policy or a trigger's condition called a function of the table's row type.

**Cause.** A copy got such a function for its own row type only if an index, a default or a check called it.

**Fix.** Policies and triggers count too, for the functions whose signature has a copied type. Other functions that depend on the table keep their
signature, so creating them again would collide with the live ones; the copy calls those.

A model-run test showed that an overload made the application's calls with a record ambiguous, so the function gets a new name. Renaming those of indexes, defaults
and checks too broke the functions that call them by name, so they remain overloads.

**Cost.** The function depends on the copy, so dropping the copy needs `CASCADE`.

**Tests.** `copy_is_restored_with_policy_that_passes_whole_row`, `copy_enforces_policy_and_trigger_condition_of_its_row_type`.
