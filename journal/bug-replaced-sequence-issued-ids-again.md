# A trigger's replaced sequence issued IDs again

**Found by** a model-run test of the incident runbook.

**Symptom.** A trigger's sequence was replaced under another name after the fork. After the move of `writes`, the next ID was 133, although 200 was issued.

**Cause.** No catalog relates the two sequences. The command listed the unmatched one, but only after writes had resumed.

**Fix.** The move is refused without `--force` if a used sequence has no counterpart, and can have replaced one that is behind it. Refusing every unmatched sequence would refuse
each move across a `CREATE TABLE` with a `serial` column. Advancing the candidate would be a guess that can exhaust it.

The first version also counted an older sequence that is in no default and still exists. An independent test showed that this refuses a restore across
any new entity of an ORM such as Hibernate. So the older sequence must have been dropped, or have lost its default. Otherwise the new one is only reported.

**Cost.** A new refusal, also for an unrelated new sequence that is in no default. `setval` or `CREATE SEQUENCE` on the new branch ends it.

**Tests.** `ending_b_issues_no_id_of_trigger_again` and `sequence_without_counterpart_is_refused_only_if_it_can_replace_one_that_is_behind`.
