# `revert --run` fails while a controller is upgraded before its page server (open)

**Found by** a model-run test of the upgrade in reverse order. A controller gets there if it restarts after another role has replaced their shared program.

**Symptom.** The command waits for 60 s, and exits with 1 and a 404 for `ListRelatedRuns`. It changes nothing, and works once the page server is upgraded.

**Cause.** 0.2.0 lacks that call, and the client takes every HTTP error for an outage.

**Not fixed.** Skipping the call would drop the warning that the same client's other runs stay unreversed, so the controller must also report that it could not look.
The failure is safe, and the documented order avoids it.

**Test.** `reversal_of_run_ends_beside_earlier_page_server` is expected to fail.
