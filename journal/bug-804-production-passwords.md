# A token's branch kept production's passwords

**Found by** a model-run test of access control.

**Symptom.** A dropped superuser's old password worked until the token asked for the URI. After an import by another superuser, the
bootstrap superuser's verifier stayed readable.

**Cause.** The credentials were removed by the call that creates `branch_owner`, which exempted OID 10 instead of the URI's role.

**Fix.** The first start removes them while `pg_hba.conf` admits no client, and writes the marker last. Only the role of the
administrator's URI is exempt. Prepared transactions are rolled back first, because they could block the removal, or add a
credential when the token commits them.

**Cost.** The work moves from the first `uri` to the first start. A token's branch has none of its parent's prepared transactions.

**Tests.** `token_branch_refuses_production_passwords_before_uri` and `token_branch_of_import_loses_bootstrap_superuser_password`.
