# Two new fields broke every swap from release 0.2.0

**Found by** a model-run test of mixed releases, before the change was released.

**Symptom.** A drain of an agent of 0.2.0 failed at its switch with `Found a bool that wasn't 0 or 1`. Production restarted at each attempt.

**Cause.** The fixes of [workers](bug-worker-before-collation-check.md) and of [passwords](bug-test-branch-password-after-move.md) added fields to `Duties`,
which is part of the positional handover. They were committed before `rolling_upgrade` had run with the previous release, which then failed too.

**Fix.** The fields are in `Routing`, which never leaves its server. A replacement knows from its inherited duty and fence that the branch has had `writes`.

**Cost.** None.

**Tests.** `handover_keeps_the_encoding_of_the_previous_release`, whose bytes are written by hand from the structures of 0.2.0, and `rolling_upgrade` with that release.
