# Documented limits that concern security

A model-run audit listed these. Each was judged by one question: does anyone get more access than was granted?
Only [a test branch's URI](bug-test-branch-uri-opened-production.md) did.

|Limit|Verdict|Evidence|
|---|---|---|
|A `branches` token without `--from` reads all of production's rows and custom settings|That is the scope's documented grant, and `--from TEMPLATE` narrows it|Read|
|A template keeps comments, defaults, function bodies and settings, and `hash` keeps a value's shape|The rules name what is masked, and the rest is granted with the template. `--keep-deleted-rows` is an explicit option|Read|
|A token reads its branch's log|Not shown. With `log_statement = all` and `log_min_messages = debug1`, the log had none of production's passwords, verifiers, user mappings, connection strings or commands, also after a rotation. The log of `main` was refused|Run|
|An audit entry can be missing from the bucket|It gives no access. Waiting for the bucket would stop restores during its outage|Read|
|A superuser's native code can keep a lent socket, or take the key of a login|It needs programs on the host, which a superuser has. Tokens get no superuser|Read|
|A gateway does not verify a server's certificate|Channel binding authenticates the server. An attacker between nodes gets one proof, which needs a weak password|Read|
|`table restore` runs definitions as a superuser|Users' functions in them now run as their owners: `index_function_does_not_run_as_superuser`|Read|
|An advisory lock through `reads` blocks a writer|As for any read-only session on stock PostgreSQL|Read|
|A token that deletes branches holds more than `--max-storage` for a day|It is the price of `undelete`, and gives no access|Read|
