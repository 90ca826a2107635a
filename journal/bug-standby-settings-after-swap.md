# `ALTER SYSTEM` refuses standby settings after a swap

**Found by** a model-run test of the clients and connectors.

**Symptom.** A new server accepts `ALTER SYSTEM SET max_standby_streaming_delay`. After a swap, `SET` and `RESET` of it fail with 55P02.

**Cause.** The shim takes every setting on the command line for managed, and a promoted standby keeps its standby settings there.

**Fix.** `RESET` is always allowed, because it removes only a line that has no effect. `SET` is allowed for the six standby settings that are not managed.
A promoted server's `SHOW` still has the command line's value, which no primary uses. The managed ones, such as `restore_command`, stay refused
on a promoted server, although a new server accepts them.

**Test.** `alter_system_resets_standby_setting_after_swap`.
