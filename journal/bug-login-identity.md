# A moved session got another database or role of the same name

**Found by** model-run tests of the clients and of the replicas.

**Symptom.** After two databases had exchanged their names, a replica's session continued in the other one. A swap gave a session the new
role that had its renamed login role's name and verifier.

**Cause.** A move logs in by both names, and the session's state had neither OID.

**Fix.** A backend reports both OIDs at its login, and a move on one branch ends with 57P01 if they differ. The session protocol is
positional, so a new field would have ended the sessions of 0.2.0's gateways. The report is a `ParameterStatus` instead, which those only
forward to their clients.

**Cost.** None for a session whose names are unchanged. The check needs 0.3.0 on the gateway and on both servers.

**Tests.** `session_stays_in_its_database_after_rename`, `session_keeps_login_role_whose_name_is_reused`.
