# Restored values moved to other fields, or were rounded

**Found by** a model-run test of `table restore`.

**Symptom.** After a migration of a composite type, `city` had the street. A domain with a smaller scale rounded its values.

**Cause.** Values travel as text, and nothing compared the types.

**Fix.** Each type that the rows contain, at any depth, must have the same fields, base type and subtype, and each enum label the
same name. A drop matches types by name, so one that was created again is accepted. A truncation matches them by OID.

**Cost.** A renamed label or field is refused even if no row uses it.

**Tests.** `restored_composite_values_keep_their_fields`, `restored_domain_values_are_not_rounded`,
`truncated_values_keep_their_enum_labels`.
