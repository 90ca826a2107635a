# After ALTER TYPE, a moved statement got a wrong type or none

**Found by** a model-run test of the fix for bug 1883.

**Symptom.** After a field's scale had grown, another branch's type with the old scale rounded a value, and back on the first
branch the statement failed with 42704. An enum that had got a label and a new name was not found on a fork.

**Cause.** A description was renewed only when the name changed.

**Fix.** It is renewed at the session's first commit after any change of a type, a field, a label or a constraint. A type of
the right name with the OID of the preparation is accepted too.

bug-2446-types-at-the-move.md has the rule that completed this one.

**Cost.** After such a change, which includes any temporary table, a commit scans three catalog indexes for each distinct
user-defined type of the session's statements. Not timed.

**Tests.** `prepared_parameter_of_altered_type_is_not_rounded_after_move` and `prepared_parameter_keeps_extended_enum_after_renaming`.
