# Warming analyzed statements under the wrong settings and role

**Found by** a model-run test of the clients.

**Symptom.** After a swap, a prepared statement or a PL/pgSQL query that always ran under `SET LOCAL TimeZone` selected and
deleted other rows. A call that failed with 42501 under `SET LOCAL ROLE` returned its result.

**Cause.** The spare backend analyzed and planned them with the session's own settings and role. Analysis converts
literals, and planning inlines functions after a privilege check. PostgreSQL keeps both when a setting changes.

**Fix.** Warming analyzes no text of a user. Prepared statements get only their plan history, which spares the five trial
plans, and PL/pgSQL functions are not compiled. Foreign-key checks are still planned: PostgreSQL writes their text, without
literals and with qualified names, and they run as the table's owner.

The relation cache had the same flaw, because it keeps partition keys and index expressions with their functions inlined.
A warming step now ends before it inlines a function.

We rejected a hash of the settings. Any extension can add one that affects analysis, and the next use need not have
those of the last.

**Cost.** The first transaction after a swap analyzes and plans its statements once, and compiles its functions. In the
test with a function, a trigger and a foreign key, it runs the planner 7 times, against 0 before and 9 in a new session.
backend-warming.md timed the first sample without either part: 1.40 against 1.00 ms for orders, 3.3 against 2.7 ms for
procedures, and 14.7 against 10.5 ms for sysbench. We did not time it again.

**Tests.** `prepared_literal_uses_local_time_zone`, `function_literal_uses_local_time_zone`,
`warmed_plan_checks_privilege_of_local_role`, and in the gateway's tests `first_use_has_the_settings_of_its_own_transaction`
and `partition_key_is_inlined_with_the_settings_of_its_first_use`.

Prepared statements are planned ahead again, with a [check before the first use](backend-warming.md#planning-ahead-again).
