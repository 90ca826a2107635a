# Logins that waited for one server took all of a gateway's connections

**Found by** a model-run stress test.

**Symptom.** With the controller down, 200 logins to a stopped branch filled `max_connections = 200`, and another database got 53300.

**Cause.** A login counted for its route only during the first second of a step, and not while it waited for a server.

**Fix.** A login counts from the resolution of its route until it has a backend. A database's logins together may take three quarters, because one
client can name many branches.

**Cost.** Two map updates for each login. Each waiting login still sends its own request for a server.

**Test.** `logins_that_wait_for_a_server_leave_room_for_other_databases`, and the unit test `branches_of_one_database_leave_room_for_other_databases`.
