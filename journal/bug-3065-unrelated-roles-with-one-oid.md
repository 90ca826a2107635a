# 3065: A new role got a dropped role's privileges if its copy had the same OID

**Found by** a model-run random test of roles and moves. Two forks of one point assign the same OIDs.

**Cause.** A copy skipped the origins if every role had the same OID, name and settings on the target.

**Fix.** The markers must be equal too.

**Cost.** In that situation a copy reads the forks' OID counters.

**Test.** `reused_role_name_with_equal_oid_gets_no_privileges`.
