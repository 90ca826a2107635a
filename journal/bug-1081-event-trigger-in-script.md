# An event trigger ran a token's code inside a trusted extension's script

**Found by** a model-run attempt to break the fix of bug 802.

**Symptom.** Production's DDL audit inserted into an ordinary role's table. The token put a trigger on that table and ran
`CREATE EXTENSION citext`. The trigger ran as a superuser.

**Cause.** The shim exempts an extension's script from its replacement of the superuser, and event triggers fire for each of
the script's commands.

**Fix.** Such a script runs with `event_triggers=off`. The outer `CREATE EXTENSION` still fires them. A script is also refused if it
runs a function that the token controls, which a careless script's name lookup could select.

**Cost.** On a token's branch, an audit lacks the commands inside a trusted extension's script.

**Test.** `event_trigger_in_extension_script_runs_no_token_code_as_superuser`. No bundled extension triggers the refusal, so it has no test.
