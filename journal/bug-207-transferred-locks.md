# A local gateway's client locked a table in another database

**Found by** a model-run test of access.

**Symptom.** A forged restoration made a backend lock a table of a database that its role could not connect to, which blocked DDL.

**Cause.** Transferred locks come from the agent, so no backend seals them, and the shim took any that were named.

**Fix.** A restoration locks only relations of the session's own database and shared catalogs. By our reading of PostgreSQL,
any role can take those `ACCESS SHARE` locks with SQL, as `table_to_xmlschema` does without a privilege check.

**Cost.** None.

**Test.** `local_gateway_client_cannot_lock_table_in_forbidden_database`.
