# How a test bot logs in to its own branch

## Problem

A bot must create, use and delete its branches, and be unable to touch `main`. Limiting its API routes is the easy half.
A branch is a copy of its parent, `pg_authid` included, so the superuser URI that `uri` and `direct_uri` print works on
`main` after changing one word.

## Options

None was measured; the choice is about what a holder of the credential can reach.

|Option|Verdict|
|---|---|
|The gateway checks a per-branch password and logs in as the superuser|Rejected. The bot is a superuser, see below.|
|The agent gives the superuser a new password on the bot's branch|Rejected for the same reason. It also adds a write to each start.|
|A second superuser role with a per-branch password|The first plan. Dropped on reading how servers are started: all servers of a host run as one operating-system user and trust their Unix socket, so `COPY ... TO PROGRAM` on a test branch reaches a production server there.|
|A role that inherits the superuser's ownership (`WITH SET FALSE`)|Rejected. It would own the catalog's file-access functions, and every `SECURITY DEFINER` function of the superuser.|
|An ordinary role with `pg_read_all_data`, `pg_write_all_data` and membership in every unprivileged role|Chosen. It cannot run DDL on tables that a superuser owns.|

The role is created when the bot asks for the URI, so creating a branch still starts no server, and other starts do not
pay for it. Its comment records the branch, because setting the same password twice changes the salt, and the gateway's
key for an open connection would stop working at the next move. It also has an ID of the password. Without that, `uri` printed a
password that never worked once `cluster_secret` had changed, which the format fixture of 204a753 showed.

Routes are denied unless a table lists them, so a new route starts out as admin-only.

## Migrations

`CREATE EXTENSION vector` and `CREATE ROLE` were refused, so real migrations failed on a token's branch.

|Option for extensions|Verdict|
|---|---|
|The shim runs a listed `CREATE EXTENSION` as a superuser|Rejected. `CASCADE` installs unlisted ones, and a down migration cannot drop what a superuser owns.|
|The agent creates the listed ones at the start|Rejected. It changes the schema under test, and the migration's own statement then fails.|
|Generated control files in `extension_control_path`|Rejected. It overrides the user's value of that setting, and must find each installation's scripts.|
|The shim appends `trusted = true` when PostgreSQL reads a listed control file|Chosen. PostgreSQL's own rules then apply, and the script's confinement already existed.|

Since PostgreSQL 16, `CREATEROLE` reaches only the roles on which its holder has the `ADMIN` option. `branch_owner` has that for the ordinary
roles that it could already act as. `allowed_extensions_and_role_logins_stay_on_branch` allows `file_fdw`, `dblink` and `pageinspect`, and checks that each stays closed.

## The OpenAPI document

Each handler declared its own responses and parameters, and all 42 omitted a required field. One function now adds the path parameters, the error
response, the idempotency key and the scope to every route. The test generates a client with warnings as errors, so it covers a new route without a change.

## Audit log

|Place|Verdict|
|---|---|
|The controller's disk|It may be erased at any moment.|
|etcd|Two more fsyncs for each request, and it needs expiry to stay small.|
|Object store, before the response|Adds its latency to a branch creation whose target is 50 ms, and its outages to a restore.|
|Object store, in the background|Chosen. The entry is written at the request's start and again at its end, so a crash in between leaves an entry without a status.|

Body fields are recorded from an allowlist, because an import's URI and a database's settings can hold passwords.
