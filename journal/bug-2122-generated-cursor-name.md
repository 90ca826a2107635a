# After a swap, a cursor's name gave another cursor's rows

**Found by** a model-run test of the clients. An earlier review had noted the `DECLARE`.

**Symptom.** Two refcursors were both `<unnamed portal 1>`, and the first returned the second's rows. A `DECLARE` of a name in
use succeeded, and `pg_cursors` omitted the cursors on the old server.

**Cause.** The new backend had no portal for a cursor on the old server, and a new portal of that name replaced it.

**Fix.** It has a placeholder portal that cannot be run. PostgreSQL then refuses the name, skips it, lists it and closes it by
itself. A failed savepoint now also keeps a `FETCH` from the old server.

**Cost.** One more request on the new server when a cursor closes on the old one.

**Tests.** `generated_cursor_names_stay_distinct_across_swap` and `cursor_on_old_server_keeps_its_name`.
