# A prepared parameter was compared with an outdated description of its type

**Found by** a model-run test of the fix for bug 2262.

**Symptom.** A session was idle while a field's scale grew. On another branch, whose own type had the old scale, its statement
rounded 1.2345 to 1.23. A second case, written from a lead, got the same from a sibling branch whose own domain had the same name and OID.

**Cause.** Descriptions were renewed only at commits, and an equal name and OID counted as proof of one type. Two branches that run
similar migrations after a fork issue the same OIDs.

**Fix.** The name and the OID only select candidates. A candidate must convert values as the type did when the connection left
its branch. Before a move to another branch, the gateway asks the old backend for that description.

- If the backend is lost, or silent for 2 s, the last commit's description counts. Only a type with fields can change its conversion,
  so such a type must then also have the same OID.
- A row type with the same name and OID and another number of fields is accepted, because it rejects every value of the old
  form. Without that, the restore of a dropped column would leave a statement failing that worked before this fix.

We again rejected proving identity from the OID counter at each fork (bug-1883-type-after-two-moves.md).

The first of these rules still accepted a type with the same OID and the previous definition. bug-parameter-after-lost-server.md replaces it.

**Cost.** A connection with user-defined types in its statements needs one more round trip to move to another branch, or 2 s
if the old server is hung. Not timed. A restore across a change of a field's name, type or modifier now makes a statement with that parameter
fail with 42704 until it is prepared again.

**Tests.** `prepared_parameter_of_idle_session_is_not_rounded_after_move`, `prepared_parameter_is_not_rounded_by_sibling_type_with_same_oid`
and `prepared_parameter_of_hung_backend_is_not_rounded_after_move`. `prepared_row_parameter_survives_restore_of_dropped_column` passed
before the fix too.
