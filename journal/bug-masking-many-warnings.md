# Warnings made a template's record too large

**Found by** a model-run test of the templates.

**Symptom.** 12,000 rules for dropped columns failed the publication in etcd.

**Cause.** The record stored one warning for each rule.

**Fix.** The report lists 20, and counts the others.

**Cost.** None.

**Tests.** `refresh_succeeds_with_many_unused_rules`.
