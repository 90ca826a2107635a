# A forced swap reported committed transactions as rolled back

**Found by** model-run tests of request outcomes and of recorded histories.

**Symptom.** Payments were saved and got 40001, so a retry applied them twice.

**Cause.** The gateway replaced every 57014 after its own cancel request with 40001. The cancel can arrive after a commit:
in the statement's log message, in a procedure, or before a `BEGIN` of the same query.

**Fix.** The shim records whether the current batch may have committed, from the pre-commit callback or the start of `COMMIT
PREPARED` on. It marks a cancellation only if it has not, and only a marked one becomes 40001. Any other becomes 08007, and
the connection stays open. A termination (57P01) after a commit of the same batch becomes 08007 too.

We rejected dropping a cancel that arrives during a commit. The server cannot tell it from a client's, and a procedure that
spends its time in commits could then hardly be cancelled.

**Cost.** A procedure that commits in steps gets 08007 from `swap --force`, even if its client could resume it.

**Tests.** `forced_swap_reports_no_*_as_rolled_back`, and without a race
`interrupted_request_that_has_committed_has_an_unknown_outcome`.
