# The limit of role logins counted the roles of replaced branches

**Found by** a model-run test of the test branches.

**Symptom.** `uri --role` was refused for a branch's only role.

**Cause.** A reset keeps the logins, so that URIs stay valid, and nothing removed one.

**Fix.** At the limit, the logins of roles that the token can no longer use are removed.

**Cost.** 100 calls at the limit. A removed role needs `uri --role` again.

**Tests.** `role_login_limit_counts_only_roles_of_replaced_branch`.
