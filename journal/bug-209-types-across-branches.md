# A prepared parameter had another type after a move of `writes`

**Found by** a model-run test of requests' outcomes.

**Symptom.** 19.49 was saved as 19.00, without an error.

**Cause.** A prepared statement moved with the OIDs of its types. After a fork, both branches issue the same OIDs for different types.

**Fix.** A statement's report has its branch, and the name of each type that is not built in. On another branch a parameter
gets the type of that name, as the statement's tables do, and its use fails if there is none. A result type whose OID differs
fails with 0A000, because the client has the old OID.

**Cost.** Preparing a statement looks up the names of its user-defined types. bug-1883-type-after-two-moves.md has the
present rule.

**Tests.** `prepared_parameter_keeps_type_across_branches` and `prepared_statements_find_their_types_on_another_branch`.
