# Loading a library closed a cursor on the old server

**Found by** a model-run test of the cursors.

**Symptom.** After a swap and the first use of an extension whose setting the session had set, `FETCH` gave 34000.

**Cause.** The load turns a custom setting into a defined one, which counted as a change.

**Fix.** It does not if the value is the same text or number. Another spelling, such as `true` for `on`, still closes the cursor.

**Cost.** None.

**Test.** `cursor_on_old_server_survives_loading_of_library`.
