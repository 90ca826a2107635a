# A server was replaced at the end of a storage fault that all hosts had shared

**Found by** a model-run test of slow replies from the log servers.

**Symptom.** After 45 s of slow replies, the server moved within a second of their end, and lost its unlogged rows. It is a
race.

**Cause.** The idle host recovered first. The timeout of 30 s had run while both had the fault.

**Fix.** A comparison that finds no healthy host restarts that timeout.

**Cost.** A host that alone keeps a fault after a shared one has its 30 s again, unless its server stops committing.

**Tests.** `slow_replies_of_log_servers_do_not_restart_server`.
