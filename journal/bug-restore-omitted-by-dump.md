# A restore missed what `pg_dump` omits

**Found by** a model-run test of unusual schemas.

**Symptom.** Disabled triggers of a foreign key came back enabled. A partition was refused if its parent had a `NOT VALID`
constraint, and its copy if it had disabled an inherited trigger. A parent's `NOT NULL` got another name.

**Cause.** `pg_dump` omits internal triggers and default names, and lists an unvalidated constraint only for the parent.

**Fix.** The job reads those states and names from the catalog, and gives a partition its parent's unvalidated constraints before
it attaches it. The state of an inherited trigger is optional.

**Cost.** None measured.

**Tests.** `unusual_tables_are_restored_exactly`.
