# Resetting a branch without changing its URI

## Problem

A test needed `branch delete`, `branch create` and `uri` to start again. A token's password depends on the branch's ID, so its URI changed,
and a job that failed between the commands left no branch. A repeated CI job failed with "already exists".

## Options

None but the last was built, because the others break an invariant of storage.

|Option|Verdict|
|---|---|
|Truncate the log, and keep the ID|Page servers, caches and children assume that an LSN of a branch always means the same bytes. Only a forced recovery breaks that, and it caused several bugs|
|Change the ancestry in place|The same, and the pin protocol needs an immutable ancestry|
|Delete and create in the command line|Not atomic, and the URI stays invalid until someone calls `uri`|
|One etcd transaction that deletes the record, adds a new fork and rewrites the name|Chosen. Storage sees an ordinary deletion and creation, and a template's minimum LSN needs no second check|

**Invariant:** the name always means one whole branch, and after the command returns no statement starts on the earlier one. The
transaction gives the first half. For the second, the controller waits until the earlier log has no open epoch, and fences its writer after 1 s.
`branch delete` only waits for a reachable agent, which would let a paused agent's server answer with the old rows. The call to the gateways only spares clients an error.

## Logins

A reset starts no server, so it cannot set passwords. The branch's record has the token's SCRAM verifiers, the new record copies them, and the
first start writes them in the transaction that removes production's. A first version wrote the owner and each role in separate transactions, where a
crash in between left the marker without the roles' passwords. Passwords derive from `original_id`, so `uri` prints the same text after a reset.

`uri --role` accepts exactly the roles that `branch_owner` can `SET ROLE` to. The token could already set their passwords with SQL, so the option adds no privilege.

## Decisions

- `reset` takes the parent's latest commit, not the fork point. After a template's refresh that is what a developer expects, and `--replace --at-lsn` gives the other.
- It keeps the expiry. Otherwise a loop of resets would keep a forgotten branch forever.
- `--ttl` counts from the request, so `--max-ttl` bounds how long a branch outlives its last use, not its age.
- `--max-branches` listed every branch from etcd for each creation, and resets multiply deleted records. The token's record now names its last branch. A cache
  that has that branch can only count too many, so only a refusal reads etcd.

## Tests

`random_resets_keep_uris_and_match_model` compares seeded, concurrent resets and replacements with a model, and kills the controller during some.
`reset_fences_server_of_paused_agent` covers the fence.

## Next steps

Each reset leaves a deleted record for the undelete window, which every node caches. A token that resets after each of 100,000 tests a day needs a shorter window.
