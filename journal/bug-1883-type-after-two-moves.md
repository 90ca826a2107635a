# After an earlier move, a swap gave a prepared parameter another type

**Found by** a model-run test of the fix for bug 1841.

**Symptom.** A statement had moved to a branch where its domain had another OID. After a renaming there whose old name was
reused, a swap made it save 1.2345 as 1.2300.

**Cause.** A statement kept the branch and OIDs of its preparation for ever, so each later swap searched by name again. Three
patches (209, 1064, 1841) had added a history of names and a partial definition, and none checked the type that a name gave.

**Fix.** One rule replaces them. Each type of a statement has a description of where it was last seen: branch, OID, name, a
hash of what converts a value (kind, base types, modifiers and fields, recursively), and a hash of its labels and constraint
names. A restoration, or a commit after a change of the type, replaces the description.

- On that branch, the OID is the type. So a swap searches for nothing.
- On another, a type with the same OID and name is the type.
- Otherwise it must convert values in the same way, and have the same name, or the same OID and members.
- If there is none, each use fails with 42704, and the description stays for the next move.

We rejected the exact rule, that an OID is shared if it is older than the fork. Each server would need the OID counter at
every fork of its lineage, which is a read of old state for each ancestor at each start. A first version refused a type if
both its name and its OID matched different types. The chain test showed that this breaks repeated migrations with several
domains of one definition.

**Cost.** Preparing a statement scans three catalog indexes for each type that is not built in. Not timed. A statement fails
if the type of its name converts differently. An unrelated type with the same OID, conversion and members passes for a
renamed one.

**Tests.** `moved_statement_keeps_renamed_type_in_swap`, `prepared_parameter_keeps_type_over_chain_of_moves` (40 sessions and five kinds
of type over 11 swaps and moves) and `prepared_statement_without_its_type_fails_clearly_and_recovers`.

**A race in the chain test.** It once got 42704 for a name that the session had seen. We suspected warmed plans and the pacing of idle moves,
but neither applies to another branch. `endpoint set` waits at most 250 ms for connections to leave, and not for their arrival. The test's next
step renamed that type on the new branch and reused its name, so a session that arrived later rightly refused it. Stopping that session's old
backend for 1.9 s gave the same message, session and step. The test now waits until the gateways have counted every move, and passes with that stop too.
