# Replication commands through a read-only endpoint changed production's slots

**Found by** a model-run test of access.

**Symptom.** `START_REPLICATION` with a status update in the same packet advanced a slot. `ALTER_REPLICATION_SLOT` failed, but
left `two_phase` set. A new case showed the same for decoding with the option `two_phase`.

**Cause.** The shim refused at the next `recv`, or when the slot's file was renamed. Both come after the change in shared memory.

**Fix.** A command fails as soon as it has acquired a persistent slot. PostgreSQL has no hook there, but logs a message, so
a read-only WAL sender has `log_replication_commands` on, and the log hook raises the error. The earlier checks remain for a
superuser who turns the messages off in the session. The SQL functions that peek take the same option, and are refused too.

We rejected undoing the change after the refused rename, because a checkpoint could save it first. Parsing the commands in
the gateway would trust local gateways.

**Cost.** Replication commands through a read-only endpoint are always logged, and it can no longer peek at a slot.

**Tests.** `read_only_endpoint_does_not_advance_slot_with_pipelined_feedback`,
`refused_slot_alteration_through_read_only_endpoint_has_no_effect` and `read_only_endpoint_does_not_enable_two_phase_decoding`.
