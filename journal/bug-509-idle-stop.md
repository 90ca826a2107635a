# 509: The idle stop ended a client that had just connected

**Found by** model-run tests of consensus and of client histories. A transaction that began in the last 5 s of the idle time ended
with 57P01.

**Cause.** The controller deleted the assignment because of a status that the agent refreshes every 5 s.

**Fix.** The controller asks the agent. It has the shim refuse logins with 57P03, which gateways repeat, checks `pg_stat_activity`
again, and deletes the assignment itself. A backend is listed there before it authenticates, so each login is seen or refused, also a
direct one. Logins stay refused until etcd has answered, because a deletion that timed out can still arrive. That is why the
controller does not delete: a refusal with a timeout would end before a delayed deletion. The deletion also conflicts with a move of
an endpoint to the branch.

**Cost.** Two queries and four etcd reads for each stop. An idle server with a fault is moved, like any other, instead of stopped. If
etcd fails during the deletion, the branch accepts no login until it returns, like a stopped one.

**Tests.** `idle_stop_spares_new_connection`, `new_connection_prevents_idle_stop` and `idle_stop_spares_direct_connection`.
