# After a swap, a prepared statement wrote to a table that it had stopped using

**Found by** a model-run test of the clients.

**Symptom.** While a swap waited, a new table hid `public.orders`, and the session analyzed its `INSERT` again. After the switch the
rows went to `public.orders`.

**Cause.** The spare backend had analyzed the statement minutes earlier. PostgreSQL sends no invalidation for a hidden name, a better
overload, or a literal such as `'today'`.

**Fix.** Warming still plans the statement, which loads the catalog caches, but discards the result at once. This was the second bug
of [planning ahead](backend-warming.md#planning-ahead-again), so its checks are gone too. Discarding after any replayed catalog change
would have missed time literals, and a statement that was prepared again with the same text.

**Cost.** Each prepared statement is analyzed and planned once on its new backend. backend-warming.md has the earlier measurement without
warmed plans; this change was not measured by itself.

**Tests.** `prepared_insert_keeps_its_table_across_swap`, `warmed_plans_follow_catalog_and_session_changes`.
`only_the_first_bind_runs_the_planner` replaces `first_bind_runs_no_planner`, which required the removed optimization.
