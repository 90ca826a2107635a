# A request spent its repetition on the replica that was crashing

**Found by** a model-run audit of the changed tests.

**Symptom.** A request whose backend was killed got 57P01 beside a healthy replica. The case had been changed to pause the postmaster, which hid the
race.

**Cause.** A postmaster accepts logins until it notices the crash, and the gateway did not count the loss against that replica.

**Fix.** The loss suspends the replica. That lasts only 25 ms at first, so a second loss on the same postmaster also counts as the same crash, once.

**Cost.** None.

**Test.** `request_whose_backend_is_killed_is_repeated_on_the_other_replica`. `request_that_crashes_replicas_does_not_reach_the_primary` kills without
the pause again.
