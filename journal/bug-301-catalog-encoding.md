# Catalog text that is not UTF-8 aborted every compute agent

**Found by** model-run tests of incidents and of access control.

**Symptom.** After `ALTER ROLE app SET search_path = "büro"` in a LATIN1 database, the next restore aborted an agent with all
of its servers. The controller repeated the call on the next agent, which aborted too.

**Cause.** A shared catalog holds the bytes of whichever database wrote them. PostgreSQL sends them unchecked if the
client's encoding equals the database's, `Row::get` panics on invalid UTF-8, and a node aborts on a panic.

**Fix.** The agent treats catalog text as bytes in both directions.

- It performs the login itself, with `client_encoding=SQL_ASCII` and the database's name as bytes.
- Every query for text returns JSON, which is decoded with one character for each byte. This covers roles, settings,
  comments, databases, subscriptions and prepared transactions. The remaining uses of `Row::get` read numbers.
- PostgreSQL validates literals, parameters and `convert_from`, so no DDL can name a LATIN1 role from a UTF-8 database. The
  copy of logins therefore writes the catalogs' rows by OID, and builds text from `"char"` values.
- A panic in a request to the agent, or in its check of a token's login, becomes that request's error.

`try_get` alone would have kept the agents alive, but every restore would then have failed.

**Cost.** The copy of logins depends on the columns of PostgreSQL 18's role catalogs. Not timed.

**Tests.** `agents_survive_*`, `*_keeps_agents_running`, `restore_succeeds_with_latin1_role_setting`,
`move_copies_names_of_any_encoding` and `panic_becomes_an_error_only_inside_the_scope`.
