# A move of `writes` issued IDs again after six more kinds of sequence switch

**Found by** a model-run test of clients and moves.

**Symptom.** A migration switched `orders.id` from `old_ids` to `new_ids`, and IDs up to 200 committed. A move to a fork from before it exited with 0, and the next ID was 133.

|Switch|Cause|Fix|
|---|---|---|
|In a function, and then `ALTER SEQUENCE new_ids RESTART`|The check read the head's position|It takes the furthest one|
|A default or an identity replaces a trigger|Only a function counted as a new user|A default counts too, unless it has replaced a default|
|A domain's default, or `nextval('x'::text)` in a default|Neither was searched|Both are users, as a function is|
|Through another function, by a computed name, or before `DROP SCHEMA`|The head's catalogs do not show it|A rule that reads only positions|

That rule refuses the first use of a sequence if it begins ahead of a used sequence that no default has kept. A replacement must begin ahead, or production itself would repeat IDs.
An unrelated sequence usually begins at 1. The first version compared with the target's position, and missed `START 101` after 100, because a new server skips 32 values.

|Rejected option|Reason|
|---|---|
|Refuse whenever a function stops naming a sequence, or any two sequences lose and gain a user|A dropped table, beside a new partition of a larger one, would refuse an ordinary move during an incident|
|Follow calls between functions|It searches all functions' texts while writes are held. [Two smaller searches](bug-function-switched-sequence.md) already made moves fail|

**Still open.** A switch that no catalog shows, to a sequence that was used or set before the fork, or set only after it.
It looks like two independent sequences of which one has gone quiet (`move_repeats_no_id_after_switch_to_used_sequence_by_computed_name`).

**Cost.** A new refusal, which `setval` ends, and scans of `pg_attrdef` and `pg_type` in each read of the sequences. Not measured.

**Tests.** `endpoints/switched_sequences`, `move_repeats_no_id_after_tenant_switches_sequence_by_computed_name`, and the unit tests of `sequence_replacements.rs`.
