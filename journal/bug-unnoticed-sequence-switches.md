# A move of `writes` issued IDs again after six more kinds of sequence switch

**Found by** a model-run test of clients and moves.

**Symptom.** A migration switched `orders.id` from `old_ids` to `new_ids`, and IDs up to 200 committed. A move to a fork from before it exited with 0, and the next ID was 133.

|Switch|Cause|Fix|
|---|---|---|
|In a function, and then `ALTER SEQUENCE new_ids RESTART`|The check read the head's position|It takes the furthest one|
|A default or an identity replaces a trigger|Only a function counted as a new user|A default counts too, unless it has replaced a default|
|A domain's default, or `nextval('x'::text)` in a default|Neither was searched|Both are users, as a function is|
|Through another function, by a computed name, or before `DROP SCHEMA`|The head's catalogs do not show it|A rule that does not need the new user|

That rule refuses the first use of a sequence if it begins ahead of a used sequence that has lost a function or a trigger. A replacement must begin ahead, or production itself would repeat IDs.
An unrelated sequence usually begins at 1. The first version compared with the target's position, and missed `START 101` after 100, because a new server skips 32 values.

|Rejected option|Reason|
|---|---|
|The same rule for any sequence that no default has kept, which also covers the application's calls|Built, and narrowed. A model-run test of the fix showed ordinary moves refused: after `DROP TABLE`, the first invoice number from `START 1000`; and one refusal for each of an application's sequences that `RESTART WITH` had set|
|Refuse whenever a function stops naming a sequence, or any two sequences lose and gain a user|A dropped table, beside a new partition of a larger one, would refuse an ordinary move during an incident|
|Follow calls between functions|It searches all functions' texts while writes are held. [Two smaller searches](bug-function-switched-sequence.md) already made moves fail|

That test also made every move fail with a generated column whose text has the cast, because `pg_get_expr` needs its table. The search now skips those.

**Still open.** A switch that no catalog shows, from a sequence that no function named, or to one that was used before the fork or set only after it.
It looks like two independent sequences of which one has gone quiet (`move_repeats_no_id_after_switch_to_used_sequence_by_computed_name`).

A later search for one rule without a guess found none that is safe. These were rejected by analysis, and not built:

|Rule|Reason|
|---|---|
|Advance every sequence to the furthest position of any other|One `bigint` sequence would exhaust each `integer` one, and every invoice number would jump|
|Advance a sequence beyond the source's largest value in the columns that it feeds|A computed name hides those columns on the target too, and the mistake can have deleted the rows|
|Refuse if a sequence has gone quiet while one that is ahead has advanced|Both open cases then differ from `writes_returns_to_former_branch_after_first_use_of_sequence`, which must succeed, only in a function's text|
|The same, but only if a function that calls `nextval` has changed|A return from a migration of a tenants' trigger would need one `setval` for each quiet tenant. It still misses a name that a table or the application supplies|
|Record which sequence each inserted value came from|`nextval` writes WAL only for every 32nd value, and a value that passes through the application has no origin|

If the application chooses the sequence, a switch and two independent sequences give the same catalogs, and can give the same WAL. So any rule either misses the first or refuses the second.

**Cost.** A new refusal, which `setval` ends, and scans of `pg_attrdef` and `pg_type` in each read of the sequences. On a saturated machine, with 20 defaults in each table, a move held
writes for about 2 s instead of 0.7 s with 8,000 tables, and for 2.7-5.9 s instead of 0.9-1.5 s with 20,000.

**Tests.** `endpoints/switched_sequences`, `endpoints/unrelated_sequences`, and the unit tests of `sequence_replacements.rs`.
