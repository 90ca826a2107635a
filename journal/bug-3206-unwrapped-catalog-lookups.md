# Some look-ups still read outdated catalogs after a swap

**Found by** a model-run test of the fixes for stale reads on replaced servers.

**Symptom.** A running statement did not find a new text search configuration, dictionary, role of an `aclitem`, or type name in
`pg_input_is_valid`.

**Cause.** The fix for bug 2263 had not listed these functions.

**Fix.** They need the catalog lease. `pg_input_is_valid` and `pg_input_error_info` need it only for an absent type, so that unrelated
DDL does not fail them. By reading, the keyword `CURRENT_SCHEMA` is a direct call, and remains unchecked.

**Cost.** One more look-up of the type's name on a server without the writer's lease. Not timed.

**Tests.** `running_statement_finds_new_search_configuration_and_type_after_swap`.
