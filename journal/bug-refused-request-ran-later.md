# A refused command ran later

**Found by** a model-run test of the control plane.

**Symptom.** A command failed over from a paused controller and exited with 3. When that controller resumed, it read the request from its
socket and executed it: `writes` moved to an old branch, or a database was deleted.

**Cause.** Only a success was recorded under the idempotency key, and an operation was submitted again after any error.

**Fix.** All attempts of a request share a state record (`request_attempt.rs`). Each step rewrites it, and the middleware stores every error
but `Unavailable` in it before the reply, both by compare-and-swap. If another attempt has committed a step that this one has
not seen, the refusal becomes exit code 1. An operation's final outcome is never submitted again, and moves to a request record when its
own record is deleted. `PUT /v1/postgres` had no request ID, and has one now. The records have their old form, so no migration is needed.

We rejected a deadline from the client's clock, which would refuse every command of a skewed machine, and a failure record that
steps only require to be absent: a step could then commit between the refusal's reads and its record.

**Cost.** One etcd read for each changing request, a second record for 24 hours, and one write for each error. A key whose request
has failed with a status other than 503 repeats that error.

**Tests.** `refused_move_of_writes_does_not_run_after_controller_resumes`, `refused_database_deletion_does_not_run_after_controller_resumes`, and
the seeded `reported_errors_match_effects_in_any_order_of_attempts`.
