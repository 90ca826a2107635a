# `restore --at now` was refused as a future time

**Found by** a model-run test with skewed clocks.

**Symptom.** The controller's clock was 0.8 s behind, and the primary's 0.8 s ahead.

**Cause.** A target could be ahead of the controller by one clock's bound, but two clocks differ by twice that.

**Fix.** Targets and `history` allow twice the bound.

**Cost.** A future target can wait for 2 s.

**Tests.** `restore_at_now_succeeds_with_two_clocks_within_the_bound`.
