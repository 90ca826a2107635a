# A function's switch to an older sequence issued IDs again

**Found by** a model-run audit of the documents, as the remainder of [a trigger's replaced sequence](bug-replaced-sequence-issued-ids-again.md).

**Symptom.** After the fork, a default's function or a trigger began to fill a column from another sequence, which both branches have. The move of `writes` advanced
only that one, and the column's earlier sequence issued committed IDs again. If a trigger's text had changed, the command did not even list it.

**Cause.** Sequences were related only by names, OIDs and defaults.

**Fix.** The agent also reports which functions name each sequence in `nextval`, and which tables call those. The move is refused if one function or table
has gained a used sequence and lost another that is behind it. We rejected a refusal for every lost default beside a sequence without one: a `DROP TABLE` in an ORM's database would meet it.

The first version hashed each column of a trigger's table, and read all hashes again for each sequence. An independent test with one trigger function on 4,000 tables
made the move take 60 s instead of 11 s, or fail. The agent now merges one hash for each table. It also resolved a name only in the function's schema and in `public`.

The second version fell back to all schemas. With 1,000 tenant schemas and one trigger function, that related every table to every sequence, and the move failed.
The agent now also searches the function's `SET search_path`, and falls back only to a name that at most 8 schemas have.

A sequence whose name a function computes, or that the application chooses, has no trace in the catalogs. [A later rule](bug-unnoticed-sequence-switches.md) covers some of those.

**Cost.** A new refusal, which `setval` ends, and a scan of the users' functions in each read of the sequences.

**Tests.** `move_repeats_no_id_after_function_switches_to_older_sequence`, `move_repeats_no_id_after_switch_to_sequence_of_search_path`, `move_repeats_no_id_after_switch_to_sequence_that_shadows_public`,
and the optional `move_completes_with_row_version_trigger_on_many_tables` and `move_completes_with_shared_trigger_function_of_many_tenants`.
