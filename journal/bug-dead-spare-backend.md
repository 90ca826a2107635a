# A dead spare backend counted as alive

**Found by** a model-run test of the clients.

**Symptom.** With several forwarding threads, a swap ended busy connections whose spare backends had met `idle_session_timeout`. Between two
swaps, a report lost its table lock without an error.

**Cause.** The test was one poll of the socket. On another thread the socket is registered again, and has no readiness yet.

**Fix.** The test peeks at the descriptor. A backend on a swap's standby has no `idle_session_timeout`, which could expire just after the test.

**Cost.** One system call for each move.

**Tests.** `swap_keeps_busy_connections_with_idle_session_timeout`, `reader_on_other_thread_loses_no_lock_silently`.
