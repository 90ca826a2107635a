# Small differences from PostgreSQL in the protocol

**Found by** model-run tests of the clients and of access.

**Symptom.** See the table.

**Cause.** Five separate ones.

|Symptom|Cause|Fix|
|---|---|---|
|26000 for an unnamed statement over 64 kB inside its batch|The gateway ended the batch with its own `Sync`|The swap waits for that batch|
|26000 in a resent pipeline|A later `Close` had taken effect on the old backend|The statements from before the refusal move|
|No response after the client closed its sending direction|The gateway closed both|It passes the end of input to the backend|
|No resend with `log_min_messages = log`|The refusal came from `emit_log_hook`|See bug 103|
|A long user name was refused only after 60 s|A name cut inside a character became a failing query|The agent now compares names as text, and finds no role|

**Fix.** See the table. The other changes of `emit_log_hook` stay there: a `PANIC` is always logged, and the rest replace
one definite error with another.

**Cost.** None known.

**Tests.** `large_unnamed_statement_lasts_until_sync`, `resent_batch_keeps_statement_that_later_batch_closes`,
`half_closed_client_gets_responses`, `stale_parse_error_is_resent_without_error_logging` and
`long_multibyte_user_name_is_refused_quickly`.
