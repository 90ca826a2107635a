# A recently refreshed template blocked the forced recovery of production

**Found by** a model-run test of the recovery procedures.

**Symptom.** `branch recover` asked for the deletion of `+masked`, which `branch delete` refuses. It also named only one dependent branch for each attempt.

**Cause.** A template's version counted as a user's branch that needs the lost WAL.

**Fix.** Once nothing else refuses the recovery, it discards such a version, and the template keeps its rules for the next refresh. Naming `template delete` instead
would have lost the rules, the schedule and the hash key's seed. The refusal lists every dependent branch.

**Cost.** That template has no data until its next refresh.

**Test.** `recovery_steps_work_after_recent_template_refresh`.
