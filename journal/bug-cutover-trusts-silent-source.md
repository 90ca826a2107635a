# A cutover took a silent source for a stopped one

**Found by** the review of [an earlier fix](bug-cutover-trusts-stale-evidence.md).

**Symptom.** A source shut down, and ran again while its address was silent. The cutover exited with 0, without that run's commits.

**Cause.** A timeout and an answer of "starting up" both counted as a stopped source. Probes were also 0.5 s apart, which suffices for a short run.

**Fix.** A task probes every 20 ms from the shutdown checkpoint on. Only a refused or closed connection keeps the evidence, and SQLSTATE 57P03 before the first of those.

**What no probe shows.** A run on another port, or behind a proxy or firewall that refuses connections meanwhile, looks exactly like a stopped source.
Only a refusal of every cutover from a stopped source would exclude it.

**Cost.** 50 connection attempts a second to a stopped source. If its machine is switched off before the cutover, that needs `--force`.

**Test.** `cutover_notices_stopped_source_that_was_unreachable`. `cutover_notices_stopped_source_that_ran_on_another_port` shows the rest, and is expected to fail.

## Attempt: require the source's control file

In that case, the trigger and the control send the cluster the same bytes. So no rule can refuse one and accept the other, and the evidence must come from the operator.

`cutover --control-file FILE` was built for that. A cutover from a stopped source was refused unless its `global/pg_control` had the state "shut down", and named the last imported
record as its checkpoint. The probes were deleted. The case and its control passed with that flag, and an earlier file, a truncated one and the one after a crash were refused.

It was not kept. It refuses the procedure that 0.2.0 documents, a shutdown and then a plain `cutover`, while the application is down. An optional flag protects only
an operator who already knows of the later run, and who can start the source instead.
