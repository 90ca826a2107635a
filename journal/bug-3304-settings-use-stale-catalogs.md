# A running request could not set a role that the new server had created

**Found by** a model-run test of the checks of running requests on replaced servers.

**Symptom.** After a swap and `CREATE ROLE`, `SET ROLE` in a running request gave 22023, as did a new `default_text_search_config`.

**Cause.** The check hooks of settings read the catalogs, but their error is not in class 42 or 3F.

**Fix.** An error of the check hook of a string setting counts as a catalog error. A value that the outdated catalogs accept is still
accepted.

**Cost.** Any such error waits while the log has no quorum, and becomes 40001 after unrelated DDL on the new server.

**Test.** `running_request_sets_new_role_and_search_configuration_after_swap`.
