# A replaced server acknowledged changes of replication slots

**Found by** a model-run test of readers in swaps.

**Symptom.** A `REPEATABLE READ READ ONLY` transaction on `writes` spanned a swap, and then created, dropped or consumed a slot. It got no
error, and the new server had none of the changes. `pg_terminate_backend` returned true for a connection that lived on.

**Cause.** The refusal of these functions asked only whether the endpoint was read-only.

**Fix.** One predicate now covers read-only endpoints and the readers of a replaced server, for the functions and for the slots' files. Any
reader there also gets 40001 from the functions that signal the server's processes, and from `pg_backup_start`.

**Cost.** Such a transaction fails at that call.

**Tests.** `report_on_replaced_server_loses_no_slot_change` and `report_on_replaced_server_reports_no_ineffective_termination`.
