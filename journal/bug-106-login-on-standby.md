# A replacement accepted logins before its promotion

**Found by** model-run tests of SQL semantics and of request outcomes.

**Symptom.** A role logged in after `NOLOGIN`, a new database was absent, and a direct connection read stale rows.

**Cause.** The gateway waited for the promotion only after the login had read the catalogs. Nothing stopped a direct client.

**Fix.** A backend notes at its first input, before it reads a catalog, whether the server is a standby. If so, it refuses
the login with 57P03, for a gateway after waiting up to 1 s for the promotion. The gateway then logs in again. Only the
agent and logins with `branchline.accepts_standby=on` are exempt. A gateway sets that for spare backends, whose clients have
logged in before, and overrides a client's own value.

The gateway also asked the old server's agent for the role's verifier and memberships until etcd named the new one. It now
asks the agent of the server that it is about to use, and an agent does not answer from a released server.

We rejected waiting for etcd to name the new primary, which would stop logins while etcd is down.

**Cost.** A login during the pause starts two backends.

**Tests.** `login_during_swap_sees_created_database`, `login_during_swap_is_refused_after_nologin` and
`direct_read_on_replacement_is_fresh`.
