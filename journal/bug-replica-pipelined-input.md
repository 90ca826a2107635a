# Pipelined reads on a replica were stale behind a TLS buffer or a slow preparation

**Found by** a model-run test of the replicas (TLS), and a reading of the code (`Bind`).

**Symptom.** A pipelined statement missed a commit that was acknowledged while the previous message ran. It needed a statement that ended at byte 8192 of a TLS
record, or a slow `Parse`, `Bind` or fast-path call.

**Cause.** The shim assumed that input outside PostgreSQL's 8 kB buffer would still pass `recv`, but OpenSSL keeps the rest of a record. And it
renewed the read index only at `CommandComplete`, which those messages do not send.

**Fix.** Received input includes `SSL_pending`. The last reply of every message that can take time applies one rule: wait if the read index is too old and
received input can take a snapshot. `recv` uses the same test of the age.

A `Bind` right after a `Parse` is nearly always the same statement, but only its first byte can be inspected. A wait there would deadlock with the second of
two commands that lock the statement's table. So it ends while replay waits for a lock. It also ends after 1 s: a model-run test showed that the first version kept an
ordinary read on a lagging replica for 10 s. If the `Bind` then has another text, it gets a conflict, which the gateway repeats elsewhere if it can.

**Cost.** A `Parse` of over 10 ms adds one wait of up to 1 s to its request.

**Tests.** `pipelined_read_at_receive_buffer_boundary_is_fresh`, `pipelined_read_behind_slow_preparation_is_fresh`,
`read_ends_although_replay_stops_during_its_parse`, `slow_parse_beside_blocked_replay_precedes_no_stale_read`.

**A long `Bind`.** A model-run test found that the rest of a `Bind` of over 8 kB still waited in `recv`, where that deadlock ended the connection with 40001.
Once the wait before the `Bind` has been given up, `recv` now skips its own until that message is complete. Its first byte has passed a wait, and the read index
stays expired, so later messages in the same bytes wait like any received input. The test is `statement_with_long_parameter_survives_consecutive_locks`.
